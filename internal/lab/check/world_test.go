package check_test

import (
	"crypto/sha256"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/link"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	sec  = time.Second
	ms   = time.Millisecond
	size = 100_000

	producer, voter, bootstrap = 0, 1, 2
	asker                      = 7 // gets all repair
)

// world is a run in which nothing went wrong, for a test to spoil. It has eight nodes, and node i's
// ID begins with the three bits of i. Blocks 1 to 4 are published at 0, 3, 6 and 9 s, reach node i
// after i × 100 ms and are confirmed after 350 ms. The run ends at 40 s.
type world struct {
	t        *testing.T
	plan     *plan.Plan
	schedule *plan.Schedule
	nodes    []*record.Recorder
	headers  []*block.Header // by sequence number
	record   record.Record
	scripted map[int]bool // the nodes whose answers the test gives
}

func newWorld(t *testing.T) *world {
	p := &plan.Plan{
		Seed: 1, Beta: 3, Duration: 12 * sec, End: 40 * sec,
		Classes: []scenario.Link{{Name: "fibre", UpMbit: 80, DownMbit: 100, AccessMs: 5, MTU: 1500}},
		Regions: []scenario.Region{{Name: "here", RTTMs: []float64{20}}},
		Votes:   plan.Votes{Size: 64, Phases: []plan.Phase{{Rate: 250}}},
	}
	for i := range uint64(8) {
		p.AddNode(link.Place{}, ident.Subtree{Bits: i << 61, Depth: 3})
	}
	p.Nodes[producer].Producer, p.Nodes[voter].Voter, p.Nodes[bootstrap].Bootstrap = true, true, true
	for i := range 4 {
		p.Slots = append(p.Slots, plan.Slot{At: time.Duration(i) * 3 * sec, Producer: producer, Size: size, Seed: uint64(i)})
	}
	w := &world{t: t, plan: p, schedule: p.Schedule(), headers: []*block.Header{{}}, record: record.Record{Mode: record.Simulated}, scripted: map[int]bool{}}
	for i := range p.Nodes {
		w.nodes = append(w.nodes, record.NewRecorder(i, w.schedule))
		w.nodes[i].Ready(-sec, true)
	}
	for slot := range p.Slots {
		h := w.offer(slot, uint64(slot+1))
		w.headers = append(w.headers, h)
		for i := range w.nodes {
			w.arrive(i, h, p.Slots[slot].At+time.Duration(i)*100*ms)
		}
		w.nodes[producer].Confirmed(p.Slots[slot].At+350*ms, slot, record.BlockOf(h))
		w.send(producer, slot+1, wire.Live, 4)
		w.nodes[4].Hand(p.Slots[slot].At, h.Ref(), 1)
		w.send(4, slot+1, wire.Live, 4)
	}
	for v := range w.schedule.Of(voter) {
		w.nodes[voter].Cast(v.At, v, true)
		for i := range w.nodes {
			w.deliver(i, v.At+50*ms, &p.Nodes[voter].Key, w.schedule.Payload(v.ID))
		}
	}
	return w
}

// offer publishes a slot's bytes as the successor of block seq-1.
func (w *world) offer(slot int, seq uint64) *block.Header {
	s := w.plan.Slots[slot]
	h := &block.Header{Producer: w.plan.Nodes[producer].Key, Seq: seq, Prev: w.headers[seq-1].Hash, Hash: sha256.Sum256(s.Body())}
	w.nodes[producer].Offered(s.At, slot, h.Hash)
	return h
}

func (w *world) arrive(node int, h *block.Header, at time.Duration) {
	w.nodes[node].Saved(at, h)
	w.nodes[node].Delivered(at+10*ms, record.BlockOf(h), h.Hash)
}

// branchOut has a node save another version of a number that it has delivered, name it and deliver it.
func (w *world) branchOut(node int, h *block.Header, at time.Duration) {
	w.nodes[node].Saved(at, h)
	w.nodes[node].Conflict(at, h.Producer, h.Seq, "id", w.headers[h.Seq].Hash, h.Hash)
	w.nodes[node].Took(record.Event{At: at, Kind: record.Sibling, Block: record.BlockOf(h), Got: h.Hash})
}

// omit takes the events of one kind out of an application's log.
func (w *world) omit(node int, kind record.EventKind) {
	w.nodes[node].Stream = slices.DeleteFunc(w.nodes[node].Stream, func(e record.Event) bool { return e.Kind == kind })
}

