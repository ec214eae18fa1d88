package faults

import (
	"bytes"
	"math/rand/v2"

	"github.com/larkcast/larkcast/internal/core"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/listing"
)

// AddMempool makes a trial's blocks of transactions, which its producers list. One node in eight has no pool, and one
// in eight a poisoned one.
func (t *Trial) AddMempool() {
	r := rand.New(plan.Source(t.Plan.Seed, "mempool"))
	share := func() float64 { return []float64{0, 0.05, 0.1, 0.5}[r.IntN(4)] }
	t.Plan.SetMempool(scenario.Mempool{
		TxSize: scenario.Sizes{Min: 100, Max: []int{300, 700, 10_000}[r.IntN(3)]},
		Miss:   scenario.Shares{Max: share()}, Private: share(), Cold: share(), Surprise: share(),
	})
	kinds := make([]int, len(t.Plan.Nodes))
	for i := range kinds {
		kinds[i] = r.IntN(8)
	}
	t.configure(func(node int, c *core.Config) {
		switch kinds[node] {
		case 0:
			c.Pool = nil
		case 1:
			c.Pool = poisoned{c.Pool}
		}
	})
}

// poisoned is a pool in which one transaction in 256 has a wrong byte.
type poisoned struct{ listing.Pool }

func (p poisoned) Get(id ident.Hash) []byte {
	tx := p.Pool.Get(id)
	if tx != nil && id[len(id)-1] == 0 {
		tx = bytes.Clone(tx)
		tx[len(tx)/2]++
	}
	return tx
}
