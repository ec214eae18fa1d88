package chain_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

var (
	firstTheftSchedule = flag.Uint64("first-theft-schedule", 1, "the first seed of TestSealsThroughRandomFaults")
	theftSchedules     = flag.Uint64("theft-schedules", 3, "how many seeds it runs")
)

// The parts that the nodes of a theftRun play, by index.
const (
	ownerNode      = iota // of the key that is removed
	steadyNode            // produces throughout
	firstTrusted          // this and the next four, in half of the runs
	hidingNode     = firstTrusted + 5
	hiddenNode     = hidingNode + 1 // behind that sentry, in half of the runs
	joinerNode     = hiddenNode + 2
	accompliceNode = joinerNode + 1 // lists the key for good, and serves whatever the thief signs
	theftNodes     = accompliceNode + 1
)

// theftRun removes a key that a thief may have, among judges, checkpoints, lost disks and trusted nodes.
type theftRun struct {
	*world
	rand  *rand.Rand
	key   ident.Key
	hosts [theftNodes]theftHost
	// signed has every header of either key, and confirmed those whose publish has succeeded.
	signed, confirmed []*block.Header
	bodies            map[ident.Hash][]byte
	// owned has the headers that the key's owner has signed, and forged the thief's.
	owned, forged []*block.Header
	// end is the block at which the operator retires the key, if any.
	end *block.Header
	// returned says that the key has been listed again.
	returned bool
	// expired is how many of signed have left retention.
	expired int
	readers []*theftReader
	lastGap env.Time // when one of them last accepted a gap
	// served counts the bytes of each block that honest nodes have sent, and starts the runs of all nodes.
	served map[block.Ref]int
	starts int
}

// theftHost is what the schedule has done to one node.
type theftHost struct {
	lists  *network.Network // its own
	judges bool             // its application rejects the label "bad"
	apart  bool
	gone   bool // shut down for good
	backup *memfs.FS
	waits  *stream.Waits
	// sealed says that a list has sealed the key on this disk, at sealedAt.
	sealed   bool
	sealedAt env.Time
	// asked counts the times that it has asked for the key's headers.
	asked int
}

// TestSealsThroughRandomFaults removes a key in each way that the manual has. No node may save what a seal rules out,
// every confirmed ancestor of the end must reach each reader, and the other key must go on. No block may be sent again and again,
// and none be refused in silence. That world has neither pushes between nodes nor votes.
func TestSealsThroughRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := *firstTheftSchedule; seed < *firstTheftSchedule+*theftSchedules; seed++ {
		runTheft(t, seed)
	}
}

// No node has the seal's end, and readers keep searching for a number of which two nodes offer a thief's block.
func TestSeal_AGuideIsNotAskedTheSameWithEachOffer(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	runTheft(t, 29)
}

// A sentry starts at a checkpoint that names a thief's block, and then hears of the seal. Its validator starts after the retention.
func TestSeal_ASentryKeepsTheHeaderOfItsCheckpoint(t *testing.T) {
	t.Parallel()
	runTheft(t, 781666)
}

// The key's own node starts at a checkpoint, and keeps that header before it hears of a seal with no end.
func TestSeal_ACheckpointStandsForNoEnd(t *testing.T) {
	t.Parallel()
	runTheft(t, 781577)
}

func runTheft(t *testing.T, seed uint64) {
	t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
		t.Parallel()
		r := newTheftRun(t, seed)
		r.suffer(6+r.rand.IntN(14), r.publishOwn)
		r.publishLast()
		stolen := r.rand.IntN(3) > 0
		if stolen {
			r.suffer(1+r.rand.IntN(6), r.steal)
		}
		if !r.remove(stolen) {
			stolen = false // an open key takes what any peer offers
		}
		meanwhile := r.publishSteady
		if stolen {
			meanwhile = r.steal
		}
		r.suffer(r.rand.IntN(12), meanwhile)
		r.settle()
		r.join()
		if r.oneIn(3) {
			r.outlastRetention()
			r.join()
		}
		if stolen && r.oneIn(2) {
			r.withdrawSeal()
			r.suffer(4, r.steal)
			r.settle()
		} else if r.sealsKey(r.hosts[firstTrusted].lists) && r.network.Trusted != nil && len(r.forged) == 0 && !r.hosts[ownerNode].gone {
			r.returnKey()
			r.suffer(4, r.publishSteady)
			r.settle()
		}
	})
}

