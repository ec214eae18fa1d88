package check_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/lab/scenario"
)

func TestSlowServiceExcusesOnlyItsHolderAndItsTime(t *testing.T) {
	early := breaks(check.ReadyEarly)
	// Node 5 remembers holders of the confirmed block 4, and is parted from node 3 for a moment at 15 s.
	remembers := func(holders ...int) func(*world) {
		return func(w *world) {
			w.startUnaware(fault(scenario.Partition, 15*sec, ms, 3))
			w.nodes[5].Memories[0].File = holders
		}
	}
	// Only node 3's first answer names block 4, which node 5 gets at 32 s. It is ready at 26 s.
	named := func(w *world, more ...plan.Fault) {
		w.restart(stored(0, 1, 3), 26*sec, append(more, fault(scenario.Kill, 8*sec, 6*sec, 5))...)
		w.lose(4, 5)
		w.arrive(5, w.headers[4], 32*sec)
		w.nodes[producer].Publishes[3].ConfirmedAt = 15 * sec
		w.answer(answered, true, 3, 0, 1, 2)
		w.answer(answered, false, 4, 3)
	}
	late := breaks(check.Late, check.ReadyBehind)
	lateAndEarly := breaks(check.Late, check.ReadyBehind, check.ReadyEarly)
	tell(t, []story{
		{"the only holder that it knows is parted from it", remembers(3), nil},
		{"another that it knows is not", remembers(3, 4), early},
		{"no fault", func(w *world) { named(w) }, lateAndEarly},
		{"a partition in the last 10 s", func(w *world) { named(w, fault(scenario.Partition, 15*sec, 2*sec, 3)) }, late},
		{"or before that", func(w *world) { named(w, fault(scenario.Partition, 15*sec, ms, 3)) }, lateAndEarly},
	})
}

func TestABlockThatNoDiskHadAtAStartIsLiveWhenItIsPublishedAgain(t *testing.T) {
	others := []int{0, 1, 2, 3, 4, 6, 7}
	// The confirmed block 4 rots everywhere at a time, and the others save it again at 17 s. Node 5 is sent its
	// header at 19 s, and is ready without it at 20 s.
	lostAt := func(at time.Duration) func(*world) {
		return func(w *world) {
			w.startWithout(everyone, 20*sec, fault(plan.BitRot, at, 0, others...))
			for _, i := range others {
				w.holds(i, at, 1, 2, 3)
				w.nodes[i].Saved(17*sec, w.headers[4])
			}
			w.nodes[5].Headers = []record.Header{{Arrived: record.Arrived{At: 19 * sec, From: 3}, Block: record.BlockOf(w.headers[4])}}
		}
	}
	tell(t, []story{
		{"it was lost before the start", lostAt(started - ms), nil},
		{"or just after, before any message named it", lostAt(started + ms), nil},
		{"or after the node had been sent its header", func(w *world) {
			lostAt(started + 2*ms)(w)
			n := w.nodes[5]
			early := n.Headers[0]
			early.At = started + ms
			n.Headers = []record.Header{early, n.Headers[0]}
		}, breaks(check.ReadyEarly)},
		{"before, but a first answer names the new copy", func(w *world) {
			lostAt(started - ms)(w)
			w.answer(18*sec, true, 4, 4)
		}, breaks(check.ReadyEarly)},
	})
}

func TestOnlyARecentForgerMayGoUnheard(t *testing.T) {
	shownAfter := func(f plan.Fault) func(*world) {
		return func(w *world) {
			w.suffer(f)
			w.nodes[5].Headers = []record.Header{{Arrived: record.Arrived{At: 9399 * ms, From: 3}, Block: record.BlockOf(w.headers[4])}}
			w.read(5, 9400*ms, 4, record.NotYet)
		}
	}
	tell(t, []story{
		{"it forged in the last 10 s", shownAfter(fault(scenario.Corrupt, -2*sec, 2*sec, 3)), nil},
		{"or before", shownAfter(fault(scenario.Corrupt, -2*sec, sec, 3)), breaks(check.FalseAbsence)},
		{"it was only mute", shownAfter(fault(scenario.Mute, 7*sec, sec, 3)), breaks(check.FalseAbsence)},
	})
}

func TestAWakingIsAStartForNumbering(t *testing.T) {
	// The standby sleeps while block 4 is signed. Its side answers as it wakes at 13 s, and it publishes at 20 s.
	woken := func(w *world) *record.Recorder {
		newSplit(w, 20*sec, 21*sec, fault(scenario.Pause, 8500*ms, 4500*ms, standby)).confirm(20500 * ms)
		w.readyAt(standby, 19*sec)
		n := w.nodes[standby]
		w.scripted[standby], n.Memories = true, []record.Memory{{At: 13 * sec, Store: []int{0, 1, 2, 3, 4, 5, 6}}}
		for _, peer := range []int{4, 5, 6} {
			n.Exchanges = append(n.Exchanges, record.Exchange{Arrived: record.Arrived{At: 13100 * ms, From: peer}, Began: 13 * sec, Ready: true})
		}
		return n
	}
	tell(t, []story{
		{"nothing named the block", func(w *world) { woken(w) }, nil},
		{"a message did", func(w *world) {
			woken(w).Mentions = []record.Mention{{Arrived: record.Arrived{At: 15 * sec, From: 4}, Ref: w.headers[4].Ref()}}
			w.hasHeader(4, 14*sec, 4)
		}, breaks(check.SeqReused)},
	})
}

func TestItsKeysLiveBlocksAreNoCauseForAStandbyToBeUnready(t *testing.T) {
	unready := func(w *world) {
		w.plan.Standbys = map[int]int{standby: producer}
		w.waits(standby, 2, 15*sec)
	}
	tell(t, []story{
		{"each reaches it within a second", unready, breaks(check.ReadyLate)},
		{"one takes 9 s", func(w *world) { unready(w); w.delay(2, standby, 12*sec) }, nil},
	})
}

func TestANodeThatWakesNeedsTheConfirmedBlocksToo(t *testing.T) {
	early := breaks(check.ReadyEarly)
	tell(t, []story{
		{"after a pause", func(w *world) { w.returnWithout(scenario.Pause) }, early},
		{"after a suspend", func(w *world) { w.returnWithout(plan.Suspend) }, early},
	})
}
