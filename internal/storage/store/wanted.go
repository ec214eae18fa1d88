package store

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/consumer"
)

// maxFindings is how many ranges of one producer are remembered to be gone.
const maxFindings = 64

const (
	// A block is fetched only while those between it and its asker are fewer than these, in bytes and in number.
	// More lets a fast follower read without pauses, and fetches more for one that has left.
	readAheadBytes  = 8 << 20
	readAheadBlocks = 1024
	// renewWithin is how long an asker has to renew its lease, from the Prune that wakes it.
	renewWithin = 20 * time.Second
	// searchesPerGrace is how often in that time a consumer's blocks that nobody had are sought again.
	searchesPerGrace = 3
	// maxLeases bounds those of one producer. An asker that loses its lease takes another when it is next woken.
	maxLeases = 256
)

// Leases is where streams ask for the blocks that are fetched only on request, and where the chain learns what to
// search for and reports what nobody has. None of it is written to disk.
type Leases struct {
	mu        *sync.RWMutex // the store's, which guards the index
	index     *index
	consumers *consumer.Registry
	update    func(change func()) // changes the index, and wakes the streams
	space     *space
	// reviewed is the consumers' Snapshots when their leases were last set.
	reviewed uint64
}

// lease is an asker's place among the blocks that are fetched only on request. Streams are never closed, so each Prune
// wakes them, and a lease lapses unless Want renews it.
//
// A producer's leases are a queue. The first has the search, until it lacks nothing or yields.
// One that moves to a lower number has got what it queued for, and queues anew.
type lease struct {
	asker   Asker
	seq     uint64        // its next block
	single  bool          // it needs no later block
	only    ident.Hash    // unless it is zero, it needs just that version
	expires time.Duration // by the store's clock; zero until a Prune finds it
}

// Asker numbers those who wait for blocks, in the order in which they came.
type Asker uint64

// finding is a range of blocks that nobody had. It answers only those who had come when the peers were asked,
// because a holder may have returned since.
type finding struct {
	Range
	lastAsker Asker
}

// lostRange is a range of blocks that nobody had at a time, on the store's clock.
type lostRange struct {
	Range
	at time.Duration
}

// NewAsker returns the number of a new follower. No earlier search answers it.
func (q *Leases) NewAsker() Asker {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.index.lastAsker++
	return q.index.lastAsker
}

// unasked returns the number up to which blocks are sought when a follower waits for them: those below the base,
// those that were evicted, and all that a producer is known to have published if it is no longer listed.
// Of a sealed key all ancestors of its end are, since no producer can replace one that is lost, and nothing beyond that end is.
func (h *history) unasked() uint64 {
	last := max(h.beforeBase.Seq, h.evicted.Seq, h.evictedElsewhere)
	if h.unlisted && h.latest != nil {
		last = max(last, h.latest.Seq)
	}
	if d := &h.departure; d.Sealed && len(d.ends) > 0 {
		return min(max(last, d.ends[0].Seq-1), d.ends[0].Seq)
	}
	return last
}

// sought is unasked with the blocks that the node has tried to fetch by itself, and in vain. Followers that wait for those are owed a gap too.
func (h *history) sought() uint64 { return max(h.unasked(), h.unsupplied) }

// SoughtOnRequest reports whether Want begins a search for a block that the store lacks.
func (q *Leases) SoughtOnRequest(producer ident.Key, seq uint64) bool {
	q.mu.RLock()
	defer q.mu.RUnlock()
	return seq <= q.index.of(producer).sought()
}

// SetUnsupplied names the last block of a history whose body no peer supplies, though they have its header. Zero stands for none.
func (q *Leases) SetUnsupplied(producer ident.Key, last uint64) {
	q.update(func() {
		h := q.index.edit(producer)
		h.unsupplied = last
		q.index.touch(h)
	})
}

// SetEvictedElsewhere notes that the peers which know of a history's blocks up to a number no longer have them.
func (q *Leases) SetEvictedElsewhere(producer ident.Key, last uint64) {
	q.update(func() {
		h := q.index.edit(producer)
		if last > h.evictedElsewhere {
			h.evictedElsewhere = last
			q.index.touch(h)
		}
	})
}

