package datadir

import (
	"encoding/json"
	"path/filepath"

	"github.com/larkcast/larkcast/internal/proto/ident"
)

// Listed is what the network file said when the node last read it, so that a start can tell which keys have left it.
type Listed struct {
	Network   string      `json:"network"`
	Producers []ident.Key `json:"producers"`
	// Dropped has the producers that have left without an entry in any list. Only earlier releases read the values,
	// which say when, in seconds since 1970.
	Dropped map[ident.Key]int64 `json:"removed,omitempty"`
}

// LastListed returns what SaveListed wrote for the network of a name. The node does without a file that cannot be read.
func LastListed(dir, name string) Listed {
	var saved Listed
	err := readChecked(filepath.Join(dir, ListedFile), func(content []byte) error { return json.Unmarshal(content, &saved) })
	if err != nil || saved.Network != name {
		return Listed{Network: name}
	}
	return saved
}

// SaveListed replaces what LastListed returns.
func SaveListed(dir string, listed Listed) error {
	text, err := json.Marshal(listed)
	if err != nil {
		return err
	}
	return writeChecked(filepath.Join(dir, ListedFile), text)
}
