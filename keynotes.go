package larkcast

import (
	"fmt"
	"time"

	"github.com/larkcast/larkcast/internal/core/bulk/latency"
	"github.com/larkcast/larkcast/internal/core/chain"
)

const (
	// twinMargin allows for the error in a block's time, since the node may have signed it itself just before its start.
	twinMargin = 2 * time.Second
	// twinMemory is how long the note stays after such a block, which is long enough for its alert.
	twinMemory = 10 * time.Minute
)

// noteTwin takes a live block that came from a peer. If it has this node's key, another node signs with that.
func (w *watch) noteTwin(t latency.Timing) {
	if now := w.env.Now(); t.Header.Producer == w.node.key && now-t.Took > twinMargin {
		w.twinUntil = now + twinMemory
	}
}

func (w *watch) twinNotes() []Note {
	if w.env.Now() >= w.twinUntil {
		return nil
	}
	return []Note{{"duplicate_key", "Another node has lately signed a block with this node's key, so a number can be signed twice. Stop one of the two."}}
}

// retiredNotes names the keys that are retired at a hash which is not that of the block held here, or above their last block.
func (n *Node) retiredNotes(s *chain.Status) (notes []Note) {
	caughtUp := s.Ready && s.BacklogBlocks == 0
	for _, r := range n.network.Retired {
		if last := n.store.Latest(r.Key); caughtUp && last != nil && last.Seq < r.Seq {
			notes = append(notes, Note{"network_file", fmt.Sprintf("The network file retires %s at block %d, but the last block that this node "+
				"has found is %d, with hash %s. If no node that is away has a later one, mend the file.", r.Key, r.Seq, last.Seq, last.Hash)})
		}
		if held := n.store.Preferred(r.Key, r.Seq); held != nil && held.Hash != r.Hash {
			notes = append(notes, Note{"network_file", fmt.Sprintf("The network file retires %s at block %d with hash %s, but that block has hash %s here. "+
				"Nodes that lack it will not take it. Mend the file, unless it names the version that was confirmed.", r.Key, r.Seq, r.Hash, held.Hash)})
		}
	}
	return notes
}
