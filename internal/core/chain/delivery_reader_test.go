package chain_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/position"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// These bounds are the documentation's, and are not taken from the product.
const (
	// branchEnds is how many ends of other branches a position keeps.
	branchEnds = 8
	// Below a block of the reader's that it lacks, a node repeats at most repeatFactor times that block's depth.
	repeatFactor = 2
)

const consumerName = "reader"

// subscriber is an application that reads in a deliveryRun. Its place is kept as text, and all that it got is checked.
type subscriber struct {
	run   *deliveryRun
	index int
	// byPositions says that it stores positions, and not a cursor.
	byPositions bool
	// blocksOnly says that it ignores siblings and rejected blocks, as readers did before there were any.
	blocksOnly bool
	// home, if set, is the node at which it has a named consumer. It acknowledges there, wherever it reads.
	home *node

	stored string
	at     *node
	asleep bool
	store  *store.Store // that open reads from
	open   *stream.Follower
	cursor stream.Cursor  // after the open stream's last event
	last   store.Position // the last of the open stream's consecutive blocks

	got   map[store.Position]bool
	named map[store.Position]bool // in conflicts, or as rejected
	// ignored has the blocks that it was handed, and did not take.
	ignored map[store.Position]bool
	told    map[uint64]bool // the numbers of conflicts
	// taken has the headers of got, by lineage, and lacked those of them that the node has lacked under the open stream.
	taken, lacked map[block.Ref]*block.Header
	// retaken has those that came again, or after their child, from a node that could not link them to the position. They have ends of their own in it.
	retaken    map[block.Ref]*block.Header
	handed     map[block.Ref]*block.Header // those of taken that came in an event
	overflowed bool
	// Numbers up to mayMiss, and the confirmed blocks before owedFrom, expired while no consumer kept them.
	mayMiss  uint64
	owedFrom int
}

func (r *deliveryRun) subscribe() {
	r.subscribers = []*subscriber{
		{at: r.active}, {at: r.active, byPositions: true}, {at: r.standby}, {at: r.anyNode(), byPositions: true},
		{at: r.anyNode(), byPositions: r.oneIn(2), blocksOnly: true},
		{at: r.nodes[firstHome], home: r.nodes[firstHome]},
		{at: r.nodes[secondHome], home: r.nodes[secondHome], byPositions: true},
	}
	for i, s := range r.subscribers {
		s.run, s.index, s.retaken, s.handed = r, i, map[block.Ref]*block.Header{}, map[block.Ref]*block.Header{}
		s.got, s.named, s.told, s.taken = map[store.Position]bool{}, map[store.Position]bool{}, map[uint64]bool{}, map[block.Ref]*block.Header{}
		s.ignored = map[store.Position]bool{}
		s.stored = s.text(nil, store.Position{})
	}
}

func (s *subscriber) has(h *block.Header) bool { return s.got[idOf(h)] }

func (s *subscriber) note(format string, args ...any) {
	s.run.t.Helper()
	s.run.note("    reader %d at node %d: %s", s.index, s.at.index, fmt.Sprintf(format, args...))
}

func (s *subscriber) fail(format string, args ...any) {
	s.run.t.Helper()
	s.run.fail("%s (reader %d at node %d)", fmt.Sprintf(format, args...), s.index, s.at.index)
}

// storedPosition is a row of an application's table of positions.
type storedPosition struct {
	Block   store.Position
	Lineage position.Lineage
}

// text returns what the reader stores for a cursor, after an event that names a block.
func (s *subscriber) text(c stream.Cursor, last store.Position) string {
	if !s.byPositions {
		return c.String()
	}
	var rows []storedPosition
	for _, m := range c {
		rows = append(rows, storedPosition{last, m.LineageAt(last)})
	}
	text, err := json.Marshal(rows)
	if err != nil {
		s.fail("bad position: %v", err)
	}
	return string(text)
}

// place undoes text for what is stored.
func (s *subscriber) place() (c stream.Cursor) {
	var (
		rows []storedPosition
		err  error
	)
	if s.byPositions {
		err = json.Unmarshal([]byte(s.stored), &rows)
	} else {
		c, err = stream.Parse(s.stored)
	}
	if err != nil {
		s.fail("bad position: %v", err)
	}
	for _, row := range rows {
		m, err := position.Parse(row.Block, row.Lineage)
		if err != nil {
			s.fail("bad position: %v", err)
		}
		c = append(c, m)
	}
	return c
}