// findingOf returns the latest finding that covers a number, or the zero one.
func (h *history) findingOf(seq uint64) finding {
	for _, f := range slices.Backward(h.gone) {
		if f.First <= seq && seq <= f.Last {
			return f
		}
	}
	return finding{}
}

// lackingThrough returns the last number, up to a limit, of the hole that begins at seq.
func (h *history) lackingThrough(seq, limit uint64) uint64 {
	if i := h.rangeFrom(seq); i < len(h.ranges) {
		return min(limit, h.ranges[i].First-1)
	}
	return limit
}

// inReach reports whether a block is near enough to a lease to be fetched, behind bytes that are awaited below it.
// Skipped blocks always are, since the node is owed them.
func (x *index) inReach(h *history, l lease, seq uint64, awaited int64) bool {
	if seq <= l.seq || x.skipped(h, seq) {
		return true
	}
	return !l.single && seq-l.seq < readAheadBlocks && awaited+h.entries.bytesIn(l.seq, seq) < readAheadBytes
}

// wantedAlone reports whether a number is leased, and only by askers that need no later block.
func (h *history) wantedAlone(seq uint64) bool {
	return slices.ContainsFunc(h.leases, func(l lease) bool { return l.seq == seq }) &&
		!slices.ContainsFunc(h.leases, func(l lease) bool { return !l.single })
}

// skipped reports whether a number is among those that the node has given up on, and still takes.
func (x *index) skipped(h *history, seq uint64) bool {
	return h.skip.First <= seq && seq <= h.skip.Last && x.clock < h.skip.Deadline
}

// InReach reports whether the search for a producer's blocks may read ahead to a number, behind bytes that are awaited below it.
func (q *Leases) InReach(producer ident.Key, seq uint64, awaited int64) bool {
	q.mu.RLock()
	defer q.mu.RUnlock()
	h := q.index.of(producer)
	return len(h.leases) > 0 && q.index.inReach(h, h.leases[0], seq, awaited)
}

// Want tells the store which block an asker needs next. If the block is established to be gone, it returns the last
// number of the missing range. Otherwise it leases the blocks from there on that would not be fetched unasked.
func (q *Leases) Want(asker Asker, producer ident.Key, seq uint64) (last uint64, gone bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	h := q.index.of(producer)
	last, gone = h.goneFor(asker, seq)
	q.index.setLease(h, lease{asker: asker, seq: seq}, !gone && seq <= h.sought())
	return last, gone
}

// WantVersions returns those of one producer's blocks that are neither held nor established to be gone, and leases the first
// that would not be fetched unasked. To read ahead from it would bring back blocks that the asker has had,
// and on a small disk they would take the room of those that it waits for. A zero hash stands for any version of a number that is not held.
func (q *Leases) WantVersions(asker Asker, versions ...Position) (open []Position) {
	q.mu.Lock()
	defer q.mu.Unlock()
	h, asked := q.index.of(versions[0].Producer), lease{asker: asker, single: true}
	for _, p := range versions {
		if _, gone := h.goneFor(asker, p.Seq); gone || asker <= h.goneVersions[p] || h.withHash(p.Seq, p.Hash) != nil {
			continue
		}
		if open = append(open, p); asked.seq == 0 && (p.Seq <= h.unasked() || len(h.versions(p.Seq)) > 0) {
			asked.seq, asked.only = p.Seq, p.Hash
		}
	}
	q.index.setLease(h, asked, asked.seq != 0)
	return open
}

// GivenUp reports whether a search in this run has found a block's number gone.
func (q *Leases) GivenUp(p Position) bool {
	q.mu.RLock()
	defer q.mu.RUnlock()
	return slices.ContainsFunc(q.index.of(p.Producer).givenUp, func(r lostRange) bool { return r.First <= p.Seq && p.Seq <= r.Last })
}

