package record

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/lab/link"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// Recorder fills in one Node, across its restarts. It is not safe for concurrent use, but the
// recorders of different nodes share nothing that changes.
//
// A node that is not a joiner counts as up since long before the warm-up. What happens before the
// driver knows the plan's clock can be recorded at -Warmup.
type Recorder struct {
	Node
	schedule *plan.Schedule
	started  time.Duration
	streamed Bits                 // the votes that this life has delivered
	rounds   map[Block]*round     // of this life
	cast     func(payload []byte) // nil unless the node is a validator
}

// NewRecorder returns the recorder of one node of the plan that has this schedule.
func NewRecorder(node int, schedule *plan.Schedule) *Recorder {
	return &Recorder{Node: Node{Index: node}, schedule: schedule, started: -plan.Forever}
}

// Did notes that an action was carried out. Its time is just before a start or a kill, so that
// nothing that the new process does comes earlier.
func (r *Recorder) Did(at time.Duration, a plan.Action) {
	a.At = at
	r.History = append(r.History, a)
	switch a.Do {
	case plan.Start:
		r.started, r.streamed, r.rounds = at, Bits{}, nil
	case plan.Kill, plan.CutPower, plan.Pause, plan.Resume: // a node that wakes has to be asked again
		r.Ready(at, false)
	}
}

// Bar notes whether a disk that is empty and full keeps the node from starting. Only changes are kept.
func (r *Recorder) Bar(at time.Duration, barred bool) { r.Barred = switched(r.Barred, at, barred) }

// Failed notes a failure that no fault explains. It counts as a violation.
func (r *Recorder) Failed(at time.Duration, reason string) {
	r.Failures = append(r.Failures, Failure{at, reason})
}

// Ready notes the node's readiness. Only changes are kept, so it may be called at every poll.
func (r *Recorder) Ready(at time.Duration, ready bool) {
	if was := len(r.Readiness) > 0 && r.Readiness[len(r.Readiness)-1].Ready; was != ready {
		r.Readiness = append(r.Readiness, Readiness{at, ready})
	}
}

// Offered notes a publish call, with the hash of its body. A repeat keeps the first call's time.
func (r *Recorder) Offered(at time.Duration, slot int, sent ident.Hash) {
	if r.publish(slot) == nil {
		r.Publishes = append(r.Publishes, Publish{Slot: slot, At: at, Sent: sent})
	}
}

// Postponed moves an offered slot's call to a later time. It is for a block that a fault kept from
// being published at all, since a block's ten seconds cannot begin before it exists.
func (r *Recorder) Postponed(at time.Duration, slot int) { r.publish(slot).At = at }

// Accepted notes that an offered slot is pending. A driver that cannot see this may leave it out.
func (r *Recorder) Accepted(slot int, answer Block) {
	p := r.publish(slot)
	if p.Answer != answer && p.Answer != (Block{}) {
		p.Earlier = append(p.Earlier, p.Answer)
	}
	p.Answer = answer
}

// Republished notes that a producer which had lost an offered slot's block has taken it again.
func (r *Recorder) Republished(slot int) { r.publish(slot).Again++ }

// Confirmed notes that the publish of an offered slot succeeded, and which other versions of its number it named.
func (r *Recorder) Confirmed(at time.Duration, slot int, answer Block, siblings ...ident.Hash) {
	if p := r.publish(slot); !p.Confirmed {
		r.Accepted(slot, answer)
		p.Confirmed, p.ConfirmedAt, p.Siblings, p.Error = true, at, siblings, ""
	}
}

// Refused notes that the publish of an offered slot ended in an error.
func (r *Recorder) Refused(slot int, err error) { r.publish(slot).Error = err.Error() }

func (r *Recorder) publish(slot int) *Publish {
	for i := range slices.Backward(r.Publishes) {
		if r.Publishes[i].Slot == slot {
			return &r.Publishes[i]
		}
	}
	return nil
}

// Replaced notes the operator's call that gives a lost block's number to the bytes that b names.
func (r *Recorder) Replaced(at time.Duration, b Block, size int) {
	r.Replacements = append(r.Replacements, Replacement{at, b, size})
}

