package datadir

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/larkcast/larkcast/internal/storage/durable"
)

// Topics returns the names that SaveTopics wrote, or none if there is no such file.
func Topics(dir string) ([]string, error) {
	text, err := os.ReadFile(filepath.Join(dir, TopicsFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return words(text), err
}

// SaveTopics replaces the names of the topics that the node subscribes to at each start. It fails as SaveMembers does.
func SaveTopics(dir string, names []string) error {
	return durable.Change(filepath.Join(dir, TopicsFile), []byte(strings.Join(names, "\n")+"\n"))
}
