package catchup

import (
	"maps"
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/peers"
	"github.com/larkcast/larkcast/internal/core/chain/quorum"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Endings decides which blocks the node takes of a key that has left the producers.
//
// Nothing in a block proves when it was signed. So such a key is open for one retention, in which the node catches up on
// it as on any other. Time in an initial sync does not count. Then it is sealed, and the node takes only what a hash names: see
// endings_proof.go. The lists can seal a key at once, and open it again only by making it a producer: see store.KeyState.
// No number of peers can do either,
// but the trusted nodes can add to the lists: see Agreement.
//
// Invariant: of a sealed key the node takes only what a hash names. Peers' word can give a gap there, and never a block.
type Endings struct {
	ground
	agreement *Agreement

	closures  log.Slot[closure]
	dropped   map[wire.Producer]ident.Key // producers of this run that are in no list any more
	evictions map[ident.Key]eviction
	excluding []*log.Log
	proving   []*log.Log // those whose proofs have guides
	polling   []*log.Log // those with labels to ask about
	// shown is the logs with a header that waits for the seals.
	shown []*log.Log
	// reviewed is the time by which keys are sealed. A sleep is known only at the next review, and must seal none.
	reviewed env.Time
}

// closure is what is known of one such history.
type closure struct {
	// end is the highest number that a peer has offered while the key was open.
	end uint64
	// overrun is the highest number beyond its named end that most contacts have held in that time. overrunBy has what each holds.
	overrun   uint64
	overrunBy map[ident.Key]uint64
	proof     proof
	labels    labelPoll
	// shown is the highest header that peers have shown while seals were awaited.
	shown *block.Header
	// beyond is a block above LastTaken, and unnamed a lower one. The log is in Endings.excluding while either is set.
	beyond, unnamed *Exclusion
	// sentryBase is the lowest base of a sentry's, as of sentryHeard.
	sentryBase  uint64
	sentryHeard env.Time
}

// newEndings returns an Endings for a node that is starting.
func newEndings(g ground, agreement *Agreement) *Endings {
	return &Endings{
		ground: g, agreement: agreement, reviewed: g.node.Started,
		dropped: map[wire.Producer]ident.Key{}, evictions: map[ident.Key]eviction{},
	}
}

// NoteDepartures gives each key the state that follows from the node's lists, which are new. It comes before the logs are classified.
func (es *Endings) NoteDepartures(earlierProducers []ident.Key) {
	n := es.node.Network
	for _, key := range n.Unlisted(earlierProducers) {
		if len(es.dropped) < log.MaxTracked {
			es.dropped[wire.ProducerOf(key)] = key
		}
	}
	es.node.Store.NoteLists(n, es.agreement.OnlyQuoted, es.node.Now())
}

// Review lets the open keys' time run, unless the node is in an initial sync.
func (es *Endings) Review() {
	now := es.node.Now()
	if es.node.Sync.Starting() {
		es.node.Store.PutOffSeals(now-es.reviewed, now)
	}
	es.reviewed = now
	es.reviewShown()
	es.reviewProofs()
	es.reviewLabels()
	es.reviewEvictions()
}

// Sealed reports whether only the blocks are taken that a hash names. A node behind sentries goes by their time instead of
// its own, since it gets only what they have taken.
func (es *Endings) Sealed(l *log.Log) bool {
	return l.Sealed || es.expired(l) && !es.node.Table.BehindSentries()
}

// expired reports whether a key has left, and has had its time.
func (es *Endings) expired(l *log.Log) bool {
	return l.Closed() && es.reviewed >= es.node.Store.SealTime(l.Key)
}

// NoteClosed follows a key's departure. end is the highest number that the node awaits of it, or zero.
func (es *Endings) NoteClosed(l *log.Log, end uint64) {
	closed := es.closures.Of(l)
	closed.end, closed.overrun, closed.overrunBy = end, 0, nil
}

// NoteHead takes a peer's head of a key that has a log.
func (es *Endings) NoteHead(l *log.Log, r *peers.Row, h wire.Head) {
	es.noteEviction(l, r, h)
	es.noteOverrun(l, r, h)
	es.SeekExcluded(r, h)
	if es.node.Table.BehindSentries() && h.Base <= es.sentriesHoldFrom(l) {
		closed := es.closures.Of(l)
		closed.sentryBase, closed.sentryHeard = h.Base, es.node.Now()
	}
}

// noteOverrun counts the peers that have retired an open key too, and hold blocks beyond its end. Trusted nodes, if any are listed, say that instead.
func (es *Endings) noteOverrun(l *log.Log, r *peers.Row, h wire.Head) {
	if l.Retired == nil || !h.Closed || es.Sealed(l) || h.Through < h.Base || h.Through <= es.LastTaken(l) || len(es.node.Trust.Listed()) > 0 {
		return
	}
	witnesses, needed := es.node.Witnesses()
	closed, kept := es.closures.Of(l), map[ident.Key]uint64{}
	for _, w := range witnesses {
		if kept[w.Key] = closed.overrunBy[w.Key]; w == r.Peer {
			kept[w.Key] = h.Through
		}
	}
	most, _ := quorum.Highest(slices.Collect(maps.Values(kept)), needed)
	closed.overrun, closed.overrunBy = max(closed.overrun, most), kept
	es.heads.CompareClosed()
}

// sentriesHoldFrom returns the lowest base that a sentry has lately shown, or else the node's own.
func (es *Endings) sentriesHoldFrom(l *log.Log) uint64 {
	if closed := es.closures.Of(l); closed.sentryBase != 0 && es.node.Now()-closed.sentryHeard < log.GoneAfter {
		return min(closed.sentryBase, es.logs.Base(l))
	}
	return es.logs.Base(l)
}

// heeds reports whether a peer's offer is enough for the blocks of an open key. That stops no thief, but a
// producer that has not heard of its removal.
func (es *Endings) heeds(l *log.Log, cl *peers.Claim) bool {
	return cl.Backs(l) && (cl.Closed || !es.expired(l)) && !es.Undecided(l)
}

// Undecided reports whether the trusted nodes may be about to say that an open key is sealed. None of its blocks is taken until then.
func (es *Endings) Undecided(l *log.Log) bool {
	return es.agreement.Awaited() && l.Closed() && !es.Sealed(l)
}

// AwaitsSeals reports whether they may be about to seal a key that the node lists as a producer. Blocks are fetched meanwhile, but not saved.
func (es *Endings) AwaitsSeals() bool { return es.agreement.holdsBlocks() }

// KeepShown keeps a genuine header from a peer as its producer's latest. That one stands for the end of a seal which names none,
// so it waits for the seals as blocks do. A header of the node's own key cannot wait, since it uses up a number.
func (es *Endings) KeepShown(l *log.Log, h *block.Header) {
	if l.Closed() || !es.AwaitsSeals() || es.node.Signs(l.Key) {
		es.logs.KeepLatest(l, h)
		return
	}
	closed := es.closures.Of(l)
	if closed.shown == nil {
		es.shown = append(es.shown, l)
	}
	if h.Outranks(closed.shown) {
		closed.shown = new(*h)
	}
}

func (es *Endings) reviewShown() {
	if es.AwaitsSeals() {
		return
	}
	for _, l := range es.shown {
		closed := es.closures.Of(l)
		if es.Permits(l, closed.shown) {
			es.logs.KeepLatest(l, closed.shown)
		} else if l.Base > 1 { // the base may have risen on it, and other nodes' bases need a header too
			es.node.Store.KeepWitness(closed.shown)
		}
		closed.shown = nil
	}
	es.shown = nil
}

// SeekEnd follows what peers hold of an open key. Once time has sealed a retired one, streams get a gap for the blocks
// below its end that cannot be had, as the store sees to under a list's seal.
func (es *Endings) SeekEnd(l *log.Log) {
	if leases := es.node.Store.Leases; l.Retired != nil && es.Sealed(l) && l.Through+1 < l.Retired[0].Seq && !leases.FetchedOnRequest(l.Key, l.Through+1) {
		leases.SetEvictedElsewhere(l.Key, l.Retired[0].Seq-1)
	}
	if !l.Former || es.Sealed(l) {
		return
	}
	closed := es.closures.Of(l)
	for _, cl := range es.heads.Claims(l) {
		if es.heeds(l, cl) {
			closed.end = max(closed.end, cl.Last())
		}
	}
}

// Ignores reports whether a header that a peer has listed is of an undecided key, or is another version of an
// open key's block and the peer is not heeded.
func (es *Endings) Ignores(l *log.Log, from *peer.Peer, h *block.Header) bool {
	if !l.Closed() || es.Sealed(l) {
		return false
	}
	further := h.Seq < es.logs.LowestNeeded(l) || len(es.node.Store.Headers(l.Key, h.Seq)) > 0
	heeded := func(cl *peers.Claim) bool { return cl.Row.Peer == from && es.heeds(l, cl) }
	return es.Undecided(l) || further && !slices.ContainsFunc(es.heads.Claims(l), heeded) && !es.named(l, h)
}

// LastTaken returns the highest number that the node takes of a producer that may not publish any more.
// An end without a seal may have been read on a node that lagged, so it does not cut off what enough others hold.
func (es *Endings) LastTaken(l *log.Log) uint64 {
	if l.Unlisted {
		return l.Through
	}
	last := l.Top
	if l.Retired != nil {
		last = l.Retired[0].Seq
	}
	if agreed := es.agreedEnds(l); len(agreed) > 0 {
		last = max(last, agreed[0].Seq)
	}
	switch {
	case es.Sealed(l):
		return last
	case l.Retired != nil:
		return max(last, es.closures.Of(l).overrun)
	}
	return max(last, es.closures.Of(l).end)
}

// agreedEnds returns the ends that enough trusted nodes hold. Those of a key that a list has sealed may be a thief's.
func (es *Endings) agreedEnds(l *log.Log) []network.Retired {
	if l.Sealed {
		return nil
	}
	return es.agreement.held[l.Key]
}

// Ceiling returns the highest number for which peers are asked. What they offer raises LastTaken only for an open key with no named end.
func (es *Endings) Ceiling(l *log.Log) uint64 {
	if l.Retired == nil && !es.Sealed(l) {
		return log.MaxSeq
	}
	return es.LastTaken(l)
}

// Changed returns when the node may last have come to need other blocks of a sealed key.
func (es *Endings) Changed(l *log.Log) env.Time { return max(l.Changed, es.proofOf(l).changed) }

// Whole reports whether the node has a body for each number of a closed history, and the way down from each named end to its base.
func (es *Endings) Whole(l *log.Log) bool {
	s := es.node.Store
	if l.Through < es.LastTaken(l) || s.FirstWithoutBody(l.Key, l.Base) != 0 {
		return false
	}
	broken := func(end network.Retired) bool {
		return end.Seq >= l.Base && !slices.ContainsFunc(s.Headers(l.Key, end.Seq), func(top *block.Header) bool {
			return end.Names(top) && slices.ContainsFunc(s.Headers(l.Key, l.Base), func(first *block.Header) bool { return s.DescendsFrom(top, first) })
		})
	}
	return !slices.ContainsFunc(l.Retired, broken) && (l.Retired != nil || l.Unlinked == log.Print{})
}

// Ends reports whether the lists name h as the end of a branch.
func (es *Endings) Ends(l *log.Log, h *block.Header) bool {
	return slices.ContainsFunc(l.Retired, func(r network.Retired) bool { return r.Names(h) })
}

// Permits reports whether a header stays within the history of a producer that may not publish any more.
func (es *Endings) Permits(l *log.Log, h *block.Header) bool {
	return !l.Closed() || h.Seq <= es.LastTaken(l) && (!es.Sealed(l) || es.proven(l, h))
}
