package serve

import (
	"github.com/larkcast/larkcast/internal/core/bulk/assembly"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/shred"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// A saved block whose index is in memory is served by reading only the stripes that are asked for.

// indexBytes holds the indexes of 3,600 blocks of 1.5 MB, or of 250 of 32 MiB. A block without one is read whole, once.
// Each takes about indexOverhead beside its digests.
const indexBytes, indexOverhead = 16 << 20, 512

// indexes keeps the latest that were put.
type indexes struct {
	byRef map[block.Ref]*shred.Index
	order []block.Ref
	bytes int
}

// get may return the index of another block with the same Ref and layout, which no stripe then fits.
func (all *indexes) get(h *block.Header, ref block.Ref) *shred.Index {
	if x := all.byRef[ref]; x != nil && x.Layout == h.Layout() {
		return x
	}
	return nil
}

// put keeps the index of a Complete block, unless that is no larger than a stripe can be.
func (all *indexes) put(parts *assembly.Assembly) {
	x := parts.Index()
	if x == nil || x.Layout.Data <= block.MaxStripe || all.byRef[parts.Ref] != nil {
		return
	}
	all.byRef[parts.Ref], all.order, all.bytes = x, append(all.order, parts.Ref), all.bytes+x.Bytes()+indexOverhead
	for all.bytes > indexBytes {
		all.bytes -= all.byRef[all.order[0]].Bytes() + indexOverhead
		delete(all.byRef, all.order[0])
		all.order = all.order[1:]
	}
}

// onDisk returns the shreds of a stripe that a body has.
func onDisk(l block.Layout) func(stripe int) assembly.Mask {
	return func(stripe int) assembly.Mask {
		first, end := l.Span(stripe)
		return 1<<max(0, min(end, l.Data)-first) - 1
	}
}

// unasked returns the most bytes that are read for some parts beside those that are sent.
func unasked(l block.Layout, parts []wire.Part) int {
	return max(0, len(parts)*l.StripeLen-shredsOf(parts)) * l.ShredSize
}

// excerpt answers a grant from the disk. One read of a block runs at a time, so that its answers leave in order.
func (s *Server) excerpt(h *block.Header, x *shred.Index, g *grant) {
	waiting, running := s.cache.excerpting[g.pull.Block]
	if s.cache.excerpting[g.pull.Block] = append(waiting, g); !running {
		s.readExcerpt(h, g.pull.Block, x)
	}
}

func (s *Server) readExcerpt(h *block.Header, ref block.Ref, x *shred.Index) {
	grants, l := s.cache.excerpting[ref], x.Layout
	if len(grants) == 0 {
		delete(s.cache.excerpting, ref)
		return
	}
	s.cache.excerpting[ref] = nil
	var stripes []int
	for _, g := range grants {
		for _, p := range g.parts(l) {
			stripes = append(stripes, int(p.Stripe))
		}
	}
	var read *shred.Excerpt
	s.Env.Start(env.Job{
		Work: env.Read, Units: len(stripes) * l.StripeLen * l.ShredSize,
		Run: func() { read = x.Read(stripes, func(p []byte, at int) error { return s.Store.ReadAt(h, p, at) }) },
		Done: func() {
			for _, g := range grants {
				if read == nil {
					s.answerFromBody(h, g) // which has the store set a damaged block aside
				} else {
					s.send(g, compose(l, read, onDisk(l), g), func() {})
				}
			}
			s.readExcerpt(h, ref, x)
		},
	})
}
