package check_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/proto/block"
)

// unpublish makes the last slot one that was offered and got no answer.
func (w *world) unpublish() {
	w.lose(4, 0, 1, 2, 3, 4, 5, 6, 7)
	p := &w.nodes[producer].Publishes[3]
	p.Confirmed, p.Answer = false, record.Block{}
}

// skipAfterRestart has the producer start at a time, and skip its slot at 9 s.
func (w *world) skipAfterRestart(start time.Duration) {
	w.unpublish()
	w.nodes[producer].Publishes = w.nodes[producer].Publishes[:3]
	w.suffer(fault(scenario.Kill, start-sec, sec, producer))
	w.readyAt(producer, start)
}

// fork publishes a second block 4 at 35 s, which every node saves and delivers.
func (w *world) fork() *block.Header {
	w.plan.Slots = append(w.plan.Slots, plan.Slot{At: 35 * sec, Producer: producer, Size: size, Seed: 99})
	h := w.offer(4, 4)
	for i := range w.nodes {
		w.branchOut(i, h, 35*sec)
	}
	w.nodes[producer].Confirmed(36*sec, 4, record.BlockOf(h), w.headers[4].Hash)
	return h
}

// suspectAfterFork publishes up to a last block after a fork at 4. Then a stream names 5 as a possible conflict.
func (w *world) suspectAfterFork(last uint64) {
	w.amnesia(w.holdersAway(30*sec, 4*sec, 4, 5, 6, 7))
	w.fork()
	for seq := uint64(5); seq <= last; seq++ {
		slot, at := len(w.plan.Slots), 37*sec+time.Duration(seq)*ms
		w.plan.Slots = append(w.plan.Slots, plan.Slot{At: at, Producer: producer, Size: size, Seed: 100 + seq})
		w.headers = append(w.headers, w.offer(slot, seq))
		for i := range w.nodes {
			w.arrive(i, w.headers[seq], at)
		}
	}
	w.nodes[5].Conflict(38*sec, w.headers[5].Producer, 5, "5", w.headers[5].Hash)
}

// amnesia restarts the producer with an empty disk, on which it gets block 4 back only at 37 s. It is ready at 33 s.
func (w *world) amnesia(more ...plan.Fault) {
	w.suffer(append(more, wipe(scenario.Empty, 30*sec, sec, producer))...)
	w.nodes[producer].Readiness = w.nodes[producer].Readiness[:2]
	w.nodes[producer].Ready(33*sec, true)
	for _, h := range w.headers[1:4] {
		w.nodes[producer].Saved(32*sec, h)
	}
	w.nodes[producer].Saved(37*sec, w.headers[4])
}

// holdersAway leaves block 4 only with the producer and the given nodes, until the others get it at 34.9 s,
// and returns a partition of the given nodes.
func (w *world) holdersAway(at, lasting time.Duration, holders ...int) plan.Fault {
	var others []int
	for i := 1; i < len(w.nodes); i++ {
		if !slices.Contains(holders, i) {
			others = append(others, i)
			w.lose(4, i)
			w.arrive(i, w.headers[4], 34900*ms)
		}
	}
	w.nodes[producer].Publishes[3].ConfirmedAt = 10 * sec
	w.record.Outside = []plan.Fault{fault(scenario.Partition, 8*sec, at-8*sec, others...)}
	return fault(scenario.Partition, at, lasting, holders...)
}

// replace has block 4 rot on some nodes at 20 s, and the operator give its number to other bytes at 35 s.
func (w *world) replace(rotten ...int) {
	w.suffer(fault(plan.BitRot, 20*sec, 0, rotten...))
	h := *w.headers[4]
	h.Hash[0]++
	w.nodes[producer].Replaced(35*sec, record.BlockOf(&h), 1)
	for i := range w.nodes {
		if slices.Contains(rotten, i) {
			w.holds(i, 20*sec, 1, 2, 3)
		}
		w.branchOut(i, &h, 35*sec)
	}
}

// repeatAfterCrashes has the producer crash twice after the call for block 4, with no save of it
// reported. The first restart does not find it. The others have it at 12 s.
func (w *world) repeatAfterCrashes() {
	w.suffer(fault(scenario.Kill, 9*sec+ms, sec/2, producer), fault(scenario.Kill, 10*sec, sec, producer), fault(scenario.Kill, 13*sec, 0, producer))
	w.lose(4, producer)
	w.holds(producer, 9600*ms, 1, 2, 3)
	for i := 1; i < len(w.nodes); i++ {
		w.delay(4, i, 12*sec)
	}
	w.nodes[producer].Publishes[3].ConfirmedAt = 12 * sec
}

