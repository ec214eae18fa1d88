package catchup

import (
	"maps"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/peers"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// This file picks the one producer that an initial sync does not wait for.

const (
	// Of one of several active producers, a backlog whose headers add up to more than spareBacklog bytes is not waited for,
	// if it cannot have been confirmed.
	spareBacklog = 256 << 20
	// Nor is one that is still coming spareAfter after the quorum formed, if it cannot have been confirmed.
	spareAfter = time.Minute
)

// sparing is the one producer that an initial sync does not wait for, if log is set.
type sparing struct {
	log   *log.Log
	cause SpareCause
}

// SpareCause is why an initial sync does not wait for a producer.
type SpareCause string

// The causes, as the log gives them.
const (
	LargeBacklog   SpareCause = "the large backlog"
	DeferredBlocks SpareCause = "the deferred blocks"
	SurplusBlocks  SpareCause = "the blocks over the share"
)

// toSpare picks the producer to spare, among those beside which another is active: the first that has outgrown its share or has a long backlog,
// or else the one whose deferred blocks keep most claims open.
func (tr *Tracker) toSpare() (spared sparing) {
	most := 0
	for _, l := range tr.heads.Claimed() {
		if !tr.oneOfSeveral(l.Key) {
			continue
		}
		if tr.limiter.Outgrown(l) && !tr.limiter.Greedy(l) { // any number of greedy ones are left out anyway
			return sparing{l, SurplusBlocks}
		}
		if !tr.node.Signs(l.Key) && tr.longBacklog(l) && slices.ContainsFunc(tr.heads.Claims(l), func(cl *peers.Claim) bool { return !tr.overLimit(l, cl) }) {
			return sparing{l, LargeBacklog}
		}
		if held := log.Count(tr.heads.Claims(l), func(cl *peers.Claim) bool { return tr.onlyDeferred(l, cl) }); held > most {
			spared, most = sparing{l, DeferredBlocks}, held
		}
	}
	return spared
}

// longBacklog reports whether what the node has missed of a producer is too large to wait for, or comes too slowly. Nothing
// tells a hostile key's backlog from an honest one's, so that counts only against blocks that nobody was promised.
func (tr *Tracker) longBacklog(l *log.Log) bool {
	s := tr.start
	slow := tr.sync.Reached(log.Waiting) <= tr.node.Now()-spareAfter && tr.wants.Owes(l, 0, s.named[l])
	return (slow || tr.missedBytes(l) > spareBacklog) && !tr.mayBeConfirmed(l)
}

// mayBeConfirmed reports whether enough nodes for a confirmation may have had the blocks of a producer that this one lacks.
// Only a ready peer's answer shows that it has not: any other may have lost its disk.
func (tr *Tracker) mayBeConfirmed(l *log.Log) bool {
	// A single listed node that may have had them settles nothing: the other that confirmed them may deny it.
	if claiming, possible, needed := tr.listedReplicas(l); needed && (possible == 0 || claiming >= log.Seconded) {
		return possible > 0
	}
	replicas := map[ident.Key]bool{}
	for _, known := range tr.memory.Others() {
		replicas[known.Key] = true
	}
	if len(replicas) == 0 || replicas[ident.Key{}] {
		return true // it cannot tell who is missing
	}
	for _, r := range tr.heads.Rows() {
		replicas[r.Peer.Key] = !r.Ready
	}
	for _, cl := range tr.heads.Claims(l) {
		replicas[cl.Row.Peer.Key] = replicas[cl.Row.Peer.Key] || cl.OffersMore(l)
	}
	replicas[tr.node.Self] = true // its disk may be an old one
	maps.DeleteFunc(replicas, func(key ident.Key, may bool) bool { return !may || key == l.Key })
	return len(replicas) >= tr.node.Network.Confirmations
}

// overLimit reports whether a producer's limits keep out what a claim names.
func (tr *Tracker) overLimit(l *log.Log, cl *peers.Claim) bool {
	return tr.limiter.Greedy(l) && (tr.limiter.LimitOf(l) == log.OverShare || cl.OverLimit)
}

// onlyDeferred reports whether a claim waits only for an application that has taken none of the missed blocks for ServiceWindow.
func (tr *Tracker) onlyDeferred(l *log.Log, cl *peers.Claim) bool {
	return tr.start.taking.Lasted(tr.node.Env, log.ServiceWindow) && tr.pursuer.OnlyDeferred(l, cl, tr.node.Now()-log.ServiceWindow)
}

// spares reports whether the initial sync does without a block for its producer's sake.
func (tr *Tracker) spares(w *Want) bool {
	spared := tr.start.spared
	return w.Log == spared.log && (spared.cause != DeferredBlocks || w.Deferred || tr.wants.Yields(w)) || tr.limiter.Greedy(w.Log)
}

// missedBytes returns the bytes that a producer's signed headers prove the node to have missed: those that it has
// saved in this start, and those that it awaits. Of blocks that it has yet to list it knows no size.
func (tr *Tracker) missedBytes(l *log.Log) int64 {
	s := tr.start
	bytes := s.fetched[l]
	for _, w := range tr.wants.Of(l) {
		if w.Owed() && w.Published() < s.since {
			bytes += int64(w.Header.Size)
		}
	}
	return bytes
}

// Spared returns the producer that the last start did not wait for, or nil, and why.
func (tr *Tracker) Spared() (*log.Log, SpareCause) { return tr.spared.log, tr.spared.cause }

// sparing returns what the present initial sync spares, or else the last one.
func (tr *Tracker) sparing() sparing {
	if tr.start != nil {
		return tr.start.spared
	}
	return tr.spared
}
