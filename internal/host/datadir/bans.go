package datadir

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/larkcast/larkcast/internal/proto/ident"
)

// Bans returns what SaveBans wrote, or none if there is no such file. There may be most of them.
// With an error it returns the bans that can still be read.
func Bans(dir string, most int) (bans map[ident.Key]time.Time, err error) {
	path := filepath.Join(dir, BansFile)
	err = readChecked(path, func(content []byte) (err error) {
		bans, err = parseBans(content, most)
		return err
	}, func() error {
		if len(bans) == 0 { // as when a file is cut short inside its checksum
			return errors.New("it has neither a checksum nor a ban: remove it if there are to be none")
		}
		return nil
	})
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, nil
	case errors.Is(err, errChecksum):
		text, _ := os.ReadFile(path) // the first error says enough
		bans, _ = parseBans(text, most)
	}
	return bans, err
}

// parseBans passes over the lines that it cannot take, and returns the first one's error.
func parseBans(content []byte, most int) (bans map[ident.Key]time.Time, first error) {
	bans = map[ident.Key]time.Time{}
	for line := range lines(content) {
		var key ident.Key
		if len(line) != 2 || key.UnmarshalText([]byte(line[0])) != nil {
			first = cmp.Or(first, fmt.Errorf("%.100q is not a key and a time", strings.Join(line, " ")))
		} else if end, err := time.Parse(time.RFC3339, line[1]); err != nil {
			first = cmp.Or(first, fmt.Errorf("%.100q is not a time such as 2006-01-02T15:04:05Z", line[1]))
		} else if len(bans) == most {
			return bans, cmp.Or(first, fmt.Errorf("it has over %d bans", most))
		} else {
			bans[key] = end
		}
	}
	return bans, first
}

// SaveBans replaces the banned keys, and when the ban of each ends.
func SaveBans(dir string, bans map[ident.Key]time.Time) error {
	var text []byte
	for _, key := range slices.SortedFunc(maps.Keys(bans), ident.Key.Compare) {
		text = fmt.Appendf(text, "%s %s\n", key, bans[key].UTC().Format(time.RFC3339Nano))
	}
	return writeChecked(filepath.Join(dir, BansFile), text)
}
