package check_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// headOnlyFrom3 has node 5 be ready at 22 s without block 4, which was not confirmed at its start.
// Only node 3's first answer, with this head, can make it owed.
func (w *world) headOnlyFrom3(head record.Head, more ...plan.Fault) {
	w.startWithout(stored(0, 1, 3), 22*sec, more...)
	w.nodes[producer].Publishes[3].ConfirmedAt = 15 * sec
	w.answer(answered, false, 4, 3)
	head.Producer, head.Base = wire.ProducerOf(w.headers[4].Producer), 1
	w.nodes[5].Exchanges[3].Heads[0] = head
}

// headFromMended is headOnlyFrom3, but node 3's block 4 rots at 13 s, and it saves the block again at a time.
// It is asked 50 ms before its answer arrives.
func (w *world) headFromMended(head record.Head, at time.Duration) {
	w.headOnlyFrom3(head, fault(plan.BitRot, 13*sec, 0, 3))
	w.holds(3, 13*sec, 1, 2, 3)
	w.nodes[3].Saved(at, w.headers[4])
}

func TestABareTopNamesNoBody(t *testing.T) {
	early := breaks(check.ReadyEarly)
	bare := record.Head{Through: 3, Top: 4, Bare: true}
	tell(t, []story{
		{"the top is bare, and its body comes after the question", func(w *world) { w.headFromMended(bare, answered-49*ms) }, nil},
		{"its body is on the disk, and still being synced", func(w *world) {
			w.headFromMended(bare, answered+sec)
			w.holds(3, 13500*ms, 1, 2, 3, 4)
		}, nil},
		{"it is called bare, but its sender has the body", func(w *world) { w.headOnlyFrom3(bare) }, early},
		{"it has a body", func(w *world) { w.headOnlyFrom3(record.Head{Through: 3, Top: 4}) }, early},
		{"the blocks below a bare top are named", func(w *world) { w.headOnlyFrom3(record.Head{Through: 4, Top: 5, Bare: true}) }, early},
		{"a confirmed block of a holder that can be dialled is still owed", func(w *world) {
			w.headOnlyFrom3(bare)
			w.nodes[producer].Publishes[3].ConfirmedAt = 10 * sec
		}, early},
	})
}

func TestAnAnswerNamesOnlyWhatItsSenderHadWhole(t *testing.T) {
	mendedAt := func(at time.Duration) func(*world) {
		return func(w *world) { w.headFromMended(record.Head{Through: 4, Top: 4}, at) }
	}
	tell(t, []story{
		{"its copy was mended before it was asked", mendedAt(answered - 50*ms), breaks(check.ReadyEarly)},
		{"or during the round trip", mendedAt(answered - ms), breaks(check.ReadyEarly)},
		{"or after", mendedAt(answered + ms), nil},
	})
}

// wakeAndSignAgain has the standby sleep while block 4 is signed. It wakes at 13 s, and signs a rival at 20 s.
func (w *world) wakeAndSignAgain(more ...plan.Fault) *record.Recorder {
	newSplit(w, 20*sec, 21*sec, append(more, fault(scenario.Pause, 8500*ms, 4500*ms, standby))...).confirm(20500 * ms)
	w.readyAt(standby, 19*sec)
	n := w.nodes[standby]
	w.scripted[standby], n.Memories = true, []record.Memory{{At: 13 * sec, Store: []int{0, 1, 2, 3, 4, 5, 6}}}
	for _, peer := range []int{4, 5, 6} {
		n.Exchanges = append(n.Exchanges, record.Exchange{Arrived: record.Arrived{At: 13100 * ms, From: peer}, Began: 13 * sec, Ready: true})
	}
	return n
}

