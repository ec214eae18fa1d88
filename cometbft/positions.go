package cometbft

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/cometbft/cometbft/libs/tempfile"

	"github.com/larkcast/larkcast"
)

// positionsFile is in Larkcast's data folder.
const positionsFile = "cometbft-positions.json"

// positions says how far the node has got with each producer's proposals.
type positions map[larkcast.Key]larkcast.Position

// loadPositions returns none if they are ahead of the node. Then the store that they came from is gone, and its numbers may be used again.
func loadPositions(dir string, heads map[larkcast.Key]uint64) (positions, error) {
	path, p := filepath.Join(dir, positionsFile), positions{}
	var list []larkcast.Position
	text, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(text, &list)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s, which is safe to remove: %w", path, err)
	}
	for _, position := range list {
		if position.Seq > heads[position.Producer] {
			return positions{}, nil
		}
		p[position.Producer] = position
	}
	return p, nil
}

func (p positions) save(dir string) error {
	text, err := json.Marshal(slices.Collect(maps.Values(p)))
	if err != nil {
		return err
	}
	return tempfile.WriteFileAtomic(filepath.Join(dir, positionsFile), text, 0o600)
}

// resume starts a new node where its history begins, so that it searches for no expired block.
func (p positions) resume(node *larkcast.Node) (*larkcast.BlockStream, error) {
	if len(p) == 0 {
		return node.Follow("")
	}
	return node.ResumeFrom(slices.Collect(maps.Values(p)))
}
