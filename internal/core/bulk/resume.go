package bulk

import (
	"github.com/larkcast/larkcast/internal/core/bulk/assembly"
	"github.com/larkcast/larkcast/internal/core/bulk/fetch"
	"github.com/larkcast/larkcast/internal/core/bulk/serve"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/shred"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// Resume goes on with the push of a saved body that a restart has cut short, unless it has spread. If the bound
// on upload has no room for that, it calls leave: the body is then to be pulled. No later run resumes a block of its
// producer up to the number latest.
func (b *Mover) Resume(h *block.Header, latest uint64, published env.Time, leave func()) {
	resumed := h.Seq <= b.store.Pushed(h.Producer)
	// With fewer contacts a second push could break the bound on upload, and they can all pull from this node.
	b.fetcher.Poll(h, fetch.PollSize, func(spread serve.Spread) {
		if spread.Whole {
			return
		}
		// If no stripe is out there, relays may have forgotten what they spent on the block. At beta 1 one push fills
		// their bound, and the producer's own has room for one resumed push. Otherwise the block is left to be pulled.
		if !spread.Begun || h.Beta == 1 || resumed {
			leave()
			return
		}
		var err error
		b.env.Start(env.Job{
			Work: env.Write,
			Run:  func() { err = b.store.SetPushed(store.Pushed{Producer: h.Producer, Seq: latest}) },
			Done: func() {
				if err != nil {
					leave()
					return
				}
				b.pushAgain(h, spread.Stripes, published, leave)
			},
		})
	})
}

// pushAgain pushes the stripes of a saved block that have not spread, or calls leave if the bound has no room for that.
func (b *Mover) pushAgain(h *block.Header, spread wire.Stripes, published env.Time, leave func()) {
	var coded *shred.Coded
	code := b.suite.Encode
	if h.ParityApart() {
		code = b.suite.Cut
	}
	b.env.Start(env.Job{
		Work: env.Encode, Units: int(h.Size), Arithmetic: assembly.Encoding(h.Layout(), h.ParityApart()).Plus(env.Arithmetic{Chained: int(h.Size)}),
		Run: func() {
			if body, err := b.store.Read(h); err == nil {
				coded = code(body, int(h.Beta))
			}
		},
		Done: func() {
			switch {
			case coded == nil || !h.Signs(coded.Root()): // a version 1 header has another layout
			case b.strategy.Resume(h, coded, spread, b.env.Now()-published):
				b.env.Count("pushes_resumed")
			default:
				leave()
			}
		},
	})
}
