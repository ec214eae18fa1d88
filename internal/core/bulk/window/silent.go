package window

import (
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/block"
)

// Silent returns the peers whose receipts the latest block in flight waits for, if that is the one named.
func (w *Window) Silent(ref block.Ref) []*peer.Peer {
	if blocks := w.inFlight.blocks; len(blocks) > 0 && blocks[len(blocks)-1].ref == ref {
		return blocks[len(blocks)-1].silent
	}
	return nil
}
