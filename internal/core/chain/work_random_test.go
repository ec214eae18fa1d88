package chain_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
)

var workSeeds = flag.Uint64("work-schedules", 2, "how many schedules of work beside a long history to run")

// past is how much history of each kind a network has.
type past struct{ pending, members, former, fork int }

// build gives a network that past. Most of its trusted nodes are then down, so that blocks stay pending.
func (p past) build(t *testing.T) *world {
	w := newWorld(t, 7, 3)
	w.network.Confirmations = 2
	w.trust(w.nodes[4:]...)
	w.setNetwork(w.nodes, func(n *network.Network) {
		*n = *n.With(network.Members{Producers: append(idleKeys("member", p.members), n.Producers...), Former: idleKeys("former", p.former)})
	})
	var tips [2]ident.Hash
	for seq := range uint64(p.fork) {
		for branch, tip := range tips {
			body := w.body(100)
			h := w.sign(2, seq+1, tip, body)
			tips[branch] = h.Hash
			w.nodes[3].push(h, body)
		}
		w.run(50 * time.Millisecond)
	}
	w.run(15 * time.Second)
	w.nodes[5].kill()
	w.nodes[6].kill()
	for range p.pending {
		w.nodes[0].answer(w.body(100), 0)
		w.run(50 * time.Millisecond)
	}
	w.run(15 * time.Second)
	return w
}

// allocated returns the bytes that a network allocates for some blocks, calls of the status and idle seconds.
func allocated(w *world, r *rand.Rand) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range 20 {
		if n := w.nodes[r.IntN(5)]; r.IntN(4) == 0 {
			w.nodes[1].answer(w.body(100), 0)
		} else {
			for range 20 {
				n.turn(func() { n.Status() })
			}
		}
		w.run(500 * time.Millisecond)
	}
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

// The same input must cost about as much beside a long history as beside a short one. Allocation stands for work, since it does not
// depend on the machine. The test is not parallel, as it counts that of the whole process.
func TestWorkThroughRandomHistories(t *testing.T) {
	for seed := range *workSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r := rand.New(rand.NewPCG(seed, 1))
			short := past{pending: 3, members: 3, former: 3, fork: 3}
			long := past{pending: 3 + r.IntN(300), members: 3 + r.IntN(4000), former: 3 + r.IntN(4000), fork: 3 + r.IntN(200)}
			cost := func(p past) uint64 { return allocated(p.build(t), rand.New(rand.NewPCG(seed, 2))) }
			usual, now := cost(short), cost(long)
			if t.Logf("%d bytes beside %+v, and %d beside %+v", now, long, usual, short); now > 2*usual {
				t.Error("work: it grows with the history")
			}
		})
	}
}
