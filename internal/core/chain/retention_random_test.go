package chain_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/core/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

var (
	firstRetentionSchedule = flag.Uint64("first-retention-schedule", 1, "the first seed of TestRetentionThroughRandomFaults")
	retentionSchedules     = flag.Uint64("retention-schedules", 6, "how many seeds it runs")
)

const (
	retention = window + grace
	// The first two nodes of a retentionRun publish. Faults spare the last steadyNodes.
	retentionNodes, steadyNodes = 10, 4
	// inReachFor is how long a holder must have been in reach for a gap or a miss to be wrong.
	inReachFor = 20 * time.Second
	archiver   = "archiver"
)

// retentionRun has an application on each node, which keeps its cursor through all faults.
type retentionRun struct {
	*world
	rand      *rand.Rand
	listed    network.Network
	apps      []*application
	confirmed map[*block.Header]env.Time
	idle      [2]bool
}

// application is one node's reader, and what the test knows of that node.
type application struct {
	cursor   stream.Cursor
	follower *stream.Follower
	cut      bool
	upset    env.Time // when a fault last hit the node or ended
	savedAt  map[block.Ref]env.Time
}

// TestRetentionThroughRandomFaults has outages, idle spells and removals that outlast retention, with consumers that keep
// old blocks alive. A gap must be true, a ready node must hold the window, and at the end all history must expire.
func TestRetentionThroughRandomFaults(t *testing.T) {
	for seed := *firstRetentionSchedule; seed < *firstRetentionSchedule+*retentionSchedules; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			r := newRetentionRun(t, seed)
			for i := 0; i < 16 && !t.Failed(); i++ {
				r.step(r.nodes[r.rand.IntN(retentionNodes-steadyNodes)])
				pause := []time.Duration{3 * time.Second, time.Minute, retention}[r.rand.IntN(3)]
				r.run(time.Duration(r.rand.Int64N(int64(pause))))
			}
			r.wantAllDelivered()
			r.wantAllExpired()
		})
	}
}

func newRetentionRun(t *testing.T, seed uint64) *retentionRun {
	w := idleWorld(t, retentionNodes, 2)
	r := &retentionRun{world: w, rand: rand.New(rand.NewPCG(seed, 2)), listed: *w.network, confirmed: map[*block.Header]env.Time{}}
	w.seed = w.nodes[retentionNodes-1]
	w.parted = func(a, b int) bool { return r.apps[a].cut || r.apps[b].cut }
	for range w.nodes {
		r.apps = append(r.apps, &application{savedAt: map[block.Ref]env.Time{}})
	}
	for _, n := range w.nodes {
		r.boot(n)
	}
	w.ready(w.nodes...)
	for _, producer := range w.nodes[:2] {
		w.clock.Every(17*time.Second, func() { r.publish(producer) })
	}
	w.clock.Every(250*time.Millisecond, r.watch)
	return r
}

func (r *retentionRun) boot(n *node) {
	a := r.apps[n.index]
	n.paused = false
	n.start()
	n.Saved = func(h *block.Header) { a.savedAt[h.Ref()] = r.clock.Now() }
	a.follower, a.upset = stream.Follow(n.Store, a.cursor), r.clock.Now()
}

func (r *retentionRun) publish(n *node) {
	if r.idle[n.index] {
		return
	}
	began := r.clock.Now()
	n.turn(func() {
		n.Publish(chain.Request{Body: r.body(100)}, func(p chain.Progress) {
			if p.Confirmed {
				r.confirmed[p.Header] = began
			}
		})
	})
}

func (r *retentionRun) step(n *node) {
	faults := []string{"kill", "lost disk", "cut", "pause", "heal", "heal", "heal", "archive", "archive", "release", "damage", "idle", "remove", "rewind"}
	fault, a := faults[r.rand.IntN(len(faults))], r.apps[n.index]
	r.t.Logf("%v node %d: %s", r.clock.Now(), n.index, fault)
	switch fault {
	case "kill":
		n.kill()
	case "lost disk":
		if n.index >= 2 { // a producer's may have the only copy of a pending block
			n.disk = memfs.New()
			r.boot(n)
		}
	case "cut":
		a.cut = true
	case "pause":
		n.pause(true)
	case "heal":
		r.heal(n)
	case "archive":
		if r.up(n) && n.Store.Begun() {
			_ = n.Store.CreateConsumer(archiver, stream.Cursor{}.Advance(n.Store.Beginning()...)) // it may exist
		}
	case "release":
		r.release(n)
	case "damage":
		r.damage(n)
	case "idle":
		r.idle[n.index%2] = !r.idle[n.index%2]
	case "remove":
		r.toggleListing()
	case "rewind":
		if a.cursor = nil; n.env != nil {
			a.follower = stream.Follow(n.Store, nil)
		}
	}
}

func (r *retentionRun) up(n *node) bool { return n.env != nil && !n.paused }

func (r *retentionRun) release(n *node) {
	if r.up(n) {
		_ = n.Store.DeleteConsumer(archiver) // there may be none
	}
}

