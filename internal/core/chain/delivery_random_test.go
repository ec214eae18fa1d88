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
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/signer"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

var (
	firstDeliverySchedule = flag.Uint64("first-delivery-schedule", 1, "the first seed of TestDeliveryThroughRandomFaults")
	deliverySchedules     = flag.Uint64("delivery-schedules", 2, "how many seeds it runs")
)

// The parts that the nodes of a deliveryRun play, by index.
const (
	primaryNode = iota
	standbyNode
	sentryNode // of the standby, in half of the runs
	firstHome  // this and the next keep a named consumer each
	secondHome
	deliveryNodes = 9
)

// deliveryRun has one key on two nodes, and applications that publish with it and read its blocks.
// No node is spared any fault, but none destroys the last copy of a confirmed block.
type deliveryRun struct {
	*world
	rand *rand.Rand
	// switches draws the changes of the header version, or is nil.
	switches *rand.Rand
	key      ident.Key
	sites    [deliveryNodes]site
	publications
	absence
	subscribers []*subscriber
	// expired is the highest number that has left retention, and the others are how many of confirmed and of accepted left with it.
	expired                     uint64
	expiredBlocks, expiredCalls int
	// settling says that the faults have ended, and readers do not crash.
	settling bool
	// seen counts what the run has come across, to show that the schedules reach the hard cases.
	seen map[string]int
}

// site is what the schedule has done to one node.
type site struct {
	judges bool // its application rejects the label "bad"
	side   int  // of a partition
	full   bool // its disk has little or no room
	backup *memfs.FS
	waits  *stream.Waits
	upset  env.Time                    // when a fault last hit it or ended
	saved  map[store.Position]env.Time // when this run first saved each block
}

// TestDeliveryThroughRandomFaults mixes failovers, replacements, lost and old disks, partitions, judges and retention
// with readers that crash and move. It holds what the clients sent and got to docs/guarantees.md, and forks excuse nothing.
func TestDeliveryThroughRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := *firstDeliverySchedule; seed < *firstDeliverySchedule+*deliverySchedules; seed++ {
		if seed != openDelivery {
			runDelivery(t, seed)
		}
	}
}

// TestDeliveryThroughHeaderSwitches has the same schedules, in which the network file turns header version 3 on and off.
func TestDeliveryThroughHeaderSwitches(t *testing.T) {
	t.Parallel()
	for seed := *firstDeliverySchedule; seed < *firstDeliverySchedule+*deliverySchedules; seed++ {
		if seed != openDelivery {
			runDeliveryWith(t, seed, rand.New(rand.NewPCG(seed, 4)))
		}
	}
}

// openDelivery meets a known bug, and so runs only in its own test.
const openDelivery = 228

// The reader had a block that is now damaged on one node and lost on all others, and has since passed nine forks.
func TestDelivery_ADamagedBlockAmongManyForksIsNoGap(t *testing.T) {
	for name, switches := range map[string]*rand.Rand{"plain": nil, "switches": rand.New(rand.NewPCG(openDelivery, 4))} {
		t.Run(name, func(t *testing.T) {
			knownbug.Expect(t, "false gap: from 7 to 7, though node 0 is in reach (reader 1 at node 0)")
			runDeliveryWith(t, openDelivery, switches)
		})
	}
}

// The test once took a lost sibling for the version of its number that nodes hold: in a producer's loss, and in a reader's gap.
func TestDeliveryBesideASiblingThatIsLostEverywhere(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	runDelivery(t, 503000147)
	runDeliveryWith(t, 503000353, rand.New(rand.NewPCG(503000353, 4)))
}

// A block that was lost on a branch which the key had left kept its node from publishing, and that branch's callers waiting.
func TestDeliveryBesideALostBlockOfAnOvertakenBranch(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	runDeliveryWith(t, 503000502, rand.New(rand.NewPCG(503000502, 4)))
}

// switchHeaders now and then edits the network file, mostly to version 3. A node that does not reload it does so later, or at its next start.
func (r *deliveryRun) switchHeaders() {
	if r.switches == nil || r.switches.IntN(4) > 0 {
		return
	}
	version := []block.Version{block.V2, block.V3, block.V3}[r.switches.IntN(3)]
	reloading := slices.DeleteFunc(slices.Clone(r.nodes), func(n *node) bool { return n.Paused || r.switches.IntN(4) == 0 })
	r.note("the network file has version 3: %v", version == block.V3)
	r.setNetwork(reloading, func(to *network.Network) { to.HeaderVersion = version })
}

func runDelivery(t *testing.T, seed uint64) { runDeliveryWith(t, seed, nil) }