// send adds upload, in block sizes on the wire, of which nine tenths are payload.
func (w *world) send(node, seq int, class wire.Class, blocks float64) {
	var c link.Counts
	c.Sent.Wire[class], c.Sent.Payload[class] = int64(blocks*size), int64(blocks*size*0.9)
	*c.Block(w.headers[seq].Ref()) = c.Sent
	if class != wire.Live {
		c.Serve(w.headers[seq].Ref(), asker, c.Sent.Wire[class])
	}
	w.nodes[node].AddTraffic(c, true)
}

// lose takes blocks from a sequence number on out of what some nodes saved and delivered.
func (w *world) lose(from uint64, nodes ...int) {
	for _, i := range nodes {
		n := w.nodes[i]
		n.Saves = slices.DeleteFunc(n.Saves, func(s record.Save) bool { return s.Seq >= from })
		n.Stream = slices.DeleteFunc(n.Stream, func(e record.Event) bool { return e.Seq >= from })
	}
}

// waits makes a node unready from a block's slot until a time.
func (w *world) waits(node int, seq uint64, until time.Duration) {
	n, from := w.nodes[node], w.plan.Slots[seq-1].At
	n.Readiness = slices.DeleteFunc(n.Readiness, func(r record.Readiness) bool { return r.At >= from })
	if n.Ready(from, false); until < w.plan.End {
		n.Ready(until, true)
	}
}

// delay makes the blocks from a sequence number on reach a node at one time. If that is late, it knows that it is behind.
func (w *world) delay(from uint64, node int, at time.Duration) {
	if at > w.plan.Slots[from-1].At+12*sec {
		w.waits(node, from, at)
	}
	w.lose(from, node)
	for _, h := range w.headers[from:] {
		w.arrive(node, h, at)
	}
}

// loseVotes has a node go without some votes, and count them.
func (w *world) loseVotes(node, first, end int) {
	w.nodes[node].AddCounters(map[env.Counter]uint64{"drop_vote_never_came": uint64(end - first)})
	told := record.Missed{From: w.schedule.Vote(first).At, To: w.schedule.Vote(end - 1).At, Count: end - first}
	w.nodes[node].Votes.Missed = append(w.nodes[node].Votes.Missed, told)
	for id := first; id < end; id++ {
		w.nodes[node].Votes.Got[id/8] &^= 1 << (id % 8)
	}
}

func (w *world) holds(node int, at time.Duration, seqs ...int) {
	var blocks []record.Block
	for _, seq := range seqs {
		blocks = append(blocks, record.BlockOf(w.headers[seq]))
	}
	w.nodes[node].Holds(at, blocks)
}

// suffer adds faults to the plan and to the nodes' histories. A node is ready 9 s after a start, or
// a pause, unless a test says otherwise.
func (w *world) suffer(faults ...plan.Fault) {
	w.plan.Faults = faults
	for _, a := range w.plan.Actions() {
		if w.nodes[a.Node].Did(a.At, a); (a.Do == plan.Start || a.Do == plan.Resume) && a.At+9*sec < w.plan.End {
			w.nodes[a.Node].Ready(a.At+9*sec, true)
		}
	}
}

func fault(kind scenario.Kind, at, lasting time.Duration, nodes ...int) plan.Fault {
	return plan.Fault{Kind: kind, At: at, For: lasting, Nodes: nodes}
}

func wipe(disk scenario.Disk, at, lasting time.Duration, nodes ...int) plan.Fault {
	return plan.Fault{Kind: scenario.Kill, At: at, For: lasting, Nodes: nodes, Disk: disk}
}

// expect runs the checker, and fails unless exactly these rules are broken.
func (w *world) expect(rules ...check.Rule) *check.Result {
	w.t.Helper()
	w.record.Nodes = nil
	for _, n := range w.nodes {
		if !w.scripted[n.Index] {
			w.answerAll(n)
		}
		w.record.Nodes = append(w.record.Nodes, &n.Node)
	}
	r, err := check.Run(w.plan, &w.record)
	if err != nil {
		w.t.Fatal(err)
	}
	if slices.Sort(rules); !slices.Equal(slices.Sorted(maps.Keys(r.Broken)), rules) {
		w.t.Errorf("want %v broken, got %+v", rules, r.Violations)
	}
	return r
}

