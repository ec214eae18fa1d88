package chain_test

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// fail ends the test with what each node holds of the removed key.
func (r *theftRun) fail(format string, args ...any) {
	r.t.Helper()
	for _, n := range r.nodes {
		var held []string
		for _, h := range r.signed {
			if h.Producer == r.key && n.holds(h) {
				held = append(held, describe(h)+map[bool]string{true: ",passed"}[n.Store.Passed(h)])
			}
		}
		r.t.Logf("node %d, from base %d, holds %v", n.index, n.Store.Base(r.key), held)
	}
	r.t.Fatalf("%v BROKEN %s", r.clock.Now().Round(time.Millisecond), fmt.Sprintf(format, args...))
}

// ancestry returns the lineages of some blocks, and of all below them.
func (r *theftRun) ancestry(tops ...*block.Header) map[block.Ref]bool {
	lineages := map[block.Ref]bool{}
	for _, h := range tops {
		lineages[h.Lineage()] = true
	}
	for _, h := range slices.Backward(r.signed) {
		if lineages[h.Lineage()] {
			lineages[h.Parent] = true
		}
	}
	return lineages
}

func (r *theftRun) sealsKey(lists *network.Network) bool {
	return slices.ContainsFunc(lists.Retired, func(entry network.Retired) bool { return entry.Key == r.key && entry.Sealed })
}

// noteSeal notes when a node's lists, or the trusted nodes, first seal the key there.
func (r *theftRun) noteSeal(n *node) {
	if at := &r.hosts[n.index]; !at.sealed && !r.returned && n.env != nil && r.sealsKey(n.Network()) {
		at.sealed, at.sealedAt = true, r.clock.Now()
	}
}

// watch checks each block that a node saves, and counts its questions about the key.
func (r *theftRun) watch(n *node) {
	// A write that began before the seal cannot be called back.
	const write = 10 * time.Millisecond
	r.noteSeal(n)
	n.Saved = func(h *block.Header) {
		if at := r.hosts[n.index]; h.Producer == r.key && at.sealed && r.clock.Now() > at.sealedAt+write && !r.permits(n, h) {
			r.fail("saved past a seal: node %d took %s", n.index, describe(h))
		}
	}
	forReader := func(list *wire.List) bool {
		return list.Search || list.Bodies || len(list.Spans) > 0 && list.Spans[0].Last < n.Store.Base(r.key)
	}
	n.alter = func(m wire.Message) wire.Message {
		if list, ok := m.(*wire.List); ok && list.Producer == wire.ProducerOf(r.key) && !forReader(list) {
			r.hosts[n.index].asked++
		}
		if chunk, ok := m.(*wire.Chunk); ok && n.index != accompliceNode {
			r.served[chunk.Block] += len(chunk.Data)
		}
		return m
	}
}

// pushForged pushes a thief's block. A node that a list has told of the seal must count it as dropped.
func (r *theftRun) pushForged(n *node, h *block.Header) {
	drops := func() (sum uint64) {
		for name, count := range n.env.Counts() {
			if strings.HasPrefix(string(name), "drop_block_") {
				sum += count
			}
		}
		return sum
	}
	before := drops()
	if n.push(h, r.bodies[h.Hash]); r.sealsKey(n.Network()) && drops() == before {
		r.fail("uncounted drop: node %d, of %s", n.index, describe(h))
	}
}

// wantNoFlood checks the mean of promise 4 for each block, with each start as a further node. It is stricter than the promise,
// which counts a small block as 64 KB and has allowances.
func (r *theftRun) wantNoFlood() {
	for _, h := range r.signed {
		if sent, most := r.served[h.Ref()], (int(h.Beta)+2)*int(h.Size)*r.starts; sent > most {
			r.fail("flood: %d bytes of %s, where %d are allowed", sent, describe(h), most)
		}
	}
}

// wantLossesNamed checks that a node which refuses a confirmed block says so, if its peers show it the block as the last of a history.
func (r *theftRun) wantLossesNamed() {
	for _, h := range r.confirmed {
		isLast := func(n *node) bool { return n.sentry == nil && n.hasBytes(h) && n.Store.Latest(r.key).SameBlock(h) }
		if h.Producer != r.key || r.hasExpired(h) || r.end == nil || h.Seq <= r.end.Seq || log.Count(r.honest(), isLast) < log.Panel {
			continue
		}
		for _, n := range r.honest() {
			if n.sentry == nil && !n.holds(h) && h.Seq >= n.Store.Base(r.key) && len(n.Status().Excluded) == 0 {
				r.fail("silent refusal: node %d lacks %s, and says %+v", n.index, describe(h), n.Status())
			}
		}
	}
}

// permits reports whether a sealed key's block lies at or below the end. While a node has been told of no end, it keeps to the history that it has.
func (r *theftRun) permits(n *node, h *block.Header) bool {
	var tops []*block.Header
	if r.end != nil {
		tops = append(tops, r.end)
	}
	if slices.Contains(n.Network().Retired, network.Retired{Key: r.key, Sealed: true}) {
		for _, held := range r.signed {
			if !held.SameBlock(h) && (n.holds(held) || held.Seq >= h.Seq && n.Store.Latest(r.key) != nil && n.Store.Latest(r.key).SameBlock(held)) {
				tops = append(tops, held)
			}
		}
	}
	return r.ancestry(tops...)[h.Lineage()]
}

