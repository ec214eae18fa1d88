package store

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/consumer"
	"github.com/larkcast/larkcast/internal/storage/position"
)

// shortHold is how long a nearly full store keeps a block that was already old when it came, so
// that followers see it. With room, it keeps every block for the window, whatever age a peer gave it.
const shortHold = 5 * time.Minute

// retention decides which blocks go, and takes them out of the index. It does no I/O.
//
// Invariant: no block goes that a consumer, or the caller of Prune, has a claim on.
type retention struct {
	index         *index
	space         *space
	consumers     *consumer.Registry
	network       position.Network
	salt          atomic.Uint32 // see SaltPositions
	window, grace time.Duration

	atPeers  map[ident.Key]PeersRange
	astray   []string    // the consumers that were, at the last Prune
	tracing  []ident.Key // likewise
	doubtful []ident.Key // likewise: see awaitsPeers
}

// outdated returns the number up to which a producer's blocks may make room, though the store's clock, which stands
// while the node is down, has not let them expire. Peers and the wall clock can each be wrong, so both must agree.
// Peers that keep a block past the window may be archives, so it then goes once its grace is over.
func (r *retention) outdated(h *history) (through uint64) {
	peers := r.atPeers[h.beforeBase.Producer]
	start := max(peers.First, peers.Start)
	if start <= 1 || !r.pressed() {
		return 0
	}
	total := r.index.downtime(env.Never)
	for e := range h.entries.visit(0, start) {
		if r.staysAlone(e) {
			continue
		}
		held := r.index.clock - e.Saved + total - r.index.downtime(e.Saved)
		age := held + e.Age + e.Downtime
		archived := e.Header.Seq >= peers.First
		if held < min(r.window, shortHold) && r.awaitsFollowers(e, archived) || age < r.window || archived && age < r.window+r.grace {
			return min(through, e.Header.Seq-1)
		}
		through = e.Header.Seq
	}
	return through
}

// awaitsFollowers reports whether a block needs its shortHold. One that came past the window does not once the streams
// that handed it over are done with it. If none has, and most peers archive it, a later one has it fetched again.
func (r *retention) awaitsFollowers(e *entry, archived bool) bool {
	return !r.index.camePastWindow(e) || !e.delivered.done() && (e.delivered.streams > 0 || !archived)
}

func (x *index) camePastWindow(e *entry) bool { return e.Age+e.Downtime >= x.window }

// goesOnceDelivered reports whether retention asks what streams have done with a block.
func (q *Leases) goesOnceDelivered(header *block.Header) bool {
	q.mu.RLock()
	defer q.mu.RUnlock()
	h := q.index.of(header.Producer)
	return header.Seq <= h.unasked() || slices.ContainsFunc(h.versions(header.Seq), q.index.camePastWindow)
}

// pressed reports whether outdated blocks are to make room. A key's share depends on what the others hold.
func (r *retention) pressed() bool { return r.space.short() || r.space.refused }

// awaitsPeers reports whether a producer's oldest block is past retention by the wall clock alone, and would make room if peers agreed.
func (r *retention) awaitsPeers(h *history, released uint64) bool {
	for e := range h.entries.visit(0, noEnd) {
		if !r.staysAlone(e) {
			return r.pressed() && e.Header.Seq <= released && r.young(e) && r.index.ageWithDowntime(e) >= r.window+r.grace
		}
	}
	return false
}