func runDeliveryWith(t *testing.T, seed uint64, switches *rand.Rand) {
	t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
		t.Parallel()
		r := newDeliveryRun(t, seed)
		r.switches = switches
		r.suffer(20 + r.rand.IntN(30))
		r.leaveAbsentees()
		r.outlastRetention()
		r.suffer(10 + r.rand.IntN(20))
		r.leaveAbsentees()
		r.settle(r.subscribers)
		r.notePublished()
		r.wantAllReleased()
		r.wantAbsenteesTold()
		t.Logf("seen: %v", r.seen)
	})
}

func newDeliveryRun(t *testing.T, seed uint64) *deliveryRun {
	w := idleWorld(t, deliveryNodes, 1)
	r := &deliveryRun{world: w, rand: rand.New(rand.NewPCG(seed, 3)), key: w.nodes[primaryNode].key, seen: map[string]int{}}
	r.publications = newPublications(w.nodes[primaryNode], w.nodes[standbyNode])
	r.standby.signers = []signer.Signer{signer.Of(r.active.private)}
	w.seed, w.network.Confirmations = w.nodes[deliveryNodes-1], 2+r.rand.IntN(2)
	if r.oneIn(2) {
		r.standby.sentry, r.standby.nat = w.nodes[sentryNode], true
	}
	hidden := func(a, b int) bool { return w.nodes[a].sentry != nil && b != sentryNode }
	w.parted = func(a, b int) bool { return r.sites[a].side != r.sites[b].side || hidden(a, b) || hidden(b, a) }
	judges := r.rand.Perm(deliveryNodes)[:[]int{0, 2, 4, 7, deliveryNodes}[r.rand.IntN(5)]]
	r.note("%d confirmations, judges %v, a sentry: %v", w.network.Confirmations, judges, r.standby.nat)
	for _, n := range w.nodes {
		r.sites[n.index].judges = slices.Contains(judges, n.index)
		r.boot(n)
	}
	w.ready(w.nodes...)
	r.subscribe()
	r.backUp()
	return r
}

func (r *deliveryRun) oneIn(n int) bool { return r.rand.IntN(n) == 0 }

func (r *deliveryRun) upTo(d time.Duration) time.Duration { return env.Time(r.rand.Int64N(int64(d))) }

func (r *deliveryRun) anyNode() *node { return r.nodes[r.rand.IntN(deliveryNodes)] }

// held returns the headers of all blocks on a node's disk.
func (r *deliveryRun) held(n *node) []*block.Header { return n.Store.Between(r.key, 1, store.MaxSeq) }

func (r *deliveryRun) boot(n *node) {
	n.Paused = false
	n.start()
	r.sites[n.index].waits = stream.NewWaits(r.clock.Now, n.Ready)
	saved := map[store.Position]env.Time{}
	r.sites[n.index].saved = saved
	n.Saved = func(h *block.Header) { saved[idOf(h)] = cmp.Or(saved[idOf(h)], r.clock.Now()) }
	if r.sites[n.index].judges {
		n.Validate = rejectBad
		n.forbidFalseClaims()
	}
	r.sites[n.index].upset = r.clock.Now()
}

// pass lets time go by, in which the readers read.
func (r *deliveryRun) pass(d time.Duration) {
	const readEvery = 100 * time.Millisecond
	for ; d > 0; d -= readEvery {
		r.run(min(d, readEvery))
		for _, s := range r.subscribers {
			s.read()
		}
	}
}

// suffer takes some steps, each a client's or a fault's. Faults overlap, since most last until a later step ends them.
func (r *deliveryRun) suffer(steps int) {
	for range steps {
		r.switchHeaders()
		if r.oneIn(2) {
			r.publishStep()
		} else {
			r.faultStep()
		}
		r.subscribers[r.rand.IntN(len(r.subscribers))].step()
		r.pass(r.upTo([]time.Duration{200 * time.Millisecond, 2 * time.Second, 8 * time.Second}[r.rand.IntN(3)]))
	}
}

// settle ends all faults. The key must then go on, every node must hold what was confirmed, and the given readers must get it.
func (r *deliveryRun) settle(readers []*subscriber) {
	r.healAll()
	r.settling = true
	defer func() { r.settling = false }()
	for _, s := range readers {
		s.wake()
	}
	r.wantProgress(r.active)
	r.wantProgress(r.standby)
	r.pass(inReachFor)
	r.wantNoneLeftPending()
	for _, n := range r.nodes {
		if !n.Ready() {
			r.fail("unready: node %d says %q", n.index, n.Why())
		}
		for _, h := range r.confirmed[r.expiredBlocks:] {
			if h.Seq >= n.Store.Base(r.key) && n.Store.FindHeader(r.key, h.Seq, h.Hash) == nil {
				r.fail("not spread: node %d lacks confirmed block %s", n.index, describe(h))
			}
		}
		for _, h := range r.held(n) {
			if n.Store.Passed(h) && (h.Label != "bad" || !r.sites[n.index].judges) {
				r.fail("not spread: node %d has only the header of %s, which it accepts", n.index, describe(h))
			}
		}
	}
	r.wantRejectedBodies(r.anyJudge())
	for _, s := range readers {
		s.wantAll()
	}
}