// FirstOpen returns the lowest number from one on that is neither held nor established to be gone for an asker.
func (q *Leases) FirstOpen(asker Asker, producer ident.Key, seq uint64) uint64 {
	q.mu.RLock()
	defer q.mu.RUnlock()
	for h := q.index.of(producer); ; {
		seq = h.firstLacking(seq)
		last, gone := h.goneFor(asker, seq)
		if !gone {
			return seq
		}
		seq = last + 1
	}
}

// WantedVersions returns the leased blocks whose numbers are held only in other versions, so that no Hole has them.
// The caller fetches each, or answers with SetVersionGone.
func (q *Leases) WantedVersions() (wanted []Position) {
	q.mu.RLock()
	defer q.mu.RUnlock()
	for _, h := range q.index.wanted {
		for _, l := range h.leases {
			p := Position{Producer: h.beforeBase.Producer, Seq: l.seq, Hash: l.only}
			if l.only != (ident.Hash{}) && len(h.versions(p.Seq)) > 0 && h.withHash(p.Seq, p.Hash) == nil && l.asker > h.goneVersions[p] {
				wanted = append(wanted, p)
			}
		}
	}
	return wanted
}

// QueuedVersions returns the blocks that are leased by their hashes, and whose holes wait behind another's search.
// The caller asks for them by hash meanwhile. Only a search for the hole can find them gone.
func (q *Leases) QueuedVersions() (queued []Position) {
	q.mu.RLock()
	defer q.mu.RUnlock()
	for _, h := range q.index.wanted {
		for i, l := range h.leases {
			if i > 0 && l.only != (ident.Hash{}) && len(h.versions(l.seq)) == 0 && l.asker > h.findingOf(l.seq).lastAsker {
				queued = append(queued, Position{Producer: h.beforeBase.Producer, Seq: l.seq, Hash: l.only})
			}
		}
	}
	return queued
}

// SetVersionGone records that no peer supplies a block. That stands for the askers so far, however seldom they ask,
// or they would have its number fetched again and again.
func (q *Leases) SetVersionGone(p Position) {
	q.update(func() {
		h := q.index.edit(p.Producer)
		if h.goneVersions == nil || len(h.goneVersions) >= maxFindings {
			h.goneVersions = map[Position]Asker{}
		}
		h.goneVersions[p] = q.index.lastAsker
		q.index.touch(h)
	})
}

// goneFor returns the last number of the range from seq on that is established to be gone for an asker.
func (h *history) goneFor(asker Asker, seq uint64) (last uint64, gone bool) {
	if f := h.findingOf(seq); asker <= f.lastAsker && h.firstLacking(seq) == seq {
		return h.lackingThrough(seq, f.Last), true
	}
	return 0, false
}

// setLease takes, renews or ends an asker's lease.
func (x *index) setLease(h *history, asked lease, needed bool) {
	switch i := slices.IndexFunc(h.leases, func(l lease) bool { return l.asker == asked.asker }); {
	case i >= 0 && needed && asked.seq < h.leases[i].seq:
		h.leases = append(slices.Delete(h.leases, i, i+1), asked)
	case i >= 0 && needed:
		h.leases[i] = asked
	case i >= 0:
		h.leases = slices.Delete(h.leases, i, i+1)
	case needed:
		h.leases = env.AppendLatest(h.leases, maxLeases, asked)
		if !h.inWanted {
			h.inWanted, x.wanted = true, append(x.wanted, h)
		}
	}
}

// FetchedOnRequest reports whether a block that the store lacks is fetched only if a follower waits for it.
func (q *Leases) FetchedOnRequest(producer ident.Key, seq uint64) bool {
	q.mu.RLock()
	defer q.mu.RUnlock()
	return seq <= q.index.of(producer).unasked()
}

// Spared reports whether a number lies below a base that the node began at, as a checkpoint's, and did not prune its way to.
func (q *Leases) Spared(producer ident.Key, seq uint64) bool {
	q.mu.RLock()
	defer q.mu.RUnlock()
	h := q.index.of(producer)
	return seq <= h.beforeBase.Seq && !h.pruned
}

