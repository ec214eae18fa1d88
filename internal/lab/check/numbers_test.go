package check_test

import (
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const standby = 7

// split is a world in which nodes 4 to 7 are cut off from 8 s on, and miss block 4. The producer's key signs
// on node 7 too, which publishes a rival. Each side saves its own block first, and the other after the heal.
type split struct {
	*world
	rival *block.Header
	// The rival is published at one time. The partition ends at another, and a little later every node has both.
	at, heal, healed time.Duration
}

func newSplit(w *world, at, heal time.Duration, more ...plan.Fault) split {
	side := []int{standby, 4, 5, 6}
	w.plan.Standbys = map[int]int{standby: producer}
	w.plan.Slots = append(w.plan.Slots, plan.Slot{At: at, Producer: standby, Size: size, Seed: 99})
	w.suffer(append(more, fault(scenario.Partition, 8*sec, heal-8*sec, side...))...)
	w.lose(4, side...)
	delete(w.nodes[4].Handed, w.headers[4].Ref())
	delete(w.nodes[4].Traffic.Blocks, w.headers[4].Ref())
	s := split{w, new(*w.headers[4]), at, heal, max(at, heal) + sec}
	s.rival.Hash = sha256.Sum256(w.plan.Slots[4].Body())
	w.nodes[standby].Offered(at, 4, s.rival.Hash)
	w.nodes[standby].Signed(at, record.BlockOf(s.rival))
	w.nodes[standby].Accepted(4, record.BlockOf(s.rival))
	for i := range w.nodes {
		other := s.rival
		if slices.Contains(side, i) {
			w.arrive(i, s.rival, at+time.Duration(standby-i)*100*ms+ms)
			other = w.headers[4]
		}
		w.branchOut(i, other, s.healed)
	}
	return s
}

// apartFor4s is a split that ends at 12 s, with the rival published at 10 s.
func apartFor4s(w *world) split { return newSplit(w, 10*sec, 12*sec) }

func (s split) confirm(at time.Duration, siblings ...ident.Hash) split {
	s.nodes[standby].Confirmed(at, 4, record.BlockOf(s.rival), siblings...)
	return s
}

// finish confirms the rival once every node has both blocks.
func (s split) finish() split { return s.confirm(s.healed, s.headers[4].Hash) }

// show delivers a header to the standby.
func (s split) show(at time.Duration, h *block.Header) split {
	s.nodes[standby].Headers = append(s.nodes[standby].Headers, record.Header{Arrived: record.Arrived{At: at}, Block: record.BlockOf(h), Ref: h.Ref()})
	return s
}

// vouchForFour gives the world the receipts by which nodes 1 to 3 confirmed the producer's four blocks.
func (w *world) vouchForFour() {
	for _, n := range w.nodes[1:4] {
		for _, save := range n.Saves[:4] {
			n.GaveReceipt(save.At, save.Ref)
		}
	}
}

// vouch has nodes give receipts for a block.
func (s split) vouch(at time.Duration, h *block.Header, nodes ...int) split {
	if len(s.nodes[1].Receipts) == 0 {
		s.vouchForFour()
	}
	for _, i := range nodes {
		s.nodes[i].GaveReceipt(at, h.Ref())
	}
	return s
}

// lateRival is a split whose rival reaches node 4 only after the heal, just after block 4 has.
func lateRival(w *world, more ...plan.Fault) split {
	s := newSplit(w, 10*sec, 12*sec, more...)
	w.lose(4, 4)
	w.arrive(4, w.headers[4], 12100*ms)
	w.branchOut(4, s.rival, 12200*ms)
	return s
}

// successor has the standby publish block 5 after its rival, and the others on its side save that at 12.3 s.
func (s split) successor() *block.Header {
	s.plan.Slots = append(s.plan.Slots, plan.Slot{At: 11 * sec, Producer: standby, Size: size, Seed: 100})
	h := &block.Header{Producer: s.rival.Producer, Seq: 5, Prev: s.rival.Hash, Hash: sha256.Sum256(s.plan.Slots[5].Body())}
	s.nodes[standby].Offered(11*sec, 5, h.Hash)
	for i := range s.nodes {
		at := s.healed
		if i == standby {
			at = 11 * sec
		} else if i >= 4 {
			at = 12300 * ms
		}
		s.arrive(i, h, at)
	}
	s.nodes[standby].Confirmed(12500*ms, 5, record.BlockOf(h))
	return h
}

func TestEachVersionOfANumberNeedsItsOwnCopies(t *testing.T) {
	tell(t, []story{
		{"each side of a partition confirms its own", func(w *world) { apartFor4s(w).confirm(10500 * ms) }, nil},
		{"with receipts", func(w *world) {
			s := apartFor4s(w)
			s.vouch(10400*ms, s.rival, 4, 5, 6).confirm(10500 * ms)
		}, nil},
		{"with one receipt too few", func(w *world) {
			s := apartFor4s(w)
			s.vouch(10400*ms, s.rival, 4, 5).confirm(10500 * ms)
		}, breaks(check.EarlyConfirmation)},
		{"a replica holds both", func(w *world) { lateRival(w).confirm(12500 * ms) }, nil},
		{"or only the other", func(w *world) { lateRival(w).confirm(12150 * ms) }, breaks(check.EarlyConfirmation)},
		{"or gives a receipt only for the other", func(w *world) {
			s := lateRival(w)
			s.vouch(12400*ms, s.rival, 5, 6).vouch(12400*ms, w.headers[4], 4).confirm(12500 * ms)
		}, breaks(check.EarlyConfirmation)},
		{"a later block's receipts cover it", func(w *world) {
			s := lateRival(w)
			s.vouch(12400*ms, s.successor(), 4, 5, 6).confirm(12500 * ms)
		}, nil},
		{"receipts for both versions", func(w *world) {
			s := apartFor4s(w)
			s.vouch(10400*ms, s.rival, 4, 5, 6).vouch(s.healed, w.headers[4], 4).finish()
		}, nil},
		{"one of them before it is saved", func(w *world) {
			s := apartFor4s(w)
			s.vouch(10400*ms, s.rival, 4, 5, 6).vouch(s.healed-1, w.headers[4], 4).finish()
		}, breaks(check.FalseReceipt)},
	})
}

func TestAConfirmationNamesTheOtherVersions(t *testing.T) {
	invented := breaks(check.FalseSibling)
	tell(t, []story{
		{"its node has none yet", func(w *world) { apartFor4s(w).confirm(12500 * ms) }, nil},
		{"one is on its disk", func(w *world) { apartFor4s(w).confirm(14*sec, w.headers[4].Hash) }, nil},
		{"and is not named", func(w *world) { apartFor4s(w).confirm(14 * sec) }, breaks(check.SiblingUnnamed)},
		{"a fork is no cause to leave a publish pending", func(w *world) { apartFor4s(w) }, breaks(check.PublishRefused)},
		{"or to confirm it late", func(w *world) { apartFor4s(w).confirm(23*sec, w.headers[4].Hash) }, breaks(check.ConfirmedLate)},
		{"it names a block that was never signed", func(w *world) { apartFor4s(w).confirm(11*sec, ident.Hash{1}) }, invented},
		{"or itself", func(w *world) {
			s := apartFor4s(w)
			s.confirm(11*sec, s.rival.Hash)
		}, invented},
		{"or one that is signed later", func(w *world) {
			w.nodes[producer].Publishes[3].Siblings = []ident.Hash{apartFor4s(w).finish().rival.Hash}
		}, invented},
	})
}

// restartedStandby is a split in which the standby starts at 10 s, after block 4 was signed. Its side answers
// at once, it is ready at 16 s, and it publishes at 17 s, before the heal.
func restartedStandby(w *world, from ...int) split {
	s := newSplit(w, 17*sec, 18*sec, fault(scenario.Kill, 9500*ms, 500*ms, standby)).confirm(17500 * ms)
	w.readyAt(standby, 16*sec)
	n := w.nodes[standby]
	w.scripted[standby], n.Memories = true, []record.Memory{{At: 10 * sec, Store: []int{0, 1, 2, 3, 4, 5, 6}}}
	for _, peer := range from {
		n.Exchanges = append(n.Exchanges, record.Exchange{Arrived: record.Arrived{At: 10100 * ms, From: peer}, Began: 10 * sec, Ready: true})
	}
	return s
}

func TestANumberIsSignedAgainOnlyByANodeThatCouldNotKnow(t *testing.T) {
	reused := breaks(check.SeqReused)
	later := func(w *world) *block.Header { return &block.Header{Producer: w.headers[1].Producer, Seq: 9} }
	tell(t, []story{
		{"the key signed elsewhere, and a header comes just after the signature", func(w *world) { apartFor4s(w).finish().show(10*sec+1, w.headers[4]) }, nil},
		{"or just before", func(w *world) { apartFor4s(w).finish().show(10*sec-1, w.headers[4]) }, reused},
		{"or one with a higher number", func(w *world) { apartFor4s(w).finish().show(10*sec-1, later(w)) }, reused},
		{"but not one with a lower", func(w *world) { apartFor4s(w).finish().show(10*sec-1, w.headers[3]) }, nil},
		{"a holder has been in reach for under 10 s", func(w *world) { lateSigner(w, 21900*ms) }, nil},
		{"or for 10 s", func(w *world) { lateSigner(w, 22*sec) }, breaks(check.SeqReused, check.Late, check.ReadyBehind)},
		{"it started after the block was signed, with a quorum and no holder to dial", func(w *world) { restartedStandby(w, 4, 5, 6) }, nil},
		{"with no quorum", func(w *world) { restartedStandby(w, 4, 5) }, breaks(check.SeqReused, check.ReadyEarly)},
		{"or with its operator's command for one", func(w *world) { restartedStandby(w, 4, 5).nodes[standby].ForcedReady(16 * sec) }, nil},
		{"an answer named the number", func(w *world) {
			restartedStandby(w, 4, 5, 6).nodes[standby].Exchanges[0].Heads = []record.Head{{Producer: wire.ProducerOf(w.headers[1].Producer), Base: 1, Through: 3, Top: 4}}
		}, reused},
		{"another message named the block", func(w *world) {
			restartedStandby(w, 4, 5, 6).nodes[standby].Mentions = []record.Mention{{Arrived: record.Arrived{At: 15 * sec, From: 4}, Ref: w.headers[4].Ref()}}
			w.hasHeader(4, 14*sec, 4)
		}, reused},
		{"but its sender had only the ref itself", func(w *world) {
			restartedStandby(w, 4, 5, 6).nodes[standby].Mentions = []record.Mention{{Arrived: record.Arrived{At: 15 * sec, From: 4}, Ref: w.headers[4].Ref()}}
		}, nil},
		{"it signs as it gets ready", func(w *world) { restartedStandby(w, 4, 5, 6).nodes[standby].Signatures[0].At = 16 * sec }, nil},
		{"or before", func(w *world) { restartedStandby(w, 4, 5, 6).nodes[standby].Signatures[0].At = 16*sec - 1 }, reused},
		{"a deleted segment held the number", func(w *world) {
			all := []int{0, 1, 2, 3, 4, 5, 6, 7}
			w.suffer(fault(plan.LostFile, 20*sec, 0, all...), fault(scenario.Kill, 21*sec, sec, all...))
			for i := range w.nodes {
				w.holds(i, 20*sec, 1, 2, 3)
			}
			w.fork()
		}, reused},
	})
}

// hasHeader has a block's header reach a node.
func (w *world) hasHeader(node int, at time.Duration, seq int) {
	n, h := w.nodes[node], w.headers[seq]
	n.Headers = append(n.Headers, record.Header{Arrived: record.Arrived{At: at, From: producer}, Block: record.BlockOf(h), Ref: h.Ref()})
}

// lateSigner is a split that heals at 12 s, whose far side still lacks block 4 when the standby publishes.
func lateSigner(w *world, at time.Duration) {
	s := newSplit(w, at, 12*sec)
	for i := 4; i <= standby; i++ {
		w.nodes[i].Saves[4].At = at + 2*ms
		w.nodes[i].Saves[3].At = at + ms
	}
	s.finish()
}

func TestAReusedNumberCountsAsExcused(t *testing.T) {
	w := newWorld(t)
	apartFor4s(w).confirm(10500 * ms)
	if tally := w.expect().Excused[check.Numbers]; tally.Cases != 5 || tally.Excused[check.CouldNotKnow] != 1 {
		t.Errorf("the numbers are %+v", tally)
	}
	w.omit(1, record.Conflict)
	w.expect(check.ConflictUntold)
}

// waitBehindALoss has block 4 rot everywhere at 10 s, where the producer reads it, and offers a slot at 11 s. The producer names the loss from a time on.
func (w *world) waitBehindALoss(named time.Duration) *block.Header {
	w.suffer(fault(plan.BitRot, 10*sec, 0, 0, 1, 2, 3, 4, 5, 6, 7))
	for i := range w.nodes {
		w.holds(i, 10*sec, 1, 2, 3)
	}
	w.read(producer, 10*sec+ms, 4, record.Fetching)
	w.plan.Slots = append(w.plan.Slots, plan.Slot{At: 11 * sec, Producer: producer, Size: size, Seed: 99})
	w.nodes[producer].NamesLoss(named, named < w.plan.End)
	return w.offer(4, 5)
}

// mendAt has the operator replace block 4 at a time, and every node get that and the next block at another.
func (w *world) mendAt(called, confirmed time.Duration, next *block.Header) {
	replacement := *w.headers[4]
	replacement.Hash[0]++
	w.nodes[producer].Replaced(called, record.BlockOf(&replacement), 1)
	w.nodes[producer].NamesLoss(called, false)
	w.nodes[producer].Postponed(confirmed-sec, 4)
	for i := range w.nodes {
		w.branchOut(i, &replacement, called)
		w.arrive(i, next, confirmed-sec)
	}
	w.nodes[producer].Confirmed(confirmed, 4, record.BlockOf(next))
}

func TestABlockThatIsLostEverywhereIsNamedAndReplaced(t *testing.T) {
	late := breaks(check.ConfirmedLate)
	tell(t, []story{
		{"it is never named", func(w *world) { w.waitBehindALoss(plan.Forever) }, breaks(check.LossUnnamed)},
		{"it is named within 10 s", func(w *world) { w.mendAt(25*sec, 27*sec, w.waitBehindALoss(21*sec)) }, nil},
		{"or later", func(w *world) { w.mendAt(25*sec, 27*sec, w.waitBehindALoss(21*sec+ms)) }, late},
		{"unless nobody has read the producer's rotten copy", func(w *world) {
			w.mendAt(25*sec, 27*sec, w.waitBehindALoss(21*sec+ms))
			w.nodes[producer].Reads = nil
		}, nil},
		{"which excuses no more than 30 s in all", func(w *world) {
			w.plan.End = 45 * sec
			w.mendAt(39*sec, 41*sec+ms, w.waitBehindALoss(29*sec))
			w.nodes[producer].Reads = nil
		}, late},
		{"the slot is confirmed 10 s after the call", func(w *world) { w.mendAt(22*sec, 32*sec, w.waitBehindALoss(12*sec)) }, nil},
		{"or later", func(w *world) { w.mendAt(22*sec, 32*sec+ms, w.waitBehindALoss(12*sec)) }, late},
		{"or never", func(w *world) {
			w.mendAt(22*sec, 24*sec, w.waitBehindALoss(12*sec))
			w.nodes[producer].Publishes[4].Confirmed = false
		}, breaks(check.PublishRefused)},
	})
}

// lostBesideASibling is a split whose standby has gone on from its rival. At 20 s some blocks rot on some nodes.
func lostBesideASibling(w *world, rotten func(rival, next *block.Header) []*block.Header, nodes ...int) split {
	s := lateRival(w)
	next := s.successor()
	s.confirm(12500 * ms)
	flip := fault(plan.BitRot, 20*sec, 0, nodes...)
	w.suffer(flip, flip) // each explains one block
	var left []record.Block
	for _, h := range []*block.Header{w.headers[1], w.headers[2], w.headers[3], w.headers[4], s.rival, next} {
		if !slices.Contains(rotten(s.rival, next), h) {
			left = append(left, record.BlockOf(h))
		}
	}
	for _, i := range nodes {
		w.nodes[i].Holds(20*sec, left)
	}
	return s
}

// replaceAt has the standby's operator give number 4 to other bytes.
func (s split) replaceAt(at time.Duration) split {
	h := *s.rival
	h.Hash = sha256.Sum256([]byte(at.String()))
	s.nodes[standby].Replaced(at, record.BlockOf(&h), 1)
	for i := range s.nodes {
		s.branchOut(i, &h, at)
	}
	return s
}

func TestBesideAHeldVersionOnlyAnUnreplacedPredecessorCanBeLost(t *testing.T) {
	all, falseLoss := []int{0, 1, 2, 3, 4, 5, 6, standby}, breaks(check.FalseLoss)
	parent := func(rival, _ *block.Header) []*block.Header { return []*block.Header{rival} }
	tell(t, []story{
		{"the predecessor is lost everywhere", func(w *world) { lostBesideASibling(w, parent, all...).replaceAt(35 * sec) }, nil},
		{"a peer has it", func(w *world) { lostBesideASibling(w, parent, all[1:]...).replaceAt(35 * sec) }, falseLoss},
		{"the node itself has it", func(w *world) { lostBesideASibling(w, parent, all[:standby]...).replaceAt(35 * sec) }, falseLoss},
		{"it has been replaced already", func(w *world) { lostBesideASibling(w, parent, all...).replaceAt(33 * sec).replaceAt(35 * sec) }, falseLoss},
		{"the block that names it is lost too", func(w *world) {
			lostBesideASibling(w, func(rival, next *block.Header) []*block.Header { return []*block.Header{rival, next} }, all...).replaceAt(35 * sec)
		}, falseLoss},
		{"no block names the lost version", func(w *world) {
			lostBesideASibling(w, func(_, _ *block.Header) []*block.Header { return []*block.Header{w.headers[4]} }, all...).replaceAt(35 * sec)
		}, falseLoss},
		{"the other version is in reach, and not held", func(w *world) {
			s := lostBesideASibling(w, parent, all...)
			held := &w.nodes[standby].Inventories[len(w.nodes[standby].Inventories)-1].Blocks
			*held = slices.DeleteFunc(slices.Clone(*held), func(b record.Block) bool { return b == record.BlockOf(w.headers[4]) })
			s.replaceAt(35 * sec)
		}, falseLoss},
	})
}

// lostTwice is a split whose standby has gone on for two blocks from its rival. At 20 s the rival rots everywhere,
// and its successor on some nodes.
func lostTwice(w *world, nodes ...int) split {
	s := lateRival(w)
	next := s.successor()
	s.confirm(12500 * ms)
	w.plan.Slots = append(w.plan.Slots, plan.Slot{At: 15 * sec, Producer: standby, Size: size, Seed: 101})
	last := &block.Header{Producer: next.Producer, Seq: 6, Prev: next.Hash, Hash: sha256.Sum256(w.plan.Slots[6].Body())}
	w.nodes[standby].Offered(15*sec, 6, last.Hash)
	w.nodes[standby].Confirmed(15500*ms, 6, record.BlockOf(last))
	for i := range w.nodes {
		w.arrive(i, last, 15*sec)
		flip := fault(plan.BitRot, 20*sec, 0, i)
		w.suffer(flip, flip)
		var left []record.Block
		for _, h := range []*block.Header{w.headers[1], w.headers[2], w.headers[3], w.headers[4], next, last} {
			if h != next || !slices.Contains(nodes, i) {
				left = append(left, record.BlockOf(h))
			}
		}
		w.nodes[i].Holds(20*sec, left)
	}
	return s
}

func TestAnAncestorIsLostOnlyThroughLostBlocks(t *testing.T) {
	all := []int{0, 1, 2, 3, 4, 5, 6, standby}
	tell(t, []story{
		{"the block between is lost everywhere", func(w *world) { lostTwice(w, all...).replaceAt(35 * sec) }, nil},
		{"a peer has it", func(w *world) { lostTwice(w, all[1:]...).replaceAt(35 * sec) }, breaks(check.FalseLoss)},
	})
}