// damage flips a bit in a node's oldest segment, and has the node find it.
func (r *retentionRun) damage(n *node) {
	if n.index < 2 || !r.up(n) {
		return
	}
	files, _ := n.disk.List()
	for _, name := range slices.Sorted(maps.Keys(files)) {
		if strings.HasSuffix(name, ".seg") && files[name] > 0 {
			n.disk.Flip(name, r.rand.Int64N(files[name]))
			break
		}
	}
	for _, producer := range r.nodes[:2] {
		for _, h := range n.Store.Between(producer.key, 1, store.MaxSeq) {
			_, _ = n.Store.Read(h)
		}
	}
	r.apps[n.index].upset = r.clock.Now()
}

// toggleListing removes the second producer on all nodes, or lists it again.
func (r *retentionRun) toggleListing() {
	key := r.nodes[1].key
	r.setListing(r.network.IsProducer(key))
}

func (r *retentionRun) setListing(removed bool) {
	for _, n := range r.nodes { // a paused node would miss the change
		if n.paused {
			r.heal(n)
		}
	}
	r.setNetwork(r.nodes, func(to *network.Network) {
		if *to = r.listed; removed {
			to.Producers, to.Former = []ident.Key{r.nodes[0].key}, []ident.Key{r.nodes[1].key}
		}
	})
	for _, a := range r.apps {
		a.upset = r.clock.Now()
	}
}

func (r *retentionRun) heal(n *node) {
	a := r.apps[n.index]
	a.cut, a.upset = false, r.clock.Now()
	if n.env == nil {
		r.boot(n)
	}
	n.pause(false)
	r.redial()
}

// settled reports whether a node has been up and connected for inReachFor.
func (r *retentionRun) settled(n *node) bool {
	a := r.apps[n.index]
	return r.up(n) && !a.cut && r.clock.Now()-a.upset >= inReachFor
}

// holderOf returns a settled node that has long held a block from first to last, or nil.
func (r *retentionRun) holderOf(producer ident.Key, first, last uint64) *node {
	for _, n := range r.nodes {
		old := func(h *block.Header) bool { return r.clock.Now()-r.apps[n.index].savedAt[h.Ref()] >= inReachFor }
		if r.settled(n) && slices.ContainsFunc(n.Store.Between(producer, first, last), old) {
			return n
		}
	}
	return nil
}

func (r *retentionRun) watch() {
	for _, n := range r.nodes {
		if r.up(n) && !r.t.Failed() {
			r.read(n)
			r.wantWindow(n)
		}
	}
}

// read drains a node's stream. The application accepts a gap's loss, and goes on after it.
func (r *retentionRun) read(n *node) {
	a := r.apps[n.index]
	for _, e := range events(a.follower) {
		if e.Kind == stream.Conflict || e.Seq != a.cursor.At(e.Producer).Seq+1 {
			r.t.Errorf("%v: node %d has a %v at block %d after %d", r.clock.Now(), n.index, e.Kind, e.Seq, a.cursor.At(e.Producer).Seq)
		}
		a.cursor = a.cursor.After(&e)
		if e.Kind != stream.Gap {
			continue
		}
		if holder := r.holderOf(e.Producer, e.Seq, e.Last); holder != nil {
			r.t.Errorf("%v: node %d has a gap from %d to %d, and node %d holds %v", r.clock.Now(), n.index, e.Seq, e.Last, holder.index, holder.Store.Ranges(e.Producer))
		}
		a.follower = stream.Follow(n.Store, a.cursor)
	}
}

// wantWindow checks that a settled node is ready, and holds each confirmed block of the window that is in reach.
func (r *retentionRun) wantWindow(n *node) {
	if !r.settled(n) || r.clock.Now()%(5*time.Second) >= 250*time.Millisecond {
		return
	}
	if !n.Ready() {
		r.t.Errorf("%v: node %d is not ready: %s", r.clock.Now(), n.index, n.Why())
	}
	for h, published := range r.confirmed {
		age := r.clock.Now() - published
		if age < window-time.Second && !n.holds(h) && r.holderOf(h.Producer, h.Seq, h.Seq) != nil {
			r.t.Errorf("%v: node %d lacks block %d of %.4s, which is %v old: it holds %v from base %d",
				r.clock.Now(), n.index, h.Seq, h.Producer, age, n.Store.Ranges(h.Producer), n.Store.Base(h.Producer))
			return
		}
	}
}

func (r *retentionRun) wantAllDelivered() {
	r.t.Logf("%v: all is healed", r.clock.Now())
	for _, n := range r.nodes {
		r.heal(n)
	}
	r.setListing(false)
	r.idle = [2]bool{true, true}
	r.run(time.Minute)
	if r.t.Failed() {
		return
	}
	last := []*block.Header{r.nodes[0].publish(100), r.nodes[1].publish(100)}
	r.run(time.Minute)
	for i, a := range r.apps {
		for _, h := range last {
			if at, s := a.cursor.At(h.Producer).Seq, r.nodes[i].Store; at != h.Seq {
				r.t.Errorf("node %d is stuck at block %d of %d: it holds %v from base %d", i, at, h.Seq, s.Ranges(h.Producer), s.Base(h.Producer))
			}
		}
	}
}

func (r *retentionRun) wantAllExpired() {
	for _, n := range r.nodes {
		r.release(n)
	}
	r.run(2*retention + time.Minute)
	for _, n := range r.nodes {
		for _, producer := range r.nodes[:2] {
			if held := n.Store.Ranges(producer.key); len(held) > 0 && !r.t.Failed() {
				r.t.Errorf("node %d still holds %v", n.index, held)
			}
		}
	}
}