func newTheftRun(t *testing.T, seed uint64) *theftRun {
	w := idleWorld(t, theftNodes, 2)
	r := &theftRun{world: w, rand: rand.New(rand.NewPCG(seed, 5)), key: w.nodes[ownerNode].key, bodies: map[ident.Hash][]byte{}, served: map[block.Ref]int{}}
	w.seed, w.network.HeaderVersion = w.nodes[hidingNode], []block.Version{block.V2, block.V3}[r.rand.IntN(2)]
	accomplices := *w.network
	if r.oneIn(2) {
		w.network.Trusted = trustedOf(r.trusted())
	}
	if hidden := w.nodes[hiddenNode]; r.oneIn(2) {
		hidden.sentry, hidden.nat = w.nodes[hidingNode], true
	}
	hides := func(a, b int) bool { return w.nodes[a].sentry != nil && b != hidingNode }
	w.parted = func(a, b int) bool { return r.hosts[a].apart != r.hosts[b].apart || hides(a, b) || hides(b, a) }
	judges := r.rand.Perm(accompliceNode)[:[]int{0, 4, 8, accompliceNode}[r.rand.IntN(4)]]
	r.note("judges %v, trusted nodes: %v, a sentry: %v, header version 3: %v", judges, w.network.Trusted != nil, w.nodes[hiddenNode].nat, w.network.HeaderVersion == block.V3)
	for i := range r.hosts {
		r.hosts[i].lists, r.hosts[i].judges = w.network, slices.Contains(judges, i)
	}
	r.hosts[accompliceNode].lists = &accomplices
	for _, n := range w.nodes {
		r.boot(n)
	}
	w.ready(w.nodes...)
	r.backUp()
	for range 3 {
		r.readers = append(r.readers, r.newReader(r.anyNode()))
	}
	return r
}

func (r *theftRun) oneIn(n int) bool { return r.rand.IntN(n) == 0 }

func (r *theftRun) trusted() []*node { return r.nodes[firstTrusted:hidingNode] }

// honest returns the nodes that take part, and are no accomplices.
func (r *theftRun) honest() []*node {
	return slices.DeleteFunc(slices.Clone(r.nodes[:accompliceNode]), func(n *node) bool { return r.hosts[n.index].gone })
}

func (r *theftRun) anyNode() *node {
	nodes := r.honest()
	return nodes[r.rand.IntN(len(nodes))]
}

func (r *theftRun) boot(n *node) {
	at, common := &r.hosts[n.index], r.network
	r.network, n.Paused = at.lists, false
	n.start()
	r.starts++
	r.network, at.waits = common, stream.NewWaits(r.clock.Now, n.Ready)
	if at.judges {
		n.Validate = rejectBad
	}
	r.watch(n)
}

// tell gives a node new lists, which it has from its next start if it is down.
func (r *theftRun) tell(n *node, lists *network.Network) {
	if r.hosts[n.index].lists = lists; n.env != nil {
		n.pause(false)
		n.turn(func() { n.SetNetwork(lists) })
		r.noteSeal(n)
	}
}

// pass lets time go by, in which the readers read.
func (r *theftRun) pass(d time.Duration) {
	const lookEvery = 100 * time.Millisecond
	for ; d > 0; d -= lookEvery {
		r.run(min(d, lookEvery))
		for _, n := range r.honest() {
			r.noteSeal(n)
		}
		for _, reader := range r.readers {
			reader.read()
		}
	}
}

// suffer takes some steps, of which half are faults. Most faults last until a later step ends them.
func (r *theftRun) suffer(steps int, work func()) {
	for range steps {
		switch r.rand.IntN(8) {
		case 0, 1, 2, 3:
			r.faultStep()
		case 4:
			r.publishSteady()
		default:
			work()
		}
		if r.oneIn(4) {
			r.readers[r.rand.IntN(len(r.readers))].move(r.anyNode())
		}
		r.pass(time.Duration(r.rand.Int64N(int64([]time.Duration{300 * time.Millisecond, 2 * time.Second, 8 * time.Second}[r.rand.IntN(3)]))))
	}
}

// send publishes through a node, and waits a moment for the answer. It returns the header, if one was signed by then.
func (r *theftRun) send(n *node, request chain.Request) *block.Header {
	if n.env == nil || n.Paused {
		return nil
	}
	var h *block.Header
	r.bodies[crypto.Sum(request.Body)] = request.Body
	n.turn(func() {
		n.Publish(request, func(p chain.Progress) {
			if p.Err != nil {
				return
			}
			if h == nil {
				r.note("node %d signs %s", n.index, describe(p.Header))
				if h, r.signed = p.Header, append(r.signed, p.Header); n.index == ownerNode {
					r.owned = append(r.owned, h)
				}
			}
			if p.Confirmed {
				r.noteConfirmed(p.Header)
			}
		})
	})
	r.pass(300 * time.Millisecond)
	return h
}

