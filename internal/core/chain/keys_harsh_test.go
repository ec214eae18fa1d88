package chain_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

var harshSchedules = flag.Uint64("harsh-schedules", 20, "how many seeds TestAKeyThroughHarshFaults runs, from -first-key-schedule on")

// TestAKeyThroughHarshFaults is TestAKeyThroughRandomFaults with retention running out, checkpoints, a sentry, damage,
// partitions and members that come late. At the end the key's history must still have every confirmed block.
func TestAKeyThroughHarshFaults(t *testing.T) {
	for seed := *firstKeySchedule; seed < *firstKeySchedule+*harshSchedules; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			r := newKeyRun(t, seed)
			if seed%2 == 0 {
				r.hide(r.standby, r.nodes[2])
			}
			for i := 0; i < 40 && !t.Failed(); i++ {
				if r.rand.IntN(3) == 0 {
					r.harshStep()
				} else {
					r.step()
				}
				r.run(time.Duration(r.rand.IntN(3000)) * time.Millisecond)
			}
			r.wantProgress()
			r.wantConfirmedInHistory()
		})
	}
}

// hide restarts a node behind a sentry.
func (r *keyRun) hide(n, sentry *node) {
	n.sentry, n.nat = sentry, true
	r.walled = func(a, b int) bool { return a == n.index && b != sentry.index || b == n.index && a != sentry.index }
	r.isolate()
	r.seed = r.nodes[6]
	for _, other := range r.nodes {
		other.kill()
		other.disk = memfs.New()
	}
	for _, other := range r.nodes {
		r.boot(other)
	}
	r.ready(r.nodes...)
}

func (r *keyRun) harshStep() {
	// The last two nodes keep their disks, and so does one replica of each confirmed block.
	n, other := r.active, r.nodes[2+r.rand.IntN(3)]
	switch r.rand.IntN(7) {
	case 0:
		r.note("waits until retention has passed")
		r.run(retention + time.Minute)
	case 1:
		r.run(15 * time.Second)
		victim := []*node{n, r.standby, other}[r.rand.IntN(3)]
		r.note("node %d begins at a checkpoint", victim.index)
		victim.disk, victim.checkpoint = memfs.New(), stream.End(r.nodes[6].Store).Positions()
		r.boot(victim)
	case 2:
		r.run(15 * time.Second)
		r.note("loses its disk, and lists its key late")
		listed := r.network
		r.setNetwork(nil, func(to *network.Network) { to.Producers = []ident.Key{r.nodes[6].key} })
		n.disk, n.checkpoint = memfs.New(), nil
		r.boot(n)
		r.network = listed
		r.run(time.Duration(r.rand.IntN(8000)) * time.Millisecond)
		n.turn(func() { n.SetNetwork(listed) })
	case 3:
		r.note("has a block damaged")
		n.disk.Rot(r.rand)
		for _, h := range n.Store.Between(r.key, 1, store.MaxSeq) {
			_, _ = n.Store.Read(h)
		}
	case 4:
		r.note("is cut off with three others")
		r.isolate(n.index, 2, 3, 4)
		r.send(chain.Request{Body: r.body(100)})
		r.run(time.Duration(r.rand.IntN(20000)) * time.Millisecond)
		r.isolate()
		r.redial()
		r.run(10 * time.Second)
	case 5:
		r.note("pauses")
		n.pause(true)
		r.run(time.Duration(r.rand.IntN(8000)) * time.Millisecond)
		n.pause(false)
	case 6:
		r.run(15 * time.Second)
		r.note("node %d loses its disk", other.index)
		other.disk, other.checkpoint = memfs.New(), nil
		r.boot(other)
	}
}

// wantConfirmedInHistory checks that every node holds each confirmed block from its base on.
func (r *keyRun) wantConfirmedInHistory() {
	r.run(15 * time.Second)
	for _, n := range r.nodes {
		for seq, h := range r.confirmed {
			if seq >= n.Store.Base(r.key) && n.Store.Find(r.key, seq, h.Hash) == nil {
				r.fail("node %d lacks block %d", n.index, seq)
			}
		}
	}
}