func TestARefBindsANumberOnlyIfItsSenderCouldBeAsked(t *testing.T) {
	reused := breaks(check.SeqReused)
	// Node 3 is on the other side of the partition, and node 4 on the standby's.
	refFrom := func(sender int, more ...plan.Fault) func(*world) {
		return func(w *world) {
			w.wakeAndSignAgain(more...).Mentions = []record.Mention{{Arrived: record.Arrived{At: 14 * sec, From: sender}, Ref: w.headers[4].Ref()}}
			w.hasHeader(sender, 13500*ms, 4)
		}
	}
	// Node 4 has saved the block, and pauses 1.9 s after its ref.
	holderPauses := func(lasting time.Duration) func(*world) {
		return func(w *world) {
			refFrom(4, fault(scenario.Pause, 15900*ms, lasting, 4))(w)
			n := w.nodes[4]
			n.Saved(13500*ms, w.headers[4])
			slices.SortStableFunc(n.Saves, func(a, b record.Save) int { return cmp.Compare(a.At, b.At) })
		}
	}
	tell(t, []story{
		{"a holder pauses for a moment", holderPauses(ms), reused},
		{"or until under 2 s are left", holderPauses(2200 * ms), nil},
		{"a sender with only the header pauses for a moment", refFrom(4, fault(scenario.Pause, 15900*ms, ms, 4)), reused},
		{"the sender gets the header 2.1 s after its ref", func(w *world) {
			w.wakeAndSignAgain().Mentions = []record.Mention{{Arrived: record.Arrived{At: 14 * sec, From: 4}, Ref: w.headers[4].Ref()}}
			w.hasHeader(4, 16100*ms, 4)
		}, reused},
		{"its sender is out of reach", refFrom(3), nil},
		{"or stops within 2 s", refFrom(4, fault(scenario.Pause, 16*sec-ms, 3*sec, 4)), nil},
		{"or later", refFrom(4, fault(scenario.Pause, 16*sec+ms, 3*sec, 4)), reused},
		{"a head binds, though it is bare and its sender stops", func(w *world) {
			n := w.wakeAndSignAgain(fault(scenario.Pause, 13200*ms, 3*sec, 4))
			n.Exchanges[0].Heads = []record.Head{{Producer: wire.ProducerOf(w.headers[4].Producer), Base: 1, Through: 3, Top: 4, Bare: true}}
		}, reused},
	})
}

// awaitHuge has node 5, which could not know of block 4, get it at 26 s. Its links could not carry it sooner.
func (w *world) awaitHuge() {
	w.startUnaware()
	w.plan.Slots[3].Size = 200 << 20
	w.lose(4, 5)
	w.arrive(5, w.headers[4], 26*sec)
}

func TestFullLinksExcuseOnlyNotYetForAnUnknownBlock(t *testing.T) {
	answers := func(answer record.Answer) func(*world) {
		return func(w *world) {
			w.awaitHuge()
			w.read(5, 25*sec, 4, answer)
		}
	}
	denial := breaks(check.FalseAbsence, check.ReadyBehind)
	tell(t, []story{
		{"not yet", answers(record.NotYet), breaks(check.ReadyBehind)},
		{"absent", answers(record.Absent), denial},
		{"expired", answers(record.Expired), denial},
		{"not yet, after its header came", func(w *world) {
			answers(record.NotYet)(w)
			w.nodes[5].Headers = []record.Header{{Arrived: record.Arrived{At: 24 * sec, From: 3}, Block: record.BlockOf(w.headers[4])}}
		}, denial},
	})
}

func TestANodeThatHoldsAllDoubtsNoBlockAfterAFork(t *testing.T) {
	falseAlarm := breaks(check.FalseConflict)
	suspect := func(last uint64, byPositions bool) func(*world) {
		return func(w *world) {
			w.suspectAfterFork(last)
			w.nodes[5].ByPositions = byPositions
		}
	}
	tell(t, []story{
		{"not behind a position", suspect(6, true), falseAlarm},
		{"nor behind a cursor", suspect(6, false), falseAlarm},
		{"nor the position's own", suspect(5, true), falseAlarm},
		{"nor with no fork", func(w *world) {
			w.nodes[5].ByPositions = true
			w.nodes[5].Conflict(38*sec, w.headers[2].Producer, 2, "2", w.headers[2].Hash)
		}, falseAlarm},
	})
}

func TestAForgottenHashIsNoConflictWithoutAFork(t *testing.T) {
	w := newWorld(t)
	for seq := uint64(5); seq <= 30; seq++ {
		slot, at := len(w.plan.Slots), 37*sec+time.Duration(seq)*ms
		w.plan.Slots = append(w.plan.Slots, plan.Slot{At: at, Producer: producer, Size: size, Seed: 100 + seq})
		w.headers = append(w.headers, w.offer(slot, seq))
		for i := range w.nodes {
			w.arrive(i, w.headers[seq], at)
		}
		w.nodes[producer].Confirmed(at+350*ms, slot, record.BlockOf(w.headers[seq]))
	}
	w.nodes[5].Conflict(38*sec, w.headers[5].Producer, 5, "5", w.headers[5].Hash)
	w.expect(check.FalseConflict)
}
