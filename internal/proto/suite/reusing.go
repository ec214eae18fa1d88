package suite

import (
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/shred"
)

// Reusing returns s with buffers that take over the memory of recycled ones. Its buffers are for one goroutine, and for
// a node whose socket and disk copy the bytes that they are given. A simulation passes them by reference, and cannot use it.
func Reusing(s Suite, stock *shred.Stock) Suite { return &reusing{s, stock} }

type reusing struct {
	Suite
	stock *shred.Stock
}

func (r *reusing) Buffer(h *block.Header) shred.Buffer { return r.stock.NewBuffer(h) }
