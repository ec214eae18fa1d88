package run

import (
	"crypto/ed25519"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/larkcast/larkcast/internal/host/datadir"
	"github.com/larkcast/larkcast/internal/lab/scenario"
)

// disk is a node's data folder.
type disk struct {
	folder string
	key    ed25519.PrivateKey
}

func (d disk) old() string { return d.folder + ".old" }

// snapshot keeps a copy of the folder for a later start with an old disk.
func (d disk) snapshot() error { return copyData(d.folder, d.old()) }

// prepare leaves in the folder what the node's next start should find.
func (d disk) prepare(found scenario.Disk) error {
	var lost string
	switch found {
	case scenario.Empty, scenario.Old:
		lost = d.folder
	case scenario.PeersOnly:
		lost = filepath.Join(d.folder, datadir.StoreDir)
	}
	if err := os.RemoveAll(lost); err != nil { // it takes no path for nothing to remove
		return err
	}
	if err := datadir.WriteKey(d.folder, d.key); err != nil || found != scenario.Old {
		return err
	}
	return copyData(d.old(), d.folder)
}

// copyData copies what a node has learned: its store and its peers. A node that never ran has neither.
func copyData(from, to string) error {
	store := filepath.Join(from, datadir.StoreDir)
	if _, err := os.Stat(store); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	target := filepath.Join(to, datadir.StoreDir)
	if err := errors.Join(os.RemoveAll(target), os.CopyFS(target, os.DirFS(store))); err != nil {
		return err
	}
	peers, err := datadir.Peers(from)
	if err != nil {
		return err
	}
	return datadir.SavePeers(to, peers)
}