// answerAll has a node remember the first nodes unless its disk is empty, and every other node answer it as it starts
// or wakes. They name nothing. It keeps the quorums out of the stories that are about something else.
func (w *world) answerAll(n *record.Recorder) {
	known := w.plan.Select(func(other *plan.Node) bool { return !other.Joiner && !other.NAT && other != &w.plan.Nodes[n.Index] })
	n.Memories, n.Exchanges = []record.Memory{{At: -plan.Forever, Store: known}}, nil
	for _, a := range n.History {
		if a.Do != plan.Start && a.Do != plan.Resume {
			continue
		}
		for _, barred := range n.Barred {
			if barred.From == a.At {
				a.At = barred.To
			}
		}
		if a.Disk == scenario.Empty {
			n.Memories = append(n.Memories, record.Memory{At: a.At})
		}
		for other := range w.nodes {
			if other != n.Index {
				n.Exchanges = append(n.Exchanges, record.Exchange{Arrived: record.Arrived{At: a.At, From: other}, Began: a.At, Ready: true})
			}
		}
	}
}

// story is one way to spoil a world, and the rules that it breaks.
type story struct {
	name   string
	spoil  func(w *world)
	breaks []check.Rule
}

func tell(t *testing.T, stories []story) {
	for _, s := range stories {
		t.Run(s.name, func(t *testing.T) {
			w := newWorld(t)
			s.spoil(w)
			w.expect(s.breaks...)
		})
	}
}

func breaks(rules ...check.Rule) []check.Rule { return rules }

// refill gives a node whose disk was emptied the first two blocks at once, and the others at a later time.
func (w *world) refill(node int, at time.Duration) {
	w.delay(3, node, at)
	for _, h := range w.headers[1:3] {
		w.nodes[node].Saved(8*sec, h)
	}
}

// lateAfterWipe starts node 5 on an empty disk at 5 s, and gives it the last two blocks only at 30 s.
func (w *world) lateAfterWipe(nat bool, more ...plan.Fault) {
	w.plan.Nodes[5].NAT = nat
	w.suffer(append(more, wipe(scenario.Empty, 4*sec, sec, 5))...)
	w.refill(5, 30*sec)
}

// readyAmidRot has node 5 start at 12 s and be ready before it has block 4. At 10 s bit rot leaves
// every other node with the listed blocks.
func (w *world) readyAmidRot(whole ...int) {
	others := []int{0, 1, 2, 3, 4, 6, 7}
	w.suffer(fault(scenario.Kill, 8*sec, 4*sec, 5), fault(plan.BitRot, 10*sec, 0, others...))
	w.delay(4, 5, 21*sec)
	w.readyAt(5, 13*sec)
	for _, i := range others {
		w.holds(i, 10*sec, whole...)
	}
}

// readyAt moves the time at which a node last got ready.
func (w *world) readyAt(node int, at time.Duration) {
	w.nodes[node].Readiness[len(w.nodes[node].Readiness)-1].At = at
}

func (w *world) read(node int, at time.Duration, seq uint64, answer record.Answer) {
	w.nodes[node].Asked(at, record.Block{Producer: w.headers[1].Producer, Seq: seq}, answer, w.headers[min(seq, 4)].Hash)
}

func (w *world) hideAllBut(public ...int) {
	for i := range w.plan.Nodes {
		w.plan.Nodes[i].NAT = !slices.Contains(public, i)
	}
}

// refuseAfterPause pauses some nodes, and has the voter refuse its first eight votes.
func (w *world) refuseAfterPause(at, lasting time.Duration, nodes ...int) {
	w.suffer(fault(scenario.Pause, at, lasting, nodes...))
	w.nodes[voter].Votes.Accepted[0] = 0
}

// joinApart has node 7 join while it can reach only the bootstrap node and the listed ones. The bootstrap
// node dies, and the partition ends at -6 s.
func (w *world) joinApart(beside ...int) {
	w.plan.Nodes[7].Joiner = true
	w.suffer(fault(scenario.Partition, -20*sec, 14*sec, append(beside, bootstrap, 7)...),
		fault(scenario.Join, -15*sec, 0, 7), fault(scenario.Kill, -10*sec, 0, bootstrap))
	w.nodes[7].Readiness = []record.Readiness{{At: -12 * sec, Ready: true}}
}

// deliver gives a node's application a vote, whose ID is the hash of its bytes.
func (w *world) deliver(node int, at time.Duration, voter *ident.Key, data []byte) {
	w.nodes[node].GotVote(at, voter, data, new(ident.Hash(sha256.Sum256(data))))
}