func (r *theftRun) publishSteady() { r.send(r.nodes[steadyNode], chain.Request{Body: r.body(100)}) }

// publishOwn publishes a few blocks of the key. It may correct the label of one that judges reject.
func (r *theftRun) publishOwn() {
	owner := r.nodes[ownerNode]
	for range 1 + r.rand.IntN(5) {
		request := chain.Request{Body: r.body(100)}
		if r.oneIn(5) {
			request.Label = "bad"
		}
		r.send(owner, request)
	}
	bad := slices.DeleteFunc(slices.Clone(r.owned), func(h *block.Header) bool { return h.Label != "bad" })
	if len(bad) > 0 && r.oneIn(2) {
		h := bad[r.rand.IntN(len(bad))]
		r.send(owner, chain.Request{Seq: h.Seq, Body: r.bodies[h.Hash], Replace: true})
	}
}

// publishLast has the key go on once more. Its last block may be one that judges reject, or one that never leaves its node.
func (r *theftRun) publishLast() {
	owner := r.nodes[ownerNode]
	r.healAll()
	r.wantProgress(owner)
	switch r.rand.IntN(5) {
	case 0:
		r.send(owner, chain.Request{Label: "bad", Body: r.body(100)})
	case 1:
		r.hosts[ownerNode].apart = true
		r.send(owner, chain.Request{Body: r.body(100)})
		r.shutDown(owner)
	}
	if r.oneIn(2) {
		r.shutDown(owner)
	}
}

func (r *theftRun) shutDown(n *node) {
	r.note("node %d is shut down for good", n.index)
	r.hosts[n.index].gone = true
	n.kill()
}

// steal signs a few blocks above the owner's last, above an earlier one, or above the thief's own, and pushes them to some nodes.
func (r *theftRun) steal() {
	parents := [][]*block.Header{r.owned[len(r.owned)-1:], r.owned, r.forged[max(0, len(r.forged)-1):]}[r.rand.IntN(3)]
	if len(parents) == 0 {
		parents = r.owned
	}
	parent := parents[r.rand.IntN(len(parents))]
	for range 1 + r.rand.IntN(3) {
		body := r.body(100)
		h := r.sign(ownerNode, parent.Seq+1, parent.Hash, body)
		h.Parent = parent.Lineage()
		h.Sig = crypto.Sign(keyOf(ownerNode), h.Signed(r.network.Name))
		r.note("the thief signs %s", describe(h))
		r.bodies[h.Hash], r.signed, r.forged, parent = body, append(r.signed, h), append(r.forged, h), h
		for _, n := range []*node{r.nodes[accompliceNode], r.anyNode(), r.anyNode()} {
			if n.env != nil && !n.Paused && n.sentry == nil {
				r.pushForged(n, h)
			}
		}
		r.pass(200 * time.Millisecond)
	}
}

// remove takes the key out of the producers, and reports whether that seals it. A stolen key is always sealed.
func (r *theftRun) remove(stolen bool) (sealed bool) {
	next := r.network.With(network.Members{Producers: []ident.Key{r.nodes[steadyNode].key}})
	sealed = stolen || r.oneIn(2)
	if !sealed && r.oneIn(2) {
		r.note("the key becomes a former one")
		r.announce(next, false)
		return false
	}
	if r.end = r.lastOwned(); sealed && r.oneIn(3) { // the operator is sure only of an earlier block
		r.end = r.owned[r.rand.IntN(len(r.owned))]
	}
	byTrusted := sealed && next.Trusted != nil && r.oneIn(2)
	next.Former = nil
	if sealed && r.oneIn(3) {
		bare := *next
		bare.Retired = []network.Retired{{Key: r.key, Sealed: true}}
		r.note("the key is sealed with no end")
		end := r.end
		r.end = nil
		r.announce(&bare, byTrusted)
		r.suffer(r.rand.IntN(6), r.publishSteady)
		r.end = end
	}
	entry := network.EndAt(r.end)
	entry.Sealed = sealed
	next.Retired = []network.Retired{entry}
	r.note("the key is retired at %s, sealed: %v", describe(r.end), sealed)
	r.announce(next, byTrusted)
	return sealed
}

// lastOwned returns the highest block that the owner has signed.
func (r *theftRun) lastOwned() *block.Header {
	last := r.owned[0]
	for _, h := range r.owned {
		if h.Seq >= last.Seq {
			last = h
		}
	}
	return last
}