// findUnreported kills node 5 until 11 s while it writes block 4, which is on its disk at a time and gone at 13 s.
func (w *world) findUnreported(at time.Duration) {
	w.suffer(fault(scenario.Kill, 9400*ms, 1600*ms, 5), fault(scenario.PowerLoss, 12*sec, sec, 5))
	w.delay(4, 5, 14*sec)
	w.nodes[5].Readiness = []record.Readiness{{At: -sec, Ready: true}, {At: 9400 * ms}, {At: 15 * sec, Ready: true}}
	w.holds(5, at, 1, 2, 3, 4)
	w.holds(5, 13*sec, 1, 2, 3)
}

func TestSavedMeansSaved(t *testing.T) {
	tell(t, []story{
		{"a confirmation when only two others have the block", func(w *world) {
			w.nodes[producer].Publishes[1].ConfirmedAt = 3*sec + 299*ms
		}, breaks(check.EarlyConfirmation)},
		{"the same within a real run's tolerance", func(w *world) {
			w.nodes[producer].Publishes[1].ConfirmedAt, w.record.Tolerance = 3*sec+299*ms, 5*ms
		}, nil},
		{"a confirmation by a node that lacks the predecessor", func(w *world) {
			w.nodes[3].Saves[0].At = 4 * sec
			w.nodes[3].Stream[0].At, w.nodes[producer].Publishes[0].ConfirmedAt = 4*sec, sec
		}, breaks(check.EarlyConfirmation)},
		{"a confirmation by all that are left of the network", func(w *world) {
			w.suffer(fault(scenario.Kill, 8*sec, 0, 3, 4, 5, 6, 7))
			w.lose(4, 3, 4, 5, 6, 7)
		}, breaks(check.EarlyConfirmation)},
		{"a saved block is gone after a crash", func(w *world) {
			w.suffer(fault(scenario.PowerLoss, 15*sec, sec, 5))
			w.holds(5, 16*sec, 1, 2, 3)
			w.nodes[5].Saved(17*sec, w.headers[4])
		}, breaks(check.SavedLost)},
		{"a block that a killed node never reported is on its disk, and gone after a power cut", func(w *world) { w.findUnreported(10 * sec) }, nil},
		{"but a start that found it has saved it", func(w *world) { w.findUnreported(11 * sec) }, breaks(check.SavedLost)},
		{"a producer answers for a block that a restart does not find", func(w *world) {
			w.repeatAfterCrashes()
		}, breaks(check.SavedLost)},
		{"unless it was the answer to a repeat, whose save a second crash cut short", func(w *world) {
			w.repeatAfterCrashes()
			w.holds(producer, 11*sec, 1, 2, 3, 4)
		}, nil},
		{"an old disk lacks what was saved since measuring began", func(w *world) {
			w.suffer(wipe(scenario.Old, 15*sec, sec, 5))
			w.holds(5, 16*sec)
			w.holds(5, 20*sec, 1, 2, 3, 4)
		}, nil},
		{"bit rot costs a block, which is fetched again", func(w *world) {
			w.suffer(fault(plan.BitRot, 15*sec, 0, 5))
			w.holds(5, 15*sec, 1, 2, 3)
			w.read(5, 16*sec, 4, record.Fetching)
			w.nodes[5].Saved(26*sec, w.headers[4])
		}, nil},
		{"bit rot costs a block for good", func(w *world) {
			w.suffer(fault(plan.BitRot, 15*sec, 0, 5))
			w.holds(5, 15*sec, 1, 2, 3)
			w.read(5, 16*sec, 4, record.Fetching)
		}, breaks(check.Lacking, check.ReadyBehind)},
		{"which nobody has read", func(w *world) {
			w.suffer(fault(plan.BitRot, 15*sec, 0, 5))
			w.holds(5, 15*sec, 1, 2, 3)
		}, nil},
		{"bit rot costs a block that was saved later", func(w *world) {
			w.suffer(fault(plan.BitRot, sec, 0, 5))
			w.holds(5, 39*sec, 1, 2, 3)
		}, breaks(check.SavedLost)},
		{"a deleted segment costs what it held", func(w *world) {
			w.suffer(fault(plan.LostFile, 15*sec, 0, 5))
			w.holds(5, 15*sec)
		}, nil},
		{"and what was saved into it afterwards", func(w *world) {
			w.suffer(fault(plan.LostFile, sec, 0, 5))
			w.holds(5, 39*sec)
		}, breaks(check.SavedLost)},
		{"a block is shown before it is saved", func(w *world) { w.nodes[5].Stream[0].At = 499 * ms }, breaks(check.ShownUnsaved)},
		{"a block leaves before its producer has saved it", func(w *world) {
			w.nodes[producer].Saves[0].At, w.nodes[producer].Stream[0].At = 150*ms, 150*ms
		}, breaks(check.SentUnsaved)},
		{"a real process shows a block, and is killed before it has saved it", func(w *world) {
			w.apart()
			w.suffer(fault(scenario.Kill, 9*sec+520*ms, 0, 5))
			w.nodes[5].Saves = w.nodes[5].Saves[:3]
		}, breaks(check.ShownUnsaved)},
		{"or its machine lost the record of that time", func(w *world) {
			w.apart()
			w.suffer(fault(scenario.PowerLoss, 9*sec+520*ms, 0, 5))
			w.nodes[5].Saves, w.record.Hosts[5].Unseen = w.nodes[5].Saves[:3], []record.Span{{From: 9 * sec, To: plan.Forever}}
		}, nil},
		{"a real producer sends a block, and is killed before it has saved it", func(w *world) {
			w.apart()
			w.suffer(fault(scenario.Kill, 9*sec+50*ms, 0, producer))
			w.lose(4, producer)
			w.nodes[producer].Publishes[3].Confirmed, w.nodes[producer].Publishes[3].Answer = false, record.Block{}
		}, breaks(check.SentUnsaved)},
		{"a node saves a block that nobody published", func(w *world) {
			w.nodes[5].Saved(sec, &block.Header{Producer: w.headers[1].Producer, Seq: 9})
		}, breaks(check.SavedFalse)},
		{"a publish is answered with another hash", func(w *world) {
			w.nodes[producer].Publishes[3].Answer.Hash[0]++
		}, breaks(check.WrongAnswer, check.SavedFalse, check.Corrupt)}, // so no block 4 was ever published
		{"a producer signs a number that is on its disk", func(w *world) { w.fork() }, breaks(check.SeqReused)},
		{"a producer that lost its disk does not find its place", func(w *world) {
			w.amnesia()
			w.fork()
		}, breaks(check.SeqReused, check.ReadyEarly)},
		{"it cannot find it while its peers are the ones that lack the block", func(w *world) {
			w.amnesia(w.holdersAway(30*sec, 4*sec, 4, 5, 6, 7))
			w.fork()
		}, nil},
		{"but it can if they are back as it starts", func(w *world) {
			w.amnesia(w.holdersAway(30*sec, sec, 4, 5, 6, 7))
			w.fork()
		}, breaks(check.SeqReused, check.ReadyEarly)},
		{"even if the block was never confirmed", func(w *world) {
			w.amnesia(w.holdersAway(30*sec, sec, 7))
			w.nodes[producer].Publishes[3].Confirmed = false
			w.fork()
		}, breaks(check.SeqReused)},
		{"a producer signs a number that has rotted on its disk", func(w *world) {
			w.suffer(fault(plan.BitRot, 30*sec, 0, producer))
			w.holds(producer, 30*sec, 1, 2, 3)
			w.fork()
		}, breaks(check.SeqReused)},
		{"the operator replaces a block that is lost everywhere", func(w *world) { w.replace(0, 1, 2, 3, 4, 5, 6, 7) }, nil},
		{"or that one node has", func(w *world) { w.replace(0, 1, 2, 3, 4, 5, 6) }, breaks(check.FalseLoss)},
	})
}

