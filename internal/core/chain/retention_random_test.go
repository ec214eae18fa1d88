package chain_test

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

var (
	firstRetentionSchedule = flag.Uint64("first-retention-schedule", 1, "the first seed of TestRetentionThroughRandomFaults")
	retentionSchedules     = flag.Uint64("retention-schedules", 1, "how many seeds it runs")
)

const (
	retention = window + grace
	// The first two nodes of a retentionRun publish. Faults spare the last steadyNodes.
	retentionNodes, steadyNodes = 11, 4
	// In every other run the second producer is behind this node.
	retentionSentry = 2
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
	hashes    map[number]ident.Hash // of the first block that any node saved
	idle      [2]bool
}

type number struct {
	producer ident.Key
	seq      uint64
}

// application is one node's reader, and what the test knows of that node.
type application struct {
	cursor   stream.Cursor
	follower *stream.Follower
	lost     map[number]bool // the blocks of its accepted gaps that it has not had since
	cut      bool
	parted   bool // it is on the far side of a partition, with others
	rejoined env.Time
	full     bool     // its disk is
	upset    env.Time // when a fault last hit the node or ended
	savedAt  map[block.Ref]env.Time
	// checkpoint is where the node's disk began.
	checkpoint stream.Cursor
}

// TestRetentionThroughRandomFaults has outages, idle spells and removals that outlast retention, with consumers that keep
// old blocks alive, checkpoints and a sentry. A gap must be true, a ready node must hold the window, and at the end all history must expire.
func TestRetentionThroughRandomFaults(t *testing.T) { runRetentionSchedules(t, 0) }

// Faults hit two of the five.
func TestTrustedNodesThroughRetention(t *testing.T) { runRetentionSchedules(t, 5) }