// ForcedReady notes the operator's call that declares the node ready.
func (r *Recorder) ForcedReady(at time.Duration) { r.Forced = append(r.Forced, at) }

// Asked notes the answer to a request for one block, and the hash of any bytes that came.
func (r *Recorder) Asked(at time.Duration, b Block, answer Answer, got ident.Hash) {
	r.Reads = append(r.Reads, Read{at, b, answer, got})
}

// Saved notes that the node has saved a block, its own included.
func (r *Recorder) Saved(at time.Duration, h *block.Header) {
	r.Saves = append(r.Saves, Save{at, BlockOf(h), h.Prev, h.Ref()})
	r.beginRound(at, BlockOf(h))
}

// Holds notes what is on the node's disk. Call it after each restart and at the end, with a time
// from before the reading began. Where bodies are read, the hashes are those of the bytes.
func (r *Recorder) Holds(at time.Duration, blocks []Block, damaged ...Block) {
	r.Inventories = append(r.Inventories, Inventory{at, blocks, damaged})
}

// Took notes a block, a sibling or a rejected block that the application committed.
func (r *Recorder) Took(e Event) { r.Stream = append(r.Stream, e) }

// Delivered is Took for the next block, with the hash of the bytes that the application got.
func (r *Recorder) Delivered(at time.Duration, b Block, got ident.Hash) {
	r.Took(Event{At: at, Kind: Delivery, Block: b, Got: got})
}

// Conflict notes a conflict event.
func (r *Recorder) Conflict(at time.Duration, producer ident.Key, seq uint64, id string, hashes ...ident.Hash) {
	r.Stream = append(r.Stream, Event{At: at, Kind: Conflict, Block: Block{Producer: producer, Seq: seq}, ID: id, Hashes: hashes})
}

// Gap notes a gap event, which says that the blocks from first to last are gone.
func (r *Recorder) Gap(at time.Duration, producer ident.Key, first, last uint64) {
	r.Stream = append(r.Stream, Event{At: at, Kind: Gap, Block: Block{Producer: producer, Seq: first}, Last: last})
}

// StartsAt notes that a node says where a producer's stream begins. Without it that is block 1.
func (r *Recorder) StartsAt(at time.Duration, producer ident.Key, first uint64) {
	r.Stream = append(r.Stream, Event{At: at, Kind: Start, Block: Block{Producer: producer, Seq: first}})
}

// Checkpoint notes that the application chose to go on after a block that it was not given.
func (r *Recorder) Checkpoint(at time.Duration, after Block) {
	r.Stream = append(r.Stream, Event{At: at, Kind: Checkpoint, Block: after})
}

// Hand notes that the node took on its own subtree of the given depth for a block.
func (r *Recorder) Hand(at time.Duration, ref block.Ref, depth int) {
	if r.Handed == nil {
		r.Handed = map[block.Ref]int{}
		r.HandedAt = map[block.Ref]time.Duration{}
	}
	if was, known := r.Handed[ref]; !known || depth <= was {
		r.Handed[ref] = depth
		r.HandedAt[ref] = at
	}
}

// AddTraffic adds what link.Port.Take returned. Take it when measuring starts, with measured false,
// and at the end; and in between as often as is convenient.
func (r *Recorder) AddTraffic(c link.Counts, measured bool) {
	if !measured {
		c = link.Counts{Blocks: c.Blocks}
		r.Early.Add(c)
	}
	r.Traffic.Add(c)
}

// AddCounters adds the last counters of one of the node's lives.
func (r *Recorder) AddCounters(counters map[env.Counter]uint64) {
	if r.Counters == nil {
		r.Counters = map[env.Counter]uint64{}
	}
	for name, n := range counters {
		r.Counters[name] += n
	}
}

// Counters undoes the sorting of a real node's counters into the events and drops of its status.
func Counters(events, drops map[string]uint64) map[env.Counter]uint64 {
	counters := map[env.Counter]uint64{}
	for name, n := range events {
		counters[env.Counter(name)] = n
	}
	for cause, n := range drops {
		counters[env.Counter("drop_"+cause)] = n
	}
	return counters
}