// OwesSiblings reports whether the consumers are owed a number's other versions at any age: it is held, and the node has not pruned its way past it.
// Their leases bring only the numbers that are lacking.
func (q *Leases) OwesSiblings(producer ident.Key, seq uint64) bool {
	q.mu.RLock()
	defer q.mu.RUnlock()
	h := q.index.of(producer)
	return len(q.consumers.Set) > 0 && !h.pruned && len(h.versions(seq)) > 0
}

// WantSiblings says that a reader stands at a Spared number. It may have left before a sibling of a lower one came.
func (q *Leases) WantSiblings(producer ident.Key) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.index.wantSiblings(q.index.edit(producer))
}

func (x *index) wantSiblings(h *history) {
	if !h.siblingsWanted && !h.pruned {
		h.siblingsWanted, x.newlyWanted = true, true
	}
}

// SiblingsWanted reports whether there has been such a reader or consumer, and the node has yet to prune.
func (q *Leases) SiblingsWanted(producer ident.Key) bool {
	q.mu.RLock()
	defer q.mu.RUnlock()
	h := q.index.of(producer)
	return h.siblingsWanted && !h.pruned
}

// TakeSiblingsWanted reports whether that has begun for some producer since the last call. The caller then asks peers for their forks.
func (q *Leases) TakeSiblingsWanted() (some bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	some, q.index.newlyWanted = q.index.newlyWanted, false
	return some
}

// Hole is a range of blocks that the store lacks. A follower waits for the first.
type Hole struct {
	Producer ident.Key
	Range
	// LastAsker is the newest follower that a search for them answers, if it begins now.
	LastAsker Asker
}

// Wanted returns, for each producer that has one, a hole that followers wait at and that would
// not be filled unasked. The caller fetches from there, or answers with SetGone.
func (q *Leases) Wanted() (wanted []Hole) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.reviewed != q.consumers.Snapshots {
		q.reviewed = q.consumers.Snapshots
		for _, h := range q.index.inOrder {
			q.space.leaseForConsumers(h)
		}
	}
	q.index.wanted = slices.DeleteFunc(q.index.wanted, func(h *history) bool {
		q.space.leaseForConsumers(h)
		if hole, found := q.index.nextHole(h); found {
			wanted = append(wanted, hole)
		}
		h.inWanted = len(h.leases) > 0
		return !h.inWanted
	})
	return wanted
}

// leaseForConsumers keeps a lease at the lowest block below the base that a consumer is owed, and that was not lately found gone.
// Peers would otherwise prune it before its stream comes. So a holder that returns is asked several times within the grace.
func (p *space) leaseForConsumers(h *history) {
	x := p.index
	hole := p.firstHoleSince(h, x.clock-(x.retention-x.window)/searchesPerGrace)
	owed := hole <= h.beforeBase.Seq
	if owed && h.keeper == 0 {
		p.index.lastAsker++
		h.keeper = p.index.lastAsker
	}
	if !h.siblingsWanted && !h.pruned && p.consumers.Set.LeftBy(h.beforeBase) {
		p.index.wantSiblings(h)
	}
	p.index.setLease(h, lease{asker: h.keeper, seq: hole}, owed)
	p.leaseParent(h)
}

// leaseParent keeps a lease for the consumers on the missing parent of a live block whose number has been pruned.
// Peers list only the end of such a branch.
func (p *space) leaseParent(h *history) {
	x := p.index
	if !h.pruned || len(p.consumers.Set) == 0 {
		return
	}
	if h.tracer == 0 {
		x.lastAsker++
		h.tracer = x.lastAsker
	}
	asked := lease{asker: h.tracer, single: true}
	for _, held := range h.ranges {
		if held.First > h.beforeBase.Seq {
			break
		}
		live := func(e *entry) bool { return x.outlived(h, e) && e.AgeAt(x.clock) <= x.window }
		if _, gone := h.goneFor(h.tracer, held.First-1); !gone && slices.ContainsFunc(h.versions(held.First), live) {
			asked.seq = held.First - 1
		}
	}
	x.setLease(h, asked, asked.seq != 0)
}

