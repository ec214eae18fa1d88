package datadir

import (
	"bytes"
	"errors"
	"fmt"
	"os"

	"github.com/larkcast/larkcast/internal/storage/durable"
	"github.com/larkcast/larkcast/internal/storage/vfs"
)

// A checked file begins with a line of checksumLead and the checksum of all that follows. The line
// comes first so that a file which was cut short cannot pass for one that never had it.
const (
	checksumLead = "# crc32c "
	checksumSize = 8
)

var errChecksum = errors.New("its checksum does not match")

func checksum(content []byte) string { return fmt.Sprintf("%08x", vfs.Sum(content)) }

// matches reports whether content has a checksum, or had it before an editor changed its line ends.
func matches(sum, content []byte) bool {
	want := string(bytes.TrimSuffix(sum, []byte("\r")))
	if want == checksum(content) {
		return true
	}
	lines := bytes.TrimRight(bytes.ReplaceAll(content, []byte("\r\n"), []byte("\n")), "\n")
	return want == checksum(lines) || want == checksum(append(lines, '\n'))
}

func writeChecked(path string, content []byte) error {
	return durable.Change(path, fmt.Appendf(nil, "%s%s\n%s", checksumLead, checksum(content), content))
}

// readChecked passes the content of a checked file to parse.
//
// A file with no checksum is from an earlier release or an editor, and gets one if parse accepts it.
// A file whose first line is damaged goes that way too, so parse must refuse what it does not know, comments aside.
// Such a file must also pass each of ifEdited, which are too slow for every start.
func readChecked(path string, parse func(content []byte) error, ifEdited ...func() error) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	content, checked := bytes.CutPrefix(bytes.TrimPrefix(text, byteOrderMark), []byte(checksumLead))
	if checked {
		var sum []byte
		sum, content, _ = bytes.Cut(content, []byte("\n"))
		if !matches(sum, content) {
			return fmt.Errorf("%s is damaged (%w): if it was edited, remove its first line", path, errChecksum)
		}
	}
	if err := parse(content); err != nil {
		return fmt.Errorf("%s is damaged (%w)", path, err)
	}
	if !checked {
		for _, check := range ifEdited {
			if err := check(); err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
		}
		_ = writeChecked(path, content) // a node must start on a full disk, and the next start tries again
	}
	return nil
}