func TestRefusingWorkIsNoWayToPass(t *testing.T) {
	tell(t, []story{
		{"a healthy producer refuses", func(w *world) {
			w.unpublish()
			w.nodes[producer].Refused(3, errors.New("busy"))
		}, breaks(check.PublishRefused)},
		{"a healthy producer is skipped", func(w *world) {
			w.unpublish()
			w.nodes[producer].Publishes = w.nodes[producer].Publishes[:3]
		}, breaks(check.ReadyLate)},
		{"a fault long after the slot is no excuse", func(w *world) {
			w.unpublish()
			w.suffer(fault(scenario.Kill, 30*sec, 0, producer))
		}, breaks(check.PublishRefused)},
		{"nor is a partition of other nodes", func(w *world) {
			w.unpublish()
			w.suffer(fault(scenario.Partition, 8*sec, 5*sec, 6, 7))
		}, breaks(check.PublishRefused)},
		{"whichever side the plan lists", func(w *world) {
			w.unpublish()
			w.suffer(fault(scenario.Partition, 8*sec, 5*sec, 0, 1, 2, 3, 4, 5))
		}, breaks(check.PublishRefused)},
		{"nor one that left the producer alone, once it is over", func(w *world) {
			w.unpublish()
			w.suffer(fault(scenario.Partition, 8*sec, 5*sec, producer))
		}, breaks(check.PublishRefused)},
		{"nor is a restart", func(w *world) {
			w.unpublish()
			w.suffer(fault(scenario.Kill, 10*sec, sec, producer))
		}, breaks(check.PublishRefused)},
		{"a slot is skipped within 10 s of a start", func(w *world) { w.skipAfterRestart(0) }, nil},
		{"or later", func(w *world) { w.skipAfterRestart(-2 * sec) }, breaks(check.ReadyLate)},
		{"a slot is confirmed after 10 s", func(w *world) { w.nodes[producer].Publishes[3].ConfirmedAt = 19 * sec }, nil},
		{"or later", func(w *world) { w.nodes[producer].Publishes[3].ConfirmedAt = 19*sec + ms }, breaks(check.ConfirmedLate)},
		{"losing most nodes without a partition is no excuse", func(w *world) {
			w.unpublish()
			w.suffer(fault(scenario.Pause, sec, sec, 3, 4, 5, 6, 7))
		}, breaks(check.PublishRefused)},
		{"a partition leaves too few to confirm", func(w *world) {
			w.unpublish()
			w.suffer(fault(scenario.Partition, 8*sec, 0, 3, 4, 5, 6, 7))
		}, nil},
		{"a producer dies with only its header sent", func(w *world) {
			w.unpublish()
			w.nodes[producer].Saved(9*sec, w.headers[4])
			w.suffer(fault(scenario.Kill, 9*sec+ms, 0, producer))
		}, nil},
		{"a healthy voter has 3 of 3,000 votes refused", func(w *world) { w.nodes[voter].Votes.Accepted[0] = 0xf8 }, nil},
		{"or 4", func(w *world) { w.nodes[voter].Votes.Accepted[0] = 0xf0 }, breaks(check.VotesRefused)},
		{"a voter that is alone refuses", func(w *world) { w.refuseAfterPause(-6*sec, 5*sec, 0, 2, 3, 4, 5, 6, 7) }, nil},
		{"but not 10 s later", func(w *world) { w.refuseAfterPause(-20*sec, 10*sec, 0, 2, 3, 4, 5, 6, 7) }, breaks(check.VotesRefused)},
		{"nor because others were away until a smaller side was cut off", func(w *world) {
			w.suffer(fault(scenario.Pause, -13*sec, 3*sec, 3, 4), fault(scenario.Partition, -10*sec, sec, 5, 6, 7))
			w.nodes[voter].Votes.Accepted[0] = 0
		}, breaks(check.VotesRefused)},
		{"nor with enough nodes left to confirm a block", func(w *world) { w.refuseAfterPause(-11*sec, 10*sec, 3, 4, 5, 6) }, breaks(check.VotesRefused)},
	})
}

