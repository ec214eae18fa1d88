package record

import (
	"time"

	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/proto/block"
)

// Numbering is what a node did and said about the numbers of blocks. Only simulated runs record it.
// Each list is in order of time.
type Numbering struct {
	Signatures []Signature `json:",omitempty"`
	Receipts   []Receipt   `json:",omitempty"`
	Losses     []Span      `json:",omitempty"` // when it named a block of its key as lost
}

// Signature is a header that the node signed, whether or not it then saved the block.
type Signature struct {
	At time.Duration
	Block
}

// Receipt is the node's word to a producer that it has saved a block.
type Receipt struct {
	At  time.Duration
	Ref block.Ref
}

// Signed notes that the node has signed a block's header.
func (r *Recorder) Signed(at time.Duration, b Block) {
	r.Signatures = append(r.Signatures, Signature{at, b})
}

// GaveReceipt notes that the node has sent a receipt of its own.
func (r *Recorder) GaveReceipt(at time.Duration, ref block.Ref) {
	r.Receipts = append(r.Receipts, Receipt{at, ref})
}

// NamesLoss notes whether the node names a lost block. Only changes are kept.
func (r *Recorder) NamesLoss(at time.Duration, named bool) { r.Losses = switched(r.Losses, at, named) }

// switched begins a span at a time, or ends the last one.
func switched(spans []Span, at time.Duration, on bool) []Span {
	last := len(spans) - 1
	was := last >= 0 && spans[last].To == plan.Forever
	if on && !was {
		return append(spans, Span{at, plan.Forever})
	}
	if was && !on {
		spans[last].To = at
	}
	return spans
}