// nextHole turns the queue to the first lease that lacks a block in its reach, and returns the hole there.
func (x *index) nextHole(h *history) (Hole, bool) {
	for i, l := range h.leases {
		first := h.firstLacking(l.seq)
		if first <= h.sought() && l.asker > h.findingOf(first).lastAsker && x.inReach(h, l, first, 0) {
			h.leases = slices.Concat(h.leases[i:], h.leases[:i])
			return Hole{h.beforeBase.Producer, Range{first, h.lackingThrough(first, h.sought())}, x.lastAsker}, true
		}
	}
	return Hole{}, false
}

// Yield sends those who wait at a hole to the back of the queue.
func (q *Leases) Yield(hole Hole) {
	q.mu.Lock()
	defer q.mu.Unlock()
	var others, waiting []lease
	h := q.index.edit(hole.Producer)
	for _, l := range h.leases {
		if h.firstLacking(l.seq) == hole.First {
			waiting = append(waiting, l)
		} else {
			others = append(others, l)
		}
	}
	h.leases = slices.Concat(others, waiting)
}

// SetGone records that no peer supplies the blocks of a hole. It is the only cause of a gap.
// The findings are forgotten at a restart, and by the second Prune after the last.
func (q *Leases) SetGone(hole Hole) {
	q.update(func() {
		h := q.index.edit(hole.Producer)
		h.gone = slices.DeleteFunc(h.gone, func(f finding) bool { return f.First == hole.First })
		h.gone = env.AppendLatest(h.gone, maxFindings, finding{hole.Range, hole.LastAsker})
		h.goneStale = false
		h.givenUp = slices.DeleteFunc(h.givenUp, func(r lostRange) bool { return r.Range == hole.Range })
		h.givenUp = env.AppendLatest(h.givenUp, maxFindings, lostRange{hole.Range, q.index.clock})
		q.index.touch(h)
	})
}

// ageWanted is called by each Prune. It ends the old findings and leases, and has the other leases renewed.
func (x *index) ageWanted(h *history) {
	if h.goneStale {
		h.gone = nil
	}
	h.goneStale = true
	if len(h.leases) == 0 {
		return
	}
	for i, l := range h.leases {
		h.leases[i].expires = cmp.Or(l.expires, x.clock+renewWithin)
	}
	h.leases = slices.DeleteFunc(h.leases, func(l lease) bool { return l.expires <= x.clock })
	x.touch(h)
}

// deliveries is what streams have done with a block that was fetched for them.
type deliveries struct {
	streams   uint16 // that have handed it over, up to the type's limit
	consumers uint16 // the most that had yet to acknowledge it then
	unread    uint16 // the streams that left their clients to read the body, less the whole reads since
}

// done reports whether every client that was told of the block has had its body, once the consumers have released it.
func (d deliveries) done() bool { return d.streams > 0 && (d.unread == 0 || d.streams <= d.consumers) }

// Delivered notes that a stream has handed over a block, with its body or without.
func (q *Leases) Delivered(header *block.Header, withBody bool) {
	if !q.goesOnceDelivered(header) {
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	var consumers uint16
	for _, c := range q.consumers.Set {
		if c.Seq(header.Producer) < header.Seq {
			consumers++
		}
	}
	h := q.index.of(header.Producer)
	q.index.loosen(h, header.Seq, header.Seq+1)
	for _, e := range h.versions(header.Seq) {
		if d := e.delivered; e.Header.SameBlock(header) {
			e.delivered = deliveries{max(d.streams, d.streams+1), max(d.consumers, consumers), d.unread}
			if !withBody {
				e.delivered.unread = max(d.unread, d.unread+1)
			}
		}
	}
}

// BodyRead notes that the application has read the whole of a block.
func (q *Leases) BodyRead(header *block.Header) {
	if !q.goesOnceDelivered(header) {
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if e := q.index.of(header.Producer).find(header); e != nil && e.delivered.unread > 0 {
		e.delivered.unread--
	}
}