// dropExpired takes the lock for one producer at a time, so that no query waits for all.
func (r *retention) dropExpired(mu sync.Locker, all []*history, keep []Position) {
	var (
		tracing  []ident.Key
		doubtful []ident.Key
		laggards = map[string]bool{}
		astray   = map[string]bool{}
	)
	for _, h := range all {
		mu.Lock()
		r.index.resolveLoose(h)
		outdated, released := r.outdated(h), r.released(h, keep)
		expired := max(r.expired(h), outdated)
		r.dropThrough(h, min(outdated, released), r.staysAlone)
		r.dropThrough(h, min(expired, released), func(e *entry) bool { return r.young(e) || r.staysAlone(e) })
		r.index.ageWanted(h)
		r.space.leaseForConsumers(h)
		r.dropFetched(h, released)
		r.expireEvicted(h)
		r.index.storeEnds(h)
		h.prunings.forget(r.index.clock - r.window)
		r.index.releaseAside(h, released, func(a *aside) bool { return r.index.clock-a.Saved >= r.window+r.grace })
		h.laggards, h.tracing = nil, r.beginTraces(h, released)
		if h.tracing {
			tracing = append(tracing, h.beforeBase.Producer)
		}
		if r.awaitsPeers(h, released) {
			doubtful = append(doubtful, h.beforeBase.Producer)
		}
		for name, a := range r.consumers.Set {
			if released < expired && a.Released(h.beforeBase.Producer, r) < expired {
				laggards[name], h.laggards = true, append(h.laggards, a.Seq(h.beforeBase.Producer))
				r.index.touch(h)
			}
			if !h.entries.empty() && a.Astray(h.beforeBase.Producer, r) {
				astray[name] = true
			}
		}
		h.windowStart(r.index.clock, r.window)
		r.index.pack(h)
		mu.Unlock()
	}
	mu.Lock()
	defer mu.Unlock()
	r.space.laggards = slices.Sorted(maps.Keys(laggards))
	r.astray, r.tracing, r.doubtful = slices.Sorted(maps.Keys(astray)), tracing, doubtful
	r.index.conflicts = slices.DeleteFunc(r.index.conflicts, func(c Conflict) bool {
		return len(r.index.of(c.Producer).versions(c.Seq)) == 0
	})
}

// dropFetched makes room, when that is short, by dropping the blocks that were fetched from below the base for a
// stream. It does not wait until they expire: those below a checkpoint may be young, and the stream needs the next ones.
func (r *retention) dropFetched(h *history, released uint64) {
	if r.space.roomFor(h) >= r.space.capacity()/minSegments && !r.space.awaitsRoom(h) {
		return
	}
	r.dropThrough(h, min(h.beforeBase.Seq, released), func(e *entry) bool {
		passed := e.delivered.done() && !h.leased(e.Header.Seq)
		owed := r.index.skipped(h, e.Header.Seq) && !h.skip.Expired // to the node itself
		return !e.old || owed || !passed && r.index.clock-e.Saved < min(r.window, shortHold)
	})
}

// expireEvicted raises a base over the evicted blocks once retention would have dropped them anyway. Until then
// they are a hole, which a peer that kept them can fill.
func (r *retention) expireEvicted(h *history) {
	refetched := h.entries.lastBelow(h.evicted.Seq+1) != nil
	if h.evicted.Seq > h.beforeBase.Seq && !refetched && r.index.clock-h.evictedAt >= r.window+r.grace {
		h.beforeBase = h.evicted
		r.index.markUnwritten(h)
		r.index.touch(h)
	}
}

// expired returns the number up to which a producer's blocks are past retention.
func (r *retention) expired(h *history) uint64 {
	retention, minHold := r.window+r.grace, r.window
	if r.space.short() {
		minHold = min(minHold, shortHold)
	}
	var through, overdue, before uint64
	longHeld := h.savedBy(r.index.clock - retention)
	for e := range h.entries.visit(0, noEnd) {
		if r.staysAlone(e) {
			continue
		}
		seq, held := e.Header.Seq, r.index.clock-e.Saved
		// Time spent here carries the base over a hole. An age that a peer told counts only for
		// the block itself, so it never does.
		next := (before == 0 || before == through) && seq <= max(through, h.beforeBase.Seq)+1
		if held >= retention || next && held >= minHold && e.AgeAt(r.index.clock) >= retention {
			through = seq
		}
		if held >= 2*retention {
			overdue = seq
		}
		if before = seq; through != seq && seq > longHeld {
			break
		}
	}
	// Blocks below the base were fetched for a stream, which needs time to read them. Only the oldest blocks
	// can be dropped, so the later ones stay with them, within the same bound as below.
	if r.space.roomFor(h) < r.space.capacity()/minSegments {
		minHold = min(minHold, shortHold)
	}
	for e := range h.entries.visit(0, h.beforeBase.Seq+1) {
		if e.Header.Seq <= through && r.index.clock-e.Saved < minHold && !r.staysAlone(e) {
			through = max(e.Header.Seq-1, overdue)
			break
		}
	}
	// A number that was used again is younger than those above it. They stay with it, so that history
	// has no hole, but only so long: a producer could otherwise keep all its blocks alive.
	for e := range h.entries.visit(h.beforeBase.Seq+1, through+1) {
		if e.AgeAt(r.index.clock) < retention {
			return max(e.Header.Seq-1, overdue)
		}
	}
	return through
}