// step has the reader move, restart, or stop or start reading.
func (s *subscriber) step() {
	switch r := s.run; r.rand.IntN(4) {
	case 0, 1:
		s.at, s.open, s.asleep = []*node{r.active, r.standby, r.anyNode(), r.anyNode()}[r.rand.IntN(4)], nil, false
	case 2:
		s.open, s.asleep = nil, false
	case 3:
		s.asleep = !s.asleep
	}
}

// wake has the reader read again, and at its home if it has one, since only that may have kept old blocks.
func (s *subscriber) wake() {
	if s.asleep = false; s.home != nil && s.at != s.home {
		s.at, s.open = s.home, nil
	}
}

// register makes sure of the named consumer, which is lost with a disk. It reports whether there is one.
func (s *subscriber) register() bool {
	_, found := s.home.Store.Consumers.Marks(consumerName)
	return found || s.home.env != nil && s.home.Store.Consumers.Create(consumerName, s.place()) == nil
}

func (s *subscriber) acknowledge() {
	if s.home == nil || s.home.env == nil || !s.register() {
		return
	}
	if err := s.home.Store.Consumers.Ack(consumerName, s.place()); err != nil && !s.run.sites[s.home.index].full {
		s.fail("acknowledgement refused: %v", err)
	}
}

func (s *subscriber) connect() {
	s.store, s.cursor, s.lacked = s.at.Store, s.place(), map[block.Ref]*block.Header{}
	s.open, s.last = stream.Follow(s.store, s.cursor), s.cursor.At(s.run.key)
	s.open.ShareWaits(s.run.sites[s.at.index].waits)
	s.note("resumes after %d", s.last.Seq)
	s.noteLacked()
}

// read takes all that the node has for it. Now and then it crashes before it has stored an event.
func (s *subscriber) read() {
	const endless = 10_000
	if s.home != nil {
		s.register()
	}
	if s.asleep || s.at.env == nil || s.at.Paused {
		return
	}
	if s.open == nil || s.store != s.at.Store {
		s.connect()
	}
	before := s.stored
	for count := 0; s.open != nil; count++ {
		e, ok, err := s.open.NextBody()
		if err != nil || count == endless {
			s.fail("stream failed: after %d events, %v", count, err)
		}
		if !ok {
			break
		}
		if s.run.settling || !s.run.oneIn(20) {
			s.take(&e)
		} else {
			s.open = nil
		}
	}
	if s.stored != before {
		s.noteTaken()
		s.acknowledge()
	}
}

func (s *subscriber) take(e *stream.Event) {
	switch e.Kind {
	case stream.Block, stream.Sibling, stream.Rejected:
		s.note("%v %s, possible %v", e.Kind, describe(e.Header), e.Possible)
		s.run.seen[e.Kind.String()]++
		s.checkOrder(e)
		if s.cursor = s.cursor.After(e); e.Kind == stream.Block || !s.blocksOnly {
			s.checkBlock(e)
			s.noteLateParent(e.Header)
			s.got[idOf(e.Header)], s.taken[e.Header.Lineage()], s.stored = true, e.Header, s.text(s.cursor, idOf(e.Header))
			s.handed[e.Header.Lineage()] = e.Header
			s.noteOverflow()
		} else if s.ignored[idOf(e.Header)] = true; e.Kind == stream.Rejected {
			s.named[idOf(e.Header)] = true
		}
	case stream.Conflict:
		s.takeConflict(e)
	case stream.Gap:
		s.takeGap(e)
	default:
		s.fail("unexpected event: %v", e.Kind)
	}
}

func (s *subscriber) takeConflict(e *stream.Event) {
	if e.ID != stream.ConflictID(e.Producer, e.Seq) {
		s.fail("false conflict: number %d has the ID %q", e.Seq, e.ID)
	}
	if !s.told[e.Seq] {
		s.note("conflict %d", e.Seq)
	}
	s.told[e.Seq] = true
	for _, hash := range e.Hashes {
		if !s.run.bodies[hash] {
			s.fail("false conflict: nobody published %v", hash)
		}
		s.named[store.Position{Producer: e.Producer, Seq: e.Seq, Hash: hash}] = true
	}
}

