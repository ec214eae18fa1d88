package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/larkcast/larkcast/internal/proto/ident"
)

// Bans returns what SaveBans wrote, or none if there is no such file. There may be most of them.
func Bans(dir string, most int) (map[ident.Key]time.Time, error) {
	bans := map[ident.Key]time.Time{}
	err := readChecked(filepath.Join(dir, BansFile), func(content []byte) (err error) {
		for line := range strings.Lines(string(content)) {
			fields := strings.Fields(line)
			if len(fields) == 0 {
				continue
			}
			var key ident.Key
			if len(fields) != 2 || key.UnmarshalText([]byte(fields[0])) != nil {
				return fmt.Errorf("%.100q is not a key and a time", line)
			}
			if bans[key], err = time.Parse(time.RFC3339, fields[1]); err != nil {
				return fmt.Errorf("%.100q is not a time such as 2030-01-02T15:04:05Z", fields[1])
			}
		}
		if len(bans) > most {
			return fmt.Errorf("it has over %d bans", most)
		}
		return nil
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return bans, nil
}

// SaveBans replaces the banned keys, and when the ban of each ends.
func SaveBans(dir string, bans map[ident.Key]time.Time) error {
	var text []byte
	for _, key := range slices.SortedFunc(maps.Keys(bans), ident.Key.Compare) {
		text = fmt.Appendf(text, "%s %s\n", key, bans[key].UTC().Format(time.RFC3339Nano))
	}
	return writeChecked(filepath.Join(dir, BansFile), text)
}
