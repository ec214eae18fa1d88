package record

import (
	"time"

	"github.com/larkcast/larkcast/internal/core/bulk/latency"
	"github.com/larkcast/larkcast/internal/proto/block"
)

// Steps is a node's own account of how a live block came. It explains a latency, and no promise is judged by it.
type Steps struct {
	At  time.Duration // when the last step ended
	Ref block.Ref
	// Receiving begins with the node's first word of the block, and ends when it has enough shreds.
	Receiving, Rebuilding, Writing time.Duration
	// Starved is how much of the block's whole time the node waited for a processor.
	Starved time.Duration `json:",omitzero"`
	Pulled  bool          `json:",omitzero"`
}

// StepsOf returns the steps of a block that has just been saved.
func StepsOf(at time.Duration, t latency.Timing) Steps {
	return Steps{
		At: at, Ref: t.Header.Ref(), Receiving: t.Receiving, Rebuilding: t.Rebuilding, Writing: t.Writing,
		Starved: t.Spent[latency.CPU], Pulled: t.Via != latency.ViaPush,
	}
}
