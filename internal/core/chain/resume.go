package chain

import (
	"github.com/larkcast/larkcast/internal/core/env"
	"github.com/larkcast/larkcast/internal/core/pull/fetch"
	"github.com/larkcast/larkcast/internal/core/pull/serve"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/shred"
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
		// If no stripe is out there, relays may have forgotten what they spent on the block. At beta 1 one push
		// fills their bound. Then it is left to be pulled.
		if !spread.Begun || h.Beta == 1 {
			c.announce(h.Ref(), true, many)
			return
		}
		var coded *shred.Coded
		c.Env.Start(env.Job{
			Work: env.Encode, Units: int(h.Size),
			Run: func() {
				if body, err := c.Store.Read(h); err == nil {
					coded = c.Suite.Encode(body, int(h.Beta))
				}
			},
			Done: func() {
				if coded != nil && coded.Root() == h.Root { // a version 1 header has another layout
					c.Env.Count("pushes_resumed")
					c.strategy.Resume(h, coded, spread.Stripes, c.Env.Now()-published)
				}
			},
		})
	})
}
