package cometbft

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/cometbft/cometbft/libs/tempfile"
	"github.com/cometbft/cometbft/types"

	"github.com/larkcast/larkcast"
)

// chainFile, in Larkcast's data folder, names the chain whose proposals are in the store.
const chainFile = "cometbft-chain"

// claimFolder refuses a folder that has another chain's proposals. Labels name no chain,
// so a new node would take them for this one's until their keys had proposed again.
func claimFolder(dir string, genesis *types.GenesisDoc, used bool) error {
	path, name := filepath.Join(dir, chainFile), genesis.ChainID+" "+genesis.GenesisTime.UTC().Format(time.RFC3339Nano)
	before, err := os.ReadFile(path)
	switch {
	case string(before) == name:
		return nil
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return err
	case err == nil && used:
		return fmt.Errorf("%w: %s has the proposals of the chain %q, and this is %q: remove the folder store in it, on every node",
			larkcast.ErrInvalid, dir, before, name)
	}
	return tempfile.WriteFileAtomic(path, []byte(name), 0o600)
}

// headsOf returns the last number of each key of which the node has blocks.
func headsOf(node *larkcast.Node) (map[larkcast.Key]uint64, error) {
	status, err := node.Status()
	heads := map[larkcast.Key]uint64{}
	for _, head := range status.Heads {
		if head.Seq > 0 {
			heads[head.Producer] = head.Seq
		}
	}
	return heads, err
}
