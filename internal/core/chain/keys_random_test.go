package chain_test

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/signer"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
)

var (
	firstKeySchedule = flag.Uint64("first-key-schedule", 1, "the first seed of TestAKeyThroughRandomFaults")
	keySchedules     = flag.Uint64("key-schedules", 100, "how many seeds it runs")
)

// keyRun is an application that publishes with one key through one of two nodes, and does what their status advises.
type keyRun struct {
	*world
	rand            *rand.Rand
	key             ident.Key
	active, standby *node
	sent            []chain.Request // those that got a number, with that number
	confirmed       map[uint64]*block.Header
}

// TestAKeyThroughRandomFaults mixes rejected blocks, replacements, late retries, restarts, lost disks, failovers and
// changes of members. The replicas keep their disks, so nothing excuses a second block for a confirmed number.
func TestAKeyThroughRandomFaults(t *testing.T) {
	for seed := *firstKeySchedule; seed < *firstKeySchedule+*keySchedules; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			r := newKeyRun(t, seed)
			for range 40 {
				r.step()
				r.run(time.Duration(r.rand.ExpFloat64() * float64(500*time.Millisecond)))
			}
			r.wantProgress()
		})
	}
}

func newKeyRun(t *testing.T, seed uint64) *keyRun {
	w := idleWorld(t, 7, 1)
	r := &keyRun{
		world: w, rand: rand.New(rand.NewPCG(seed, 0)), key: w.nodes[0].key,
		active: w.nodes[0], standby: w.nodes[1], confirmed: map[uint64]*block.Header{},
	}
	r.standby.signers = []signer.Signer{signer.Of(r.active.private)}
	for _, n := range w.nodes {
		r.boot(n)
	}
	w.ready(w.nodes...)
	return r
}

func (r *keyRun) boot(n *node) {
	n.start()
	n.Validate = rejectBad
}

func (r *keyRun) note(format string, args ...any) {
	r.t.Logf("%v node %d: %s", r.clock.Now(), r.active.index, fmt.Sprintf(format, args...))
}

func (r *keyRun) step() {
	switch n := r.active; r.rand.IntN(16) {
	case 0, 1, 2, 3:
		r.send(chain.Request{Body: r.body(100)})
	case 4:
		r.send(chain.Request{Label: "bad", Body: r.body(100)})
	case 5, 6:
		if len(r.sent) > 0 {
			r.send(r.sent[r.rand.IntN(len(r.sent))])
		}
	case 7, 8:
		r.mend([]string{"", "", "bad"}[r.rand.IntN(3)])
	case 9:
		r.note("restarts")
		r.boot(n)
	case 10:
		r.note("loses its disk")
		n.disk = memfs.New()
		r.boot(n)
	case 11:
		r.note("fails over")
		r.boot(n) // which ends its publishes
		r.active, r.standby = r.standby, n
	case 12:
		r.boot(r.nodes[1+r.rand.IntN(len(r.nodes)-1)])
	case 13:
		r.note("is cut off")
		r.isolate(n.index)
		r.send(chain.Request{Body: r.body(100)})
		r.run(time.Duration(r.rand.IntN(4000)) * time.Millisecond)
		r.isolate()
	case 14:
		r.note("lists its key anew")
		listed := *r.network
		r.setNetwork([]*node{n}, removing)
		r.run(time.Duration(r.rand.IntN(2000)) * time.Millisecond)
		r.setNetwork([]*node{n}, func(to *network.Network) { *to = listed })
	case 15:
		r.run(8 * time.Second)
	}
}

// send publishes through the active node, and checks each report.
func (r *keyRun) send(request chain.Request) (latest *chain.Progress) {
	request.Producer, latest = r.key, new(chain.Progress)
	r.note("publishes seq %d %q, replace %v", request.Seq, request.Label, request.Replace)
	r.active.turn(func() {
		r.active.Publish(request, func(p chain.Progress) {
			first := latest.Header == nil
			if *latest = p; p.Err != nil {
				r.note("  seq %d: %v", request.Seq, p.Err)
				return
			}
			h, earlier := p.Header, r.confirmed[p.Header.Seq]
			r.note("  block %d %.4x, confirmed %v", h.Seq, h.Hash[:], p.Confirmed)
			if first && !slices.ContainsFunc(r.sent, func(old chain.Request) bool { return slices.Equal(old.Body, request.Body) }) {
				request.Seq = h.Seq
				r.sent = append(r.sent, request)
				r.wantLinked(h)
			}
			if earlier != nil && earlier.Hash != h.Hash && (p.Confirmed || h.Replaces && !r.everHeld(h)) {
				r.t.Errorf("confirmed block %d is signed again", h.Seq)
			}
			if p.Confirmed {
				r.confirmed[h.Seq] = h
			}
		})
	})
	return latest
}

// wantLinked checks that a new block names its confirmed predecessor, unless the node holds only another version.
func (r *keyRun) wantLinked(h *block.Header) {
	before := r.confirmed[h.Seq-1]
	if before == nil || h.Prev == before.Hash {
		return
	}
	if r.active.holds(before) || len(r.active.Store.Versions(r.key, before.Seq)) == 0 {
		r.t.Errorf("block %d does not name the confirmed one", h.Seq)
	}
}

// everHeld reports whether a block is a repeat that the active node has had on its disk for a while.
func (r *keyRun) everHeld(h *block.Header) bool {
	age, _ := r.active.Store.Age(h, r.active.env.Now())
	return age > 0
}

// mend replaces the block that the active node's status names, if any.
func (r *keyRun) mend(label string) {
	switch s := r.active.Status(); {
	case len(s.Lost) > 0:
		if r.confirmed[s.Lost[0].Seq] != nil {
			r.fail("confirmed block %d is called lost", s.Lost[0].Seq)
		}
		r.send(chain.Request{Seq: s.Lost[0].Seq, Label: label, Body: r.body(100), Replace: true})
	case len(s.Objected) > 0:
		r.send(chain.Request{Seq: s.Objected[0].Seq, Label: label, Body: r.body(100), Replace: true})
	}
}

// wantProgress checks that the key has a new block confirmed once the faults have ended.
func (r *keyRun) wantProgress() {
	next := r.send(chain.Request{Body: r.body(100)})
	for range 120 {
		if r.run(time.Second); next.Confirmed {
			return
		}
		r.mend("")
		if next.Err != nil {
			next = r.send(chain.Request{Body: r.body(100)})
		}
	}
	r.fail("the key is stuck: %+v", r.active.Status())
}

// fail ends the test with what each node holds.
func (r *keyRun) fail(format string, args ...any) {
	for _, n := range r.nodes {
		var held []string
		for _, h := range n.Store.Between(r.key, 1, 1000) {
			held = append(held, fmt.Sprintf("%d:%.2x after %.2x%s;", h.Seq, h.Hash[:], h.Prev[:], map[bool]string{true: ", a replacement"}[h.Replaces]))
		}
		r.t.Logf("node %d, from base %d to top %d, holds %v", n.index, n.Store.Base(r.key), cmp.Or(n.Store.Latest(r.key), new(block.Header)).Seq, held)
	}
	r.t.Fatalf(format, args...)
}