func runRetentionSchedules(t *testing.T, trusted int) {
	t.Parallel()
	for seed := *firstRetentionSchedule; seed < *firstRetentionSchedule+*retentionSchedules; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			r := newRetentionRun(t, seed, trusted)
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

func newRetentionRun(t *testing.T, seed uint64, trusted int) *retentionRun {
	w := idleWorld(t, retentionNodes, 2)
	w.trust(w.nodes[retentionNodes-1-trusted : retentionNodes-1]...)
	r := &retentionRun{
		world: w, rand: rand.New(rand.NewPCG(seed, 2)), listed: *w.network,
		confirmed: map[*block.Header]env.Time{}, hashes: map[number]ident.Hash{},
	}
	w.seed = w.nodes[retentionNodes-1]
	if seed%2 == 0 {
		w.nodes[1].sentry, w.nodes[1].nat = w.nodes[retentionSentry], true
	}
	hidden := func(a, b int) bool { return w.nodes[a].sentry != nil && b != retentionSentry }
	w.parted = func(a, b int) bool {
		return r.apps[a].cut || r.apps[b].cut || r.apps[a].parted != r.apps[b].parted || hidden(a, b) || hidden(b, a)
	}
	for range w.nodes {
		r.apps = append(r.apps, &application{lost: map[number]bool{}, savedAt: map[block.Ref]env.Time{}})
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
	n.Paused = false
	n.start()
	n.Saved = func(h *block.Header) {
		a.savedAt[h.Ref()] = r.clock.Now()
		r.hashes[number{h.Producer, h.Seq}] = cmp.Or(r.hashes[number{h.Producer, h.Seq}], h.Hash)
	}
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
	faults := []string{
		"kill", "lost disk", "checkpoint", "many join", "cut", "pause", "heal", "heal", "heal", "restart", "power cut", "partition", "heal all", "full disk",
		"archive", "archive", "release", "damage", "idle", "remove", "delete", "remove on full disks", "rewind",
	}
	fault, a := faults[r.rand.IntN(len(faults))], r.apps[n.index]
	r.t.Logf("%v node %d: %s", r.clock.Now(), n.index, fault)
	switch fault {
	case "kill":
		n.kill()
	case "lost disk":
		r.loseDisk(n, nil)
	case "checkpoint":
		r.loseDisk(n, stream.End(r.seed.Store))
	case "many join":
		for _, joiner := range r.nodes[retentionSentry : retentionNodes-steadyNodes] {
			r.loseDisk(joiner, nil)
		}
	case "restart":
		r.boot(n)
	case "power cut":
		n.disk = n.disk.AfterPowerLoss(r.rand)
		r.boot(n)
	case "partition":
		for _, other := range r.apps[:retentionNodes-steadyNodes] {
			other.parted = other.parted || r.rand.IntN(4) > 0
		}
	case "heal all":
		for _, other := range r.nodes[:retentionNodes-steadyNodes] {
			r.heal(other)
		}
	case "full disk":
		a.full = true
		n.disk.SetCapacity(n.disk.Used() + 1)
	case "cut":
		a.cut = true
	case "pause":
		n.pause(true)
	case "heal":
		r.heal(n)
	case "archive":
		if r.up(n) && n.Store.Begun() {
			_ = n.Store.Consumers.Create(archiver, stream.Cursor{}.Advance(n.Store.Beginning()...)) // it may exist
		}
	case "release":
		r.release(n)
	case "damage":
		r.damage(n)
	case "idle":
		r.idle[n.index%2] = !r.idle[n.index%2]
	case "remove", "delete", "remove on full disks":
		r.toggleListing(fault)
	case "rewind":
		clear(a.lost)
		if a.cursor = nil; n.env != nil {
			a.follower = stream.Follow(n.Store, nil)
		}
	}
}

// loseDisk restarts a node on an empty disk. It may not list the second producer for a few seconds.
func (r *retentionRun) loseDisk(n *node, checkpoint stream.Cursor) {
	if latest := n.Store.Latest(n.key); latest != nil && r.seed.Store.Head(n.key) < latest.Seq {
		return // it may have the only copy of a block
	}
	n.disk, n.checkpoint, r.apps[n.index].checkpoint = memfs.New(), checkpoint.Positions(), checkpoint
	if checkpoint == nil {
		n.checkpoint = nil
	}
	members := r.network
	if r.rand.IntN(2) == 0 {
		r.setNetwork(nil, func(to *network.Network) { to.Producers, to.Former = []ident.Key{r.nodes[0].key}, nil })
	}
	r.boot(n)
	r.network = members
	r.run(time.Duration(r.rand.IntN(8000)) * time.Millisecond)
	n.turn(func() { n.SetNetwork(members) })
	r.apps[n.index].upset = r.clock.Now()
}

func (r *retentionRun) up(n *node) bool { return n.env != nil && !n.Paused }

func (r *retentionRun) release(n *node) {
	if r.up(n) {
		_ = n.Store.Consumers.Delete(archiver) // there may be none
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

// toggleListing takes the second producer off all nodes' lists in one of three ways, or lists it again.
func (r *retentionRun) toggleListing(how string) {
	for _, n := range r.nodes { // a paused node would miss the change
		if n.Paused {
			r.heal(n)
		}
	}
	key := r.nodes[1].key
	removing := r.network.IsProducer(key)
	r.setNetwork(r.nodes, func(to *network.Network) {
		if *to = r.listed; removing {
			to.Producers = []ident.Key{r.nodes[0].key}
		}
		if removing && how != "delete" {
			to.Former = []ident.Key{key}
		}
	})
	if removing && how == "remove on full disks" {
		for _, n := range r.nodes[retentionSentry : retentionNodes-1] {
			if r.up(n) && !r.apps[n.index].full {
				n.disk.SetCapacity(n.disk.Used())
				_ = n.Store.Prune(n.env.Now()) // its compaction may not fit
				n.disk.SetCapacity(-1)
			}
		}
	}
	for _, a := range r.apps {
		a.upset = r.clock.Now()
	}
}

// witnessed reports whether as many replicas of a block are in reach as confirm one. A removed key's block needs that.
func (r *retentionRun) witnessed(h *block.Header) bool {
	replicas := slices.DeleteFunc(slices.Clone(r.nodes), func(n *node) bool { return n.key == h.Producer || !r.settled(n) || !n.holds(h) })
	return len(replicas) >= r.network.Confirmations
}

// owed reports whether a node has to hold a block of the window.
func (r *retentionRun) owed(n *node, h *block.Header) bool {
	taken := r.network.IsProducer(h.Producer) || len(r.network.Former) > 0 && r.witnessed(h)
	return taken && h.Seq > r.apps[n.index].checkpoint.At(h.Producer).Seq
}

func (r *retentionRun) heal(n *node) {
	a := r.apps[n.index]
	if a.parted {
		a.rejoined = r.clock.Now()
	}
	a.cut, a.parted, a.full, a.upset = false, false, false, r.clock.Now()
	n.disk.SetCapacity(-1)
	if n.env == nil {
		r.boot(n)
	}
	n.pause(false)
	r.redial()
}

// settled reports whether a node has been up and connected for inReachFor.
func (r *retentionRun) settled(n *node) bool {
	a := r.apps[n.index]
	return r.up(n) && !a.cut && !a.parted && !a.full && r.clock.Now()-a.upset >= inReachFor && (n.sentry == nil || r.settled(n.sentry))
}

// withMost reports whether a node has been on the side of the steady nodes for the time that a search waits for a peer.
func (r *retentionRun) withMost(n *node) bool {
	a := r.apps[n.index]
	return !a.parted && r.clock.Now()-a.rejoined >= 10*time.Second && (n.sentry == nil || r.withMost(n.sentry))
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
	for rest := events(a.follower); len(rest) > 0; rest = rest[1:] {
		e := rest[0]
		if len(rest) > 1 && r.fillsGap(a, e, rest[1]) {
			rest, e = rest[1:], rest[1]
			delete(a.lost, number{e.Producer, e.Seq})
		} else if e.Kind == stream.Conflict || e.Seq != a.cursor.At(e.Producer).Seq+1 {
			r.t.Errorf("%v: node %d has a %v at block %d after %d", r.clock.Now(), n.index, e.Kind, e.Seq, a.cursor.At(e.Producer).Seq)
		}
		a.cursor = a.cursor.After(&e)
		if e.Kind != stream.Gap {
			continue
		}
		if holder := r.holderOf(e.Producer, e.Seq, e.Last); holder != nil && r.withMost(n) {
			r.t.Errorf("%v: node %d has a gap from %d to %d, and node %d holds %v", r.clock.Now(), n.index, e.Seq, e.Last, holder.index, holder.Store.Ranges(e.Producer))
		}
		for seq := e.Seq; seq <= e.Last; seq++ {
			a.lost[number{e.Producer, seq}] = true
		}
		a.follower = stream.Follow(n.Store, a.cursor)
	}
}

// fillsGap reports whether two events hand over a block that an application went on without. No key forks here,
// so the conflict must be only possible and name that block alone, and the sibling must not be marked as a repeat.
func (r *retentionRun) fillsGap(a *application, conflict, sibling stream.Event) bool {
	at := number{sibling.Producer, sibling.Seq}
	return a.lost[at] && sibling.Kind == stream.Sibling && !sibling.Possible && sibling.Header.Hash == r.hashes[at] &&
		conflict.Kind == stream.Conflict && at == number{conflict.Producer, conflict.Seq} && conflict.Last == 0 &&
		conflict.Possible && slices.Equal(conflict.Hashes, []ident.Hash{r.hashes[at]})
}

// catchesUp reports whether a node says that it is behind, and promise 2 has it say so: it trails most peers on every active producer.
// The node has the promised 10 s from the return of a partition's far side, whichever side it was on itself.
func (r *retentionRun) catchesUp(n *node) bool {
	healed := slices.ContainsFunc(r.apps, func(a *application) bool { return a.rejoined != 0 && r.clock.Now()-a.rejoined < 10*time.Second })
	trails := func(producer *node) bool { return r.network.IsProducer(producer.key) && r.trailsMost(n, producer.key) }
	spared := func(producer *node) bool {
		return r.network.IsProducer(producer.key) && !r.idle[producer.index] && !trails(producer)
	}
	return n.Why() == chain.Behind && healed && slices.ContainsFunc(r.nodes[:2], trails) && !slices.ContainsFunc(r.nodes[:2], spared)
}

// trailsMost reports whether most of the other nodes in reach have held a block above a node's head for 10 s.
func (r *retentionRun) trailsMost(n *node, producer ident.Key) bool {
	peers, ahead := 0, 0
	for _, other := range r.nodes {
		a := r.apps[other.index]
		if other == n || !r.up(other) || a.cut || a.parted {
			continue
		}
		peers++
		old := func(h *block.Header) bool { return r.clock.Now()-a.savedAt[h.Ref()] >= 10*time.Second }
		if slices.ContainsFunc(other.Store.Between(producer, n.Store.Head(producer)+1, store.MaxSeq), old) {
			ahead++
		}
	}
	return 2*ahead > peers
}

// wantWindow checks that a settled node is ready, and holds each confirmed block of the window that is in reach.
func (r *retentionRun) wantWindow(n *node) {
	if !r.settled(n) || r.clock.Now()%(5*time.Second) >= 250*time.Millisecond {
		return
	}
	if !n.Ready() && !r.catchesUp(n) {
		r.t.Errorf("%v: node %d is not ready: %s", r.clock.Now(), n.index, n.Why())
	}
	for h, published := range r.confirmed {
		age := r.clock.Now() - published
		if age < window-time.Second && r.owed(n, h) && !n.holds(h) && r.holderOf(h.Producer, h.Seq, h.Seq) != nil {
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
	if !r.network.IsProducer(r.nodes[1].key) {
		r.toggleListing("")
	}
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
