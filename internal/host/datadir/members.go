package datadir

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/strictjson"
	"github.com/larkcast/larkcast/internal/storage/durable"
)

// membersMarker is an empty file that tells members that were lost from members that were never set.
// It is made after the members file and removed before it, so no crash leaves it alone.
const membersMarker = MembersFile + ".expected"

// savedMembers is the shape of the members file.
type savedMembers struct {
	Network string `json:"network"`
	network.Members
	Removed map[ident.Key]int64 `json:"removed,omitempty"` // only earlier releases write it
}

// Members returns what SaveMembers wrote for the network of a name, or nil if none are set.
func Members(dir, name string) (*network.Members, error) {
	path, marker := filepath.Join(dir, MembersFile), filepath.Join(dir, membersMarker)
	var saved savedMembers
	err := readChecked(path, func(content []byte) error {
		if err := strictjson.Unmarshal(content, &saved); err != nil {
			return err
		}
		if saved.Producers == nil || saved.Voters == nil {
			return errors.New("it lacks a list")
		}
		return nil
	}, func() error { return new(network.Network).Check(saved.Members) })
	switch {
	case errors.Is(err, fs.ErrNotExist) && !exists(marker):
		return nil, nil
	case errors.Is(err, fs.ErrNotExist):
		err = fmt.Errorf("%s is missing, though the application had set the members", path)
	case err == nil && saved.Network != name:
		err = fmt.Errorf("%s holds the members of the network %s", path, network.Spell(saved.Network))
	case err == nil:
		_ = mark(marker) // earlier releases made none; on a full disk the next start tries again
		return &saved.Members, nil
	}
	return nil, fmt.Errorf("%w: restore that file, or remove it and %s, and have the application set the members again", err, marker)
}

// SaveMembers replaces the members of the network of a name. After an error the old ones are
// still saved, unless it wraps durable.ErrUnknown.
func SaveMembers(dir, name string, members network.Members) error {
	text, err := json.Marshal(savedMembers{Network: name, Members: members})
	if err != nil {
		return err
	}
	if err := writeChecked(filepath.Join(dir, MembersFile), text); err != nil {
		return err
	}
	_ = mark(filepath.Join(dir, membersMarker)) // the members are saved, and the next start tries again
	return nil
}

// RemoveMembers undoes SaveMembers, and fails as that does.
func RemoveMembers(dir string) error {
	// Without its marker the members file counts all the same, and the next start makes another.
	if err := errors.Join(os.RemoveAll(filepath.Join(dir, membersMarker)), durable.SyncDir(dir)); err != nil {
		return err
	}
	return durable.Remove(filepath.Join(dir, MembersFile))
}

func mark(path string) error {
	if exists(path) {
		return nil
	}
	return durable.Replace(path, nil)
}