// takeGap goes home for blocks that have expired elsewhere, and accepts the loss of those that no consumer kept, or that
// were lost everywhere. The latter are still owed if they come back.
func (s *subscriber) takeGap(e *stream.Event) {
	s.note("gap %d to %d", e.Seq, e.Last)
	s.open = nil
	holds := func(n *node) bool { return len(s.suppliedBy(n, e)) > 0 }
	switch {
	case e.Last <= s.run.expired && s.home != nil && s.at != s.home:
		s.at = s.home
	case e.Last <= s.mayMiss || !slices.ContainsFunc(s.run.nodes, holds) || s.lacksOnlyLostSiblings(e):
		s.mayMiss = max(s.mayMiss, min(e.Last, s.run.expired))
		s.run.seen["gap"]++
		s.stored = s.text(s.cursor.After(e), e.Position())
	default: // a node that begins at a checkpoint has found no holder of the older blocks
		for _, other := range s.run.nodes {
			if holds(other) && s.run.inReach(s.at, other) {
				s.fail("false gap: from %d to %d, though node %d is in reach", e.Seq, e.Last, other.index)
			}
		}
	}
}

// suppliedBy returns the blocks of a gap that a node could supply. A header without its body will do only if the reader's node
// passes the block too: it rejects it, and does not sign for the key.
func (s *subscriber) suppliedBy(n *node, gap *stream.Event) []*block.Header {
	return slices.DeleteFunc(slices.Clone(n.Store.Between(gap.Producer, gap.Seq, gap.Last)), func(h *block.Header) bool {
		return n.Store.Passed(h) && (!s.rejects(h) || s.at.index <= standbyNode)
	})
}

// rejects reports whether the judge of the reader's node rejects a block.
func (s *subscriber) rejects(h *block.Header) bool {
	return s.run.sites[s.at.index].judges && h.Label == "bad"
}

// lacksOnlyLostSiblings reports whether each held number of a gap has a version that the reader lacks, and no node holds such a one.
func (s *subscriber) lacksOnlyLostSiblings(gap *stream.Event) bool {
	lacked := func(h *block.Header) bool { return !s.has(h) && !s.ignored[idOf(h)] }
	for _, n := range s.run.nodes {
		for _, held := range s.suppliedBy(n, gap) {
			sibling := func(call *publishCall) bool { return call.Header.Seq == held.Seq && lacked(call.Header) }
			if lacked(held) || !slices.ContainsFunc(s.run.accepted, sibling) {
				return false
			}
		}
	}
	return true
}

// checkOrder checks that numbers rise by one, where a rejected block may fill one, and that a change of branch was told first.
func (s *subscriber) checkOrder(e *stream.Event) {
	if e.Kind == stream.Sibling || e.Kind == stream.Rejected && e.Seq != s.last.Seq+1 {
		return
	}
	if e.Seq != s.last.Seq+1 {
		s.fail("out of order: %s after %d", describe(e.Header), s.last.Seq)
	}
	if s.last.Hash != (ident.Hash{}) && e.Header.Prev != s.last.Hash && !s.told[s.last.Seq] {
		s.fail("conflict untold: %s does not follow the last block", describe(e.Header))
	}
	s.last = idOf(e.Header)
}

func (s *subscriber) checkBlock(e *stream.Event) {
	r, h := s.run, e.Header
	byHeader := e.Kind == stream.Rejected && e.Body == nil && s.at.Store.Passed(h)
	if byHeader {
		r.seen["passed by its header"]++
	}
	if !byHeader && crypto.Sum(e.Body) != h.Hash || !r.bodies[h.Hash] {
		s.fail("corrupt: %s", describe(h))
	}
	rejects := s.rejects(h)
	signedHere := s.at.index <= standbyNode // perhaps, and then its application was not asked
	if e.Kind == stream.Rejected && !rejects || e.Kind != stream.Rejected && rejects && !signedHere {
		s.fail("wrong verdict: %s comes as %v", describe(h), e.Kind)
	}
	if s.has(h) {
		s.checkRepeat(e)
	}
}