func TestOnceInOrderNoGaps(t *testing.T) {
	tell(t, []story{
		{"corrupt", func(w *world) { w.nodes[5].Stream[1].Got[0]++ }, breaks(check.Corrupt)},
		{"corrupt, under the hash of the wrong bytes", func(w *world) {
			e := &w.nodes[5].Stream[3]
			e.Hash[0]++
			e.Got = e.Hash
		}, breaks(check.Corrupt)},
		{"repeated", func(w *world) { w.arrive(5, w.headers[4], 20*sec) }, breaks(check.Repeated)},
		{"reordered", func(w *world) {
			s := w.nodes[5].Stream
			s[1], s[2] = s[2], s[1]
		}, breaks(check.OutOfOrder)},
		{"skipped", func(w *world) { w.nodes[5].Stream = slices.Delete(w.nodes[5].Stream, 1, 2) }, breaks(check.OutOfOrder)},
		{"the first one skipped", func(w *world) { w.nodes[5].Stream = w.nodes[5].Stream[1:] }, breaks(check.OutOfOrder)},
		{"the last one withheld", func(w *world) { w.nodes[5].Stream = w.nodes[5].Stream[:3] }, breaks(check.Undelivered)},
		{"the last one rots before it is read, and is not fetched again", func(w *world) {
			w.nodes[5].Stream = w.nodes[5].Stream[:3]
			w.suffer(fault(plan.BitRot, 10*sec, 0, 5))
			w.holds(5, 10*sec, 1, 2, 3)
		}, breaks(check.Undelivered)},
		{"nor can it be, as it rots everywhere", func(w *world) {
			w.nodes[5].Stream = w.nodes[5].Stream[:3]
			w.suffer(fault(plan.BitRot, 10*sec, 0, 0, 1, 2, 3, 4, 5, 6, 7))
			for i := range w.nodes {
				w.holds(i, 10*sec, 1, 2, 3)
			}
		}, nil},
		{"a start past retained blocks", func(w *world) {
			w.nodes[5].Stream[0] = record.Event{At: sec, Kind: record.Start, Block: record.BlockOf(w.headers[2])}
		}, breaks(check.FalseGap)},
		{"a start at the application's checkpoint", func(w *world) { w.nodes[5].Stream[0].Kind = record.Checkpoint }, nil},
		{"a gap over retained blocks", func(w *world) {
			w.nodes[5].Stream = w.nodes[5].Stream[:2]
			w.nodes[5].Gap(20*sec, w.headers[1].Producer, 3, 4)
		}, breaks(check.FalseGap)},
		{"a gap over a block that it has had", func(w *world) { w.nodes[5].Gap(20*sec, w.headers[1].Producer, 4, 4) }, breaks(check.FalseGap)},
		{"a gap after two hours away", func(w *world) {
			w.plan.End = 3 * time.Hour
			w.suffer(fault(scenario.Kill, 5*sec, 2*time.Hour, 5))
			w.lose(3, 5)
			w.nodes[5].Gap(2*time.Hour+9*sec, w.headers[1].Producer, 3, 4)
		}, nil},
		{"a conflict that is none", func(w *world) { w.nodes[5].Conflict(sec, w.headers[1].Producer, 1, "id") }, breaks(check.FalseConflict)},
		{"a possible one with no fork after it", func(w *world) {
			w.nodes[5].Conflict(36*sec, w.headers[1].Producer, 1, "1", w.headers[1].Hash)
		}, breaks(check.FalseConflict)},
		{"or with one, on a node that holds both branches", func(w *world) {
			w.amnesia(w.holdersAway(30*sec, 4*sec, 4, 5, 6, 7))
			w.nodes[5].Conflict(36*sec, w.fork().Producer, 1, "1", w.headers[1].Hash)
		}, breaks(check.FalseConflict)},
		{"or on one that lacks a branch", func(w *world) {
			w.loseBranch(true)
			w.nodes[5].Conflict(20500*ms, w.headers[3].Producer, 3, "3", w.headers[3].Hash)
		}, nil},
		{"or after one, where the cursor has the hash", func(w *world) { w.suspectAfterFork(29) }, breaks(check.FalseConflict)},
		{"or has forgotten it, and the node holds all", func(w *world) { w.suspectAfterFork(30) }, breaks(check.FalseConflict)},
		{"a conflict under two IDs", func(w *world) {
			w.amnesia(w.holdersAway(30*sec, 4*sec, 4, 5, 6, 7))
			w.nodes[5].Conflict(36*sec, w.fork().Producer, 4, "another")
		}, breaks(check.FalseConflict)},
		{"a conflict that is never told", func(w *world) {
			w.amnesia(w.holdersAway(30*sec, 4*sec, 4, 5, 6, 7))
			w.fork()
			w.omit(5, record.Conflict)
		}, breaks(check.ConflictUntold)},
		{"a conflict that does not name the version which was not delivered", func(w *world) {
			w.amnesia(w.holdersAway(30*sec, 4*sec, 4, 5, 6, 7))
			w.fork()
			w.nodes[5].Stream[4].Hashes = w.nodes[5].Stream[4].Hashes[:1]
		}, breaks(check.ConflictUntold)},
		{"a conflict told after the block that names the other side", func(w *world) {
			w.amnesia(w.holdersAway(30*sec, 4*sec, 4, 5, 6, 7))
			w.headers[4] = w.fork()
			w.nodes[5].Stream = w.nodes[5].Stream[:4]
			w.plan.Slots = append(w.plan.Slots, plan.Slot{At: 37 * sec, Producer: producer, Size: size, Seed: 100})
			next := w.offer(5, 5)
			for i := range w.nodes {
				w.arrive(i, next, 37*sec)
			}
			w.branchOut(5, w.headers[4], 38*sec)
		}, breaks(check.ConflictUntold)},
	})
}