// anyJudge returns a node that has a judge, or nil. It draws nothing.
func (r *deliveryRun) anyJudge() *node {
	judges := slices.DeleteFunc(slices.Clone(r.nodes), func(n *node) bool { return !r.sites[n.index].judges })
	if len(judges) == 0 {
		return nil
	}
	return judges[len(r.accepted)%len(judges)]
}

// wantRejectedBodies checks that an application can read every confirmed block that its node has passed by the header.
func (r *deliveryRun) wantRejectedBodies(n *node) {
	for _, h := range r.confirmed[r.expiredBlocks:] {
		for waited := time.Duration(0); n != nil && n.Store.Passed(h) && !n.hasBytes(h); waited += time.Second {
			var why chain.Absence
			if n.turn(func() { why = n.Lacking(idOf(h)) }); why != chain.Fetching || waited > inReachFor {
				r.fail("unreadable: node %d says %d of %s after %v", n.index, why, describe(h), waited)
			}
			r.seen["read of a passed block"]++
			r.pass(time.Second)
		}
	}
}

// outlastRetention lets every block expire. Readers without a named consumer have to catch up first. The others
// sleep from before the faults end, and their nodes must keep what they have not had. One node may be away meanwhile.
func (r *deliveryRun) outlastRetention() {
	var awake []*subscriber
	for _, s := range r.subscribers {
		if s.asleep = s.home != nil; !s.asleep {
			awake = append(awake, s)
		}
	}
	r.settle(awake)
	r.notePublished()
	unread := map[*subscriber][]*block.Header{}
	for _, s := range r.subscribers {
		if s.home != nil && s.register() {
			unread[s] = slices.DeleteFunc(r.held(s.home), s.has)
		}
	}
	if away := r.anyNode(); r.oneIn(2) {
		r.note("node %d is killed", away.index)
		away.kill()
	}
	r.note("retention passes")
	r.expired, r.expiredBlocks, r.expiredCalls = r.active.Store.Latest(r.key).Seq, len(r.confirmed), len(r.accepted)
	r.run(retention + time.Minute)
	for s, blocks := range unread {
		r.seen["kept for a consumer"] += len(blocks)
		for _, h := range blocks {
			if s.home.Store.FindHeader(r.key, h.Seq, h.Hash) == nil {
				s.fail("released unread: %s", describe(h))
			}
		}
	}
}

// wantAllReleased checks that no consumer keeps a block once its reader has acknowledged all.
func (r *deliveryRun) wantAllReleased() {
	r.settling = true
	keeps := func(s *subscriber) bool { return s.home != nil && s.home.Store.Count(r.key) > 0 }
	for waited := time.Duration(0); slices.ContainsFunc(r.subscribers, keeps); waited += time.Minute {
		if waited > 2*retention {
			r.subscribers[slices.IndexFunc(r.subscribers, keeps)].fail("consumer stuck: it has read and acknowledged all, and blocks stay")
		}
		r.run(time.Minute)
		r.pass(time.Second)
	}
}

func (r *deliveryRun) note(format string, args ...any) {
	r.t.Helper()
	r.t.Logf("%v %s", r.clock.Now().Round(time.Millisecond), fmt.Sprintf(format, args...))
}

// fail ends the test with what each node holds.
func (r *deliveryRun) fail(format string, args ...any) {
	r.t.Helper()
	for _, n := range r.nodes {
		var held []string
		for _, h := range r.held(n) {
			held = append(held, describe(h)+map[bool]string{true: ",passed"}[n.Store.Passed(h)])
		}
		r.t.Logf("node %d, from base %d to top %d, holds %v", n.index, n.Store.Base(r.key), cmp.Or(n.Store.Latest(r.key), new(block.Header)).Seq, held)
	}
	r.t.Fatalf("%v BROKEN %s", r.clock.Now().Round(time.Millisecond), fmt.Sprintf(format, args...))
}

// describe gives a block's number, hash and predecessor, then its label and whether it is a replacement.
func describe(h *block.Header) string {
	text := fmt.Sprintf("%d:%.2x<%.2x", h.Seq, h.Hash[:], h.Prev[:])
	if h.Label != "" {
		text += "," + h.Label
	}
	if h.Replaces {
		text += ",replaces"
	}
	return text
}

// idOf returns a block's name as clients know it. Several headers may share one.
func idOf(h *block.Header) store.Position {
	return store.Position{Producer: h.Producer, Seq: h.Seq, Hash: h.Hash}
}
