// Package datadir keeps the small files of a node's data folder: its lock, key and API token, its
// network's name, its members, its bans and the peers that it remembers. Each is readable by its owner only and
// is replaced atomically. Damage to one is reported, with the remedy, and is never read as another value.
package datadir

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/gofrs/flock"

	networkfile "github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/storage/durable"
)

// The names in a data folder.
const (
	KeyFile         = "node.key"
	TokenFile       = "api.token"
	SocketFile      = "api.sock"
	AddressBookFile = "acquaintances"
	PeersFile       = "peers"
	AnswersFile     = "answers"
	BansFile        = "bans"
	MembersFile     = "members"
	ListedFile      = "listed"
	RatesFile       = "rates"
	OwedFile        = "votes.owed"
	VotingFile      = "votes.until"
	TopicsFile      = "topics.txt"
	RunningFile     = "running"
	NetworkFile     = "network"
	StoreDir        = "store"
	lockFile        = "lock"
)

// ErrLocked means that another node has the folder.
var ErrLocked = errors.New("the data folder is in use by another node")

// Lock creates dir if need be, and claims it until the result is closed or the process ends.
// What the folder holds is on disk by then, so that the node may vouch for it.
//
// The lock is on the folder itself, since anybody may remove a file in it. Earlier releases know only
// the file, so that is locked too. So is the store, which a link or a mount can put in two folders.
func Lock(dir string) (io.Closer, error) { return lock(dir, (*os.File).Sync) }

func lock(dir string, sync func(*os.File) error) (io.Closer, error) {
	if err := durable.MakeDir(dir); err != nil {
		return nil, fmt.Errorf("data folder: %w", err)
	}
	folders := []string{dir}
	all := locks{flock.New(dir, flock.SetFlag(os.O_RDONLY)), flock.New(filepath.Join(dir, lockFile))}
	if store := filepath.Join(dir, StoreDir); isDir(store) {
		folders = append(folders, store)
		all = append(all, flock.New(store, flock.SetFlag(os.O_RDONLY)))
	}
	for _, lock := range all {
		if got, err := lock.TryLock(); err != nil {
			return nil, errors.Join(fmt.Errorf("data folder: %w", err), all.Close())
		} else if !got {
			return nil, errors.Join(fmt.Errorf("%s: %w: stop that node, or choose another folder", dir, ErrLocked), all.Close())
		}
	}
	for _, folder := range folders {
		if err := durable.SyncFound(folder, sync); err != nil {
			return nil, errors.Join(fmt.Errorf("data folder: %w", err), all.Close())
		}
	}
	return all, nil
}

func isDir(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.IsDir()
}

type locks []*flock.Flock

func (all locks) Close() (err error) {
	for _, lock := range slices.Backward(all) {
		err = errors.Join(err, lock.Close())
	}
	return err
}

// Bind notes which network the folder's blocks belong to. Once it has blocks it refuses any other,
// whose application would otherwise be given them. assumed says that there were blocks and no name.
// foreign, if not nil, is the finding that the blocks are another network's, and nothing is noted then.
func Bind(dir, network string, hasBlocks bool, foreign error) (assumed bool, err error) {
	path := filepath.Join(dir, NetworkFile)
	text, err := os.ReadFile(path)
	missing := errors.Is(err, fs.ErrNotExist)
	switch {
	case err != nil && !missing:
		return false, err
	case line(text) == network:
		return false, foreign
	case hasBlocks && !missing:
		return false, fmt.Errorf("it holds blocks of the network %+q, not %s: correct name in the network file, or use another "+
			"data folder; if the first name is damaged, remove %s", text, networkfile.Spell(network), path)
	case foreign != nil:
		return false, foreign
	}
	return hasBlocks, durable.Replace(path, []byte(network))
}

// exists reports whether there is a file at path. If that cannot be told, it assumes so.
func exists(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}