// released returns the number up to which nobody has a claim on a producer's blocks.
func (r *retention) released(h *history, keep []Position) uint64 {
	through := uint64(MaxSeq)
	for _, a := range r.consumers.Set {
		through = min(through, a.Released(h.beforeBase.Producer, r))
	}
	for _, p := range keep {
		if p.Producer == h.beforeBase.Producer {
			through = min(through, p.Seq)
		}
	}
	return through
}

// young reports whether a block is within retention. It then stays even if the base passes it.
func (r *retention) young(e *entry) bool { return e.AgeAt(r.index.clock) < r.window+r.grace }

// staysAlone reports whether a block that was fetched by itself is still kept for its streams. Those above it need not stay with it.
func (r *retention) staysAlone(e *entry) bool {
	return e.alone && r.index.clock-e.Saved < min(r.window, shortHold) && r.space.short()
}

// dropThrough drops a producer's blocks up to a number, apart from those that stay, and moves its base up to them.
func (r *retention) dropThrough(h *history, seq uint64, stays func(*entry) bool) {
	r.index.releaseAside(h, seq, func(a *aside) bool { return !stays(a.entry) })
	if h.entries.all(0, seq+1, stays) {
		return
	}
	r.index.loosen(h, 0, seq+1)
	passed := h.entries.in(0, seq+1)
	dropped := slices.DeleteFunc(slices.Clone(passed), stays)
	r.recordEnds(h, passed)
	h.prunings.note(dropped, r.index.clock)
	if last := dropped[len(dropped)-1]; !last.old && last.Header.Seq < h.latest.Seq && len(h.versions(last.Header.Seq+1)) == 0 {
		h.noteLoose(last.Header)
		r.index.markUnwritten(h)
	}
	if last := passed[len(passed)-1].Header; last.Seq > h.beforeBase.Seq {
		h.beforeBase, h.pruned = Position{Producer: last.Producer, Seq: last.Seq, Hash: last.Hash}, true
		h.prunedBefore = r.index.clock
		if len(h.versions(last.Seq)) > 1 {
			h.beforeBase.Hash = ident.Hash{}
		}
		r.index.markUnwritten(h)
	} else if !slices.ContainsFunc(passed, func(e *entry) bool { return stays(e) && !r.young(e) }) {
		r.index.noteCleared(h, last.Seq)
	}
	for _, e := range dropped {
		r.index.release(h, e)
	}
	if len(dropped) == len(passed) {
		h.deleteThrough(seq)
	} else {
		for _, e := range dropped {
			h.delete(e)
		}
	}
	h.forgetArrivals(seq, slices.MaxFunc(dropped, func(a, b *entry) int { return cmp.Compare(a.serial, b.serial) }).serial)
	r.index.touch(h)
}

// Evidence, Knows and Now make it the consumer.Node by which acknowledgements are judged.
func (r *retention) Evidence(producer ident.Key) position.Evidence {
	h := r.index.of(producer)
	evidence := position.Evidence{History: held{r, producer, alreadyLocked{}}, Network: r.network, Reach: r.atPeers[producer].Last}
	if h.latest != nil {
		evidence.Reach = max(evidence.Reach, h.latest.Seq)
	}
	return evidence
}

func (r *retention) Now() time.Duration { return r.index.clock }

func (r *retention) Holds(producer ident.Key) bool { return !r.index.of(producer).entries.empty() }

func (r *retention) Covered(p consumer.Proof, first uint64) uint64 {
	for e := range r.index.of(p.Producer).entries.visit(first, p.Through+1) {
		if e.Saved >= p.At {
			return e.Header.Seq - 1
		}
	}
	return p.Through
}

func (r *retention) Knows(producer ident.Key) bool {
	listed := r.index.listed
	return r.index.of(producer).latest != nil || listed != nil && listed(producer)
}