// noteConfirmed checks that no key has had two bodies confirmed with one number.
func (r *theftRun) noteConfirmed(h *block.Header) {
	for _, earlier := range r.confirmed {
		if earlier.Producer == h.Producer && earlier.Seq == h.Seq && earlier.Hash != h.Hash && !h.Replaces {
			r.fail("number confirmed twice: %s after %s", describe(h), describe(earlier))
		}
	}
	r.note("  confirmed: %s", describe(h))
	r.confirmed = append(r.confirmed, h)
}

// owed returns the confirmed blocks of both keys, but for those that the end leaves out.
func (r *theftRun) owed() []*block.Header {
	if r.end == nil {
		return r.confirmed
	}
	named := r.ancestry(r.end)
	return slices.DeleteFunc(slices.Clone(r.confirmed), func(h *block.Header) bool { return h.Producer == r.key && !named[h.Lineage()] })
}

// judged reports whether a judge sees a block before a node gets it.
func (r *theftRun) judged(n *node) bool {
	return r.hosts[n.index].judges || n.sentry != nil && r.judged(n.sentry)
}

func (r *theftRun) hasExpired(h *block.Header) bool {
	return slices.ContainsFunc(r.signed[:r.expired], h.SameBlock)
}

// wantProgress checks that a key gets a block confirmed, if its operator replaces what the status calls lost.
func (r *theftRun) wantProgress(n *node) {
	for range 20 {
		if lost := n.Lost(n.key); lost != nil {
			r.send(n, chain.Request{Seq: lost.Seq, Body: r.body(100), Replace: true})
		}
		h := r.send(n, chain.Request{Body: r.body(100)})
		if r.pass(3 * time.Second); h != nil && slices.ContainsFunc(r.confirmed, h.SameBlock) {
			return
		}
	}
	r.fail("key stuck: node %d says %+v", n.index, n.Status())
}

// settle ends all faults. Every node must then be ready, know of a seal, hand over what is owed, and fall quiet.
func (r *theftRun) settle() {
	r.healAll()
	r.wantProgress(r.nodes[steadyNode])
	r.pass(inReachFor)
	for _, n := range r.honest() {
		if !n.Ready() {
			r.fail("unready: node %d says %+v", n.index, n.Status())
		}
		if r.sealsKey(r.hosts[firstTrusted].lists) && !r.sealsKey(n.Network()) {
			r.fail("seal unknown: node %d", n.index)
		}
	}
	r.wantDelivered(r.honest()...)
	r.wantQuiet()
	r.wantNoFlood()
	r.wantLossesNamed()
}

// wantDelivered checks the readers that have been there all along, and a new one at each of some nodes.
func (r *theftRun) wantDelivered(nodes ...*node) {
	lasting := r.readers
	defer func() { r.readers = lasting }()
	for _, reader := range lasting {
		if r.hosts[reader.at.index].gone {
			reader.move(r.anyNode())
		}
	}
	for _, n := range nodes {
		r.readers = append(slices.Clip(r.readers), r.newReader(n))
	}
	// A stream holds back blocks for half the grace if its node lacks the branch that the reader was on.
	// Searches take turns, and one for a block of which only the header is left waits for its body first, on a sentry too.
	began := r.clock.Now()
	for _, reader := range r.readers {
		for reader.lacking() != nil {
			if r.pass(time.Second); r.clock.Now() > max(began, r.lastGap)+inReachFor+max(grace/2, 2*log.StaleAfter) {
				r.fail("never delivered: %s at node %d, which says %+v", describe(reader.lacking()), reader.at.index, reader.at.Status())
			}
		}
	}
}

// wantQuiet checks that no node awaits a block of a sealed key, or goes on fetching its headers.
// Searches for readers do not count, but those that they leave behind can bring listings for another minute.
func (r *theftRun) wantQuiet() {
	r.pass(inReachFor)
	// One that lacks part of the history may still ask each peer again, ever more seldom.
	asks := func(n *node) bool { return r.hosts[n.index].sealed && r.hosts[n.index].asked > 2*len(r.nodes) }
	for began := r.clock.Now(); ; {
		for i := range r.hosts {
			r.hosts[i].asked = 0
		}
		r.pass(inReachFor)
		honest := r.honest()
		i := slices.IndexFunc(honest, asks)
		if i < 0 {
			break
		} else if n := honest[i]; r.clock.Now()-began > log.StaleAfter {
			r.fail("never quiet: node %d has asked %d times in %v", n.index, r.hosts[n.index].asked, inReachFor)
		}
	}
	for _, n := range r.honest() {
		if s := n.Status(); s.BacklogBlocks > 0 {
			r.fail("still awaited: node %d says %+v", n.index, s)
		}
	}
}

