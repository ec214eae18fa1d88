package chain

import (
	"github.com/larkcast/larkcast/internal/core/bulk/fetch"
	"github.com/larkcast/larkcast/internal/core/bulk/serve"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/shred"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// resumePush pushes a key's last block again, if the node's last run ended before it had spread. That
// signs nothing, so it does not wait until the node is ready.
func (c *Chain) resumePush(key ident.Key) {
	h := c.Store.Latest(key)
	if h == nil {
		return
	}
	age, held := c.Store.Age(h, c.Env.Now())
	if age += c.Store.Downtime(h); !held || age >= lateAfter {
		return
	}
	published := c.Env.Now() - age
	// With fewer contacts a second push could break the bound on upload, and they can all pull from this node.
	c.fetcher.Poll(h, fetch.PollSize, func(spread serve.Spread) {
		if spread.Whole {
			return
		}
		// If no stripe is out there, relays may have forgotten what they spent on the block. At beta 1 one push fills
		// their bound, and the producer's own has room for one resumed push. Otherwise the block is left to be pulled.
		if !spread.Begun || h.Beta == 1 || h.Seq <= c.Store.Pushed(key) {
			c.announce(h.Ref(), true, many)
			return
		}
		var err error
		c.Env.Start(env.Job{
			Work: env.Write,
			Run:  func() { err = c.Store.SetPushed(store.Pushed{Producer: key, Seq: h.Seq}) },
			Done: func() {
				if err != nil {
					c.announce(h.Ref(), true, many)
					return
				}
				c.pushAgain(h, spread.Stripes, published)
			},
		})
	})
}

// pushAgain pushes the stripes of a saved block that have not spread, or announces the block if the bound has no room for that.
func (c *Chain) pushAgain(h *block.Header, spread wire.Stripes, published env.Time) {
	var coded *shred.Coded
	c.Env.Start(env.Job{
		Work: env.Encode, Units: int(h.Size),
		Run: func() {
			if body, err := c.Store.Read(h); err == nil {
				coded = c.Suite.Encode(body, int(h.Beta))
			}
		},
		Done: func() {
			switch {
			case coded == nil || coded.Root() != h.Root: // a version 1 header has another layout
			case c.strategy.Resume(h, coded, spread, c.Env.Now()-published):
				c.Env.Count("pushes_resumed")
			default:
				c.announce(h.Ref(), true, many)
			}
		},
	})
}