// checkRepeat checks that a block which comes again is marked, and that the promise allows for it.
func (s *subscriber) checkRepeat(e *stream.Event) {
	if !e.Possible {
		s.fail("unmarked repeat: %s", describe(e.Header))
	}
	s.noteTaken()
	s.noteLacked()
	switch {
	case s.nearLacked(e.Seq):
		s.run.seen["repeat for a lacking branch"]++
		s.retaken[e.Header.Lineage()] = e.Header
	case s.noteOverflow():
		s.run.seen["repeat after overflow"]++
	default:
		s.fail("needless repeat: %s, with %d branch ends and %d blocks that the node lacks", describe(e.Header), ends(s.taken), len(s.lacked))
	}
}

// noteLateParent notes a block that comes after its child, from a node that has lacked later blocks of the reader's.
func (s *subscriber) noteLateParent(h *block.Header) {
	lineage := h.Lineage()
	if !slices.ContainsFunc(slices.Collect(maps.Values(s.taken)), func(child *block.Header) bool { return child.Parent == lineage }) {
		return
	}
	s.noteLacked()
	if slices.ContainsFunc(slices.Collect(maps.Values(s.lacked)), func(later *block.Header) bool { return later.Seq > h.Seq }) {
		s.retaken[lineage] = h
	}
}

// noteTaken adds the node's other headers of the blocks that the reader has got. A stream passes those without an event.
func (s *subscriber) noteTaken() {
	for _, h := range s.store.Between(s.run.key, 1, store.MaxSeq) {
		if s.has(h) {
			s.taken[h.Lineage()] = h
		}
	}
}

func (s *subscriber) noteLacked() {
	for lineage, h := range s.taken {
		if !s.store.Has(h) {
			s.lacked[lineage] = h
		}
	}
}

// nearLacked reports whether a number is at or below a block that the node lacks, by at most repeatFactor times that block's depth.
func (s *subscriber) nearLacked(seq uint64) bool {
	for _, h := range s.lacked {
		if depth := s.last.Seq - h.Seq + 1; seq <= h.Seq && h.Seq-seq <= repeatFactor*depth {
			return true
		}
	}
	return false
}

// noteOverflow reports whether the reader has ever had more ends than a position keeps. Later blocks may have joined some.
func (s *subscriber) noteOverflow() bool {
	s.overflowed = s.overflowed || max(ends(s.taken), ends(s.handed))+ends(s.retaken) > 1+branchEnds
	return s.overflowed
}

// ends counts the blocks of a set that have no child in it.
func ends(blocks map[block.Ref]*block.Header) int {
	parents := map[block.Ref]bool{}
	for _, h := range blocks {
		if blocks[h.Parent] != nil {
			parents[h.Parent] = true
		}
	}
	return len(blocks) - len(parents)
}

// holdBack returns how long a stream may hold a block back whose number has expired elsewhere, and which its node has
// below a hole. The headers that would show whether the reader has had it are gone.
func (s *subscriber) holdBack(h *block.Header) time.Duration {
	r := s.run
	held, _ := s.at.Store.RangeFrom(r.key, h.Seq)
	if held.Last < r.expired && s.at.holds(h) && !slices.Contains(r.confirmed[s.owedFrom:], h) {
		return grace / 2
	}
	return 0
}

// archivedAway reports whether such a block was fetched from before its node's history. Streams hold it back for good.
func (s *subscriber) archivedAway(h *block.Header) bool {
	archived := func(b position.Block) bool { return b.Archived && b.SameBlock(h) }
	return s.holdBack(h) > 0 && slices.ContainsFunc(s.at.Store.History(h.Producer).Between(h.Seq, h.Seq), archived)
}

// wantAll checks that the reader has every confirmed block, and all else that its node holds.
func (s *subscriber) wantAll() {
	r := s.run
	missing := func() *block.Header {
		for _, h := range slices.Concat(r.confirmed[s.owedFrom:], s.at.Store.Between(r.key, s.mayMiss+1, store.MaxSeq)) {
			if !s.has(h) && (!s.blocksOnly || !s.named[idOf(h)]) && !s.archivedAway(h) {
				return h
			}
		}
		return nil
	}
	for waited := time.Duration(0); missing() != nil; waited += time.Second {
		if waited >= inReachFor+s.holdBack(missing()) {
			s.fail("never delivered: %s, confirmed %v", describe(missing()), slices.Contains(r.confirmed, missing()))
		}
		r.pass(time.Second)
	}
	s.acknowledge()
}