// announce gives lists to every honest node, or only to the trusted ones, at slightly different times.
func (r *theftRun) announce(lists *network.Network, byTrusted bool) {
	nodes := r.honest()
	if byTrusted {
		r.note("only the trusted nodes are told")
		nodes = r.trusted()
	}
	for _, i := range r.rand.Perm(len(nodes)) {
		r.tell(nodes[i], lists)
		r.pass(time.Duration(r.rand.Int64N(int64(time.Second))))
	}
}

// withdrawSeal takes the entries out of every list that has them, and leaves the key a former one.
func (r *theftRun) withdrawSeal() {
	r.note("the seal is withdrawn")
	for _, n := range r.honest() {
		lists := *r.hosts[n.index].lists
		lists.Producers, lists.Former, lists.Retired = []ident.Key{r.nodes[steadyNode].key}, []ident.Key{r.key}, nil
		r.tell(n, &lists)
	}
	r.backUp()
}

// returnKey lists the sealed key again, has it go on, and leaves it a former one. One node misses all that.
func (r *theftRun) returnKey() {
	away := r.nodes[firstTrusted+r.rand.IntN(accompliceNode-firstTrusted)]
	r.note("node %d is killed, and the key returns", away.index)
	away.kill()
	r.end, r.returned = nil, true
	for i := range r.hosts {
		r.hosts[i].sealed = false
	}
	r.announce(r.network, false)
	r.pass(inReachFor)
	r.wantProgress(r.nodes[ownerNode])
	r.note("the key becomes a former one")
	r.announce(r.network.With(network.Members{Producers: []ident.Key{r.nodes[steadyNode].key}}), false)
}

// outlastRetention lets every block expire, perhaps while one node is away.
func (r *theftRun) outlastRetention() {
	if away := r.anyNode(); r.oneIn(2) {
		r.note("node %d is killed", away.index)
		away.kill()
	}
	r.note("retention passes")
	r.expired = len(r.signed)
	r.run(retention + time.Minute)
	r.settle()
}

// faultStep begins or ends one fault.
func (r *theftRun) faultStep() {
	n := r.anyNode()
	switch r.rand.IntN(12) {
	case 0:
		r.note("node %d restarts", n.index)
		r.boot(n)
	case 1:
		r.note("node %d loses power", n.index)
		n.disk = n.disk.AfterPowerLoss(r.rand)
		r.boot(n)
	case 2:
		r.note("node %d is killed", n.index)
		n.kill()
	case 3:
		r.note("node %d pauses", n.index)
		n.pause(true)
	case 4, 5, 6:
		r.replaceDisk(n)
	case 7:
		r.note("node %d has no room", n.index)
		n.disk.SetCapacity(n.disk.Used() + 1)
	case 8:
		few := []int{n.index, r.anyNode().index, r.anyNode().index}[:1+r.rand.IntN(3)]
		r.note("nodes %v are cut off", few)
		for i := range r.hosts {
			r.hosts[i].apart = slices.Contains(few, i)
		}
		r.redial()
	case 9:
		r.backUp()
	default:
		r.healAll()
	}
}

func (r *theftRun) backUp() {
	for _, n := range r.nodes {
		r.hosts[n.index].backup = n.disk.Clone()
	}
}

// replaceDisk starts a node on an empty disk, on its backup, or at another's checkpoint. It spares the last copies of a confirmed block.
func (r *theftRun) replaceDisk(n *node) {
	for _, h := range r.confirmed {
		if n.hasBytes(h) && !slices.ContainsFunc(r.honest(), func(other *node) bool { return other != n && other.Store.HasBody(h) }) {
			return
		}
	}
	at := &r.hosts[n.index]
	n.kill()
	switch from := r.anyNode(); {
	case r.oneIn(3) && from.env != nil && from.Ready():
		r.note("node %d starts at the checkpoint of node %d", n.index, from.index)
		n.disk, n.checkpoint = memfs.New(), stream.End(from.Store).Positions()
	case r.oneIn(3):
		r.note("node %d starts on an old disk", n.index)
		n.disk = at.backup.Clone()
	default:
		r.note("node %d starts on an empty disk", n.index)
		n.disk = memfs.New()
	}
	at.sealed = false
	r.boot(n)
	n.checkpoint = nil
}

func (r *theftRun) healAll() {
	r.note("all faults end")
	for _, n := range r.honest() {
		r.hosts[n.index].apart = false
		n.disk.SetCapacity(-1)
		if n.env == nil {
			r.boot(n)
		}
		n.pause(false)
	}
	r.redial()
}

func (r *theftRun) note(format string, args ...any) {
	r.t.Helper()
	r.t.Logf("%v %s", r.clock.Now().Round(time.Millisecond), fmt.Sprintf(format, args...))
}