// join starts a node anew in a calm network. Once it is ready, it must hold each retained block that is owed from its checkpoint on.
func (r *theftRun) join() {
	n := r.nodes[[]int{joinerNode, joinerNode, hiddenNode, hidingNode, firstTrusted}[r.rand.IntN(5)]]
	r.replaceDisk(n)
	for waited := time.Duration(0); !n.Ready(); waited += 100 * time.Millisecond {
		if r.pass(100 * time.Millisecond); waited > inReachFor {
			r.fail("start hangs: node %d says %+v", n.index, n.Status())
		}
	}
	for _, h := range r.owed() {
		if !r.hasExpired(h) && h.Seq >= n.Store.Base(h.Producer) && h.Label == "" && !h.Replaces && !n.holds(h) && r.provable(h) {
			r.fail("ready early: node %d lacks %s, and says %+v", n.index, describe(h), n.Status())
		}
	}
	r.wantDelivered(n)
	r.wantQuiet()
}

// provable reports whether honest nodes hold a block's body, and for a sealed key the headers that link it to the end or to the end's parent.
func (r *theftRun) provable(h *block.Header) bool {
	honest := r.honest()
	if !slices.ContainsFunc(honest, func(n *node) bool { return n.hasBytes(h) }) {
		return false
	}
	if h.Producer != r.key || r.end == nil {
		return true
	}
	named := r.ancestry(r.end)
	for _, above := range r.owned {
		held := func(n *node) bool { return n.holds(above) }
		if above.Seq > h.Seq && above.Seq < r.end.Seq && named[above.Lineage()] && !slices.ContainsFunc(honest, held) {
			return false
		}
	}
	return true
}

// theftReader is an application that follows both keys from their first blocks, and keeps a cursor.
type theftReader struct {
	run    *theftRun
	at     *node
	store  *store.Store // that open reads from
	open   *stream.Follower
	cursor stream.Cursor
	// got has the blocks that came, and says of each whether it was accepted.
	got  map[store.Position]bool
	gaps []stream.Missing
}

func (r *theftRun) newReader(at *node) *theftReader {
	return &theftReader{run: r, at: at, got: map[store.Position]bool{}}
}

func (s *theftReader) move(to *node) { s.at, s.open = to, nil }

func (s *theftReader) read() {
	if s.at.env == nil || s.at.Paused {
		return
	}
	if s.open == nil || s.store != s.at.Store {
		s.store, s.open = s.at.Store, stream.Follow(s.at.Store, s.cursor)
		s.open.ShareWaits(s.run.hosts[s.at.index].waits)
	}
	for s.open != nil {
		e, ok, err := s.open.NextBody()
		if err != nil {
			s.run.fail("stream failed at node %d: %v", s.at.index, err)
		}
		if !ok {
			return
		}
		s.take(&e)
	}
}

func (s *theftReader) take(e *stream.Event) {
	r := s.run
	switch {
	case e.Kind == stream.Gap:
		s.open = nil
		if !s.acceptsGap(e) {
			return
		}
	case e.Kind.HasBlock():
		accepted, had := s.got[idOf(e.Header)]
		switch {
		case e.Kind == stream.Block && e.Seq != s.cursor.At(e.Producer).Seq+1 && len(r.forged) == 0:
			r.fail("out of order: %s at node %d", describe(e.Header), s.at.index)
		case had && !e.Possible:
			r.fail("unmarked repeat: %s at node %d", describe(e.Header), s.at.index)
		case e.Kind != stream.Rejected && crypto.Sum(e.Body) != e.Header.Hash:
			r.fail("corrupt: %s at node %d", describe(e.Header), s.at.index)
		}
		s.got[idOf(e.Header)] = accepted || e.Kind != stream.Rejected
	}
	s.cursor = s.cursor.After(e)
}

// acceptsGap goes on without blocks that nobody can supply. For any other it asks again, since their holders may be away.
func (s *theftReader) acceptsGap(e *stream.Event) bool {
	r := s.run
	for _, h := range r.owed() {
		if h.Producer == e.Producer && e.Seq <= h.Seq && h.Seq <= e.Last && !r.hasExpired(h) && r.provable(h) {
			return false
		}
	}
	r.note("  a reader at node %d accepts a gap from %d to %d", s.at.index, e.Seq, e.Last)
	s.gaps = append(s.gaps, stream.Missing{Producer: e.Producer, First: e.Seq, Last: e.Last})
	r.lastGap = r.clock.Now()
	return true
}

// lacking returns an owed block that has neither come nor been named by a gap. One with a good label must come as accepted,
// and one that the node's judge rejects comes once an accepted one follows it.
func (s *theftReader) lacking() *block.Header {
	owed := s.run.owed()
	for _, h := range owed {
		follows := func(next *block.Header) bool {
			return next.Producer == h.Producer && next.Seq > h.Seq && next.Label == ""
		}
		if h.Label == "bad" && s.run.judged(s.at) && !slices.ContainsFunc(owed, follows) {
			continue
		}
		accepted, had := s.got[idOf(h)]
		told := func(gap stream.Missing) bool {
			return gap.Producer == h.Producer && gap.First <= h.Seq && h.Seq <= gap.Last
		}
		if !accepted && (!had || h.Label == "") && !slices.ContainsFunc(s.gaps, told) {
			return h
		}
	}
	return nil
}
