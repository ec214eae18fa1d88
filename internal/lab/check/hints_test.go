package check_test

import (
	"crypto/sha256"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/link"
	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// hint has the producer send the last three quarters of a slot's body for block 1, and node 4 push so many block sizes of it.
func (w *world) hint(slot int, blocks float64) {
	for _, node := range []int{2, 3, 6} { // keep the mean down
		w.nodes[node].Hand(0, w.headers[1].Ref(), 2)
	}
	h := record.Hint{Ref: 1, Seq: 1, Offset: size / 4, Size: size * 3 / 4, Hash: sha256.Sum256(w.plan.Slots[slot].Body()[size/4:])}
	w.nodes[producer].Hints = append(w.nodes[producer].Hints, h)
	var c link.Counts
	c.Sent.Wire[wire.Live], c.Sent.Payload[wire.Live] = int64(blocks*size), 1
	*c.Block(h.Ref) = c.Sent
	w.nodes[4].Hand(0, h.Ref, 1)
	w.nodes[4].AddTraffic(c, true)
}

// Node 4 has pushed 4 of the 6 block sizes that its two buckets allow.
func TestHintsCountAsTheirBlocksUpload(t *testing.T) {
	abandon := func(hints int, every time.Duration) func(*world) {
		return func(w *world) {
			w.plan.Limits = w.plan.Network().Limits
			w.plan.Limits.BlockBytesPerSecond = network.DefaultMaxBlockBytes
			for i := range hints {
				h := record.Hint{At: 20*sec + time.Duration(i)*every, Ref: block.Ref(1 + i), Seq: 5, Size: network.DefaultMaxBlockBytes}
				w.nodes[producer].Hints = append(w.nodes[producer].Hints, h)
			}
		}
	}
	tell(t, []story{
		{"a hint and its block fill one bound", func(w *world) { w.hint(0, 2) }, nil},
		{"or pass it, though each alone does not", func(w *world) { w.hint(0, 2.01) }, breaks(check.RelayBound)},
		{"a hint that is not in the block has a bound of its own", func(w *world) { w.hint(1, 4.5) }, nil},
		{"and must keep that", func(w *world) { w.hint(1, 4.51) }, breaks(check.RelayBound)},
		{"unsealed hints keep to the key's rate", abandon(15, sec), nil},
		{"or use its burst", abandon(10, 0), nil},
		{"or more", abandon(11, 0), breaks(check.HintRate)},
	})
}
