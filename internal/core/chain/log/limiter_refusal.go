package log

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// Limit says why a producer's blocks wait.
type Limit string

// The limits.
const (
	OverRate  Limit = "rate"
	OverShare Limit = "share"
)

// Limited is a producer whose blocks this node has lately refused.
type Limited struct {
	Producer ident.Key
	Limit    Limit
}

// LimitOf returns the limit for which a producer's blocks have lately been refused, or "".
func (lm *Limiter) LimitOf(l *Log) Limit {
	use := lm.usages.Of(l)
	if use.pardoned || lm.node.Now()-use.limitedAt >= limitedFor {
		return ""
	}
	return use.limit
}

// Greedy reports whether a producer is over its limits by its own doing, so that its blocks must not keep the
// node from being ready. On a disk that is nearly full every producer is over its share.
func (lm *Limiter) Greedy(l *Log) bool {
	limit := lm.LimitOf(l)
	if limit == OverRate && lm.node.Sync.Starting() && lm.inBacklog(l, l.Through+1) {
		return false // the limit does not keep that block out, so the initial sync waits for it
	}
	return limit == OverRate && !lm.node.Signs(l.Key) || lm.Outgrown(l) && lm.usages.Of(l).roomy
}

// Outgrown reports whether another node's key is over its share of a store that is not nearly full.
func (lm *Limiter) Outgrown(l *Log) bool {
	if lm.LimitOf(l) != OverShare || lm.node.Signs(l.Key) {
		return false
	}
	mayYetFit := lm.node.Sync.Starting() && lm.node.Now() < lm.rests.Of(l).growsUntil
	return !mayYetFit && lm.usages.Of(l).outgrown
}

// Refusing reports whether a producer's blocks are being refused for a limit right now.
func (lm *Limiter) Refusing(l *Log, limit Limit) bool {
	use := lm.usages.Of(l)
	return use.limit == limit && lm.node.Now()-use.limitedAt <= 2*time.Second
}

// NoteLimited takes note that a genuine header was refused.
func (lm *Limiter) NoteLimited(l *Log, h *block.Header, limit Limit) {
	use := lm.usages.Of(l)
	if use.limit == "" || lm.node.Now()-use.limitedAt >= limitedFor {
		use.limitedSince = lm.node.Now()
	}
	if use.limit == "" {
		lm.marks = append(lm.marks, l)
	}
	use.limit, use.limitedAt = limit, lm.node.Now()
	use.pardoned = false
	if limit == OverShare {
		use.outgrown, use.roomy = !lm.node.Store.NearlyFull() && !lm.node.StartAwaitsPruning(), lm.node.Store.Roomy(h)
		lm.node.PruneSoon()
	}
}

// Limited returns the producers whose blocks wait for a limit.
func (lm *Limiter) Limited() (all []Limited) {
	lm.marks = slices.DeleteFunc(lm.marks, func(l *Log) bool {
		if l.Unlisted || lm.LimitOf(l) == "" {
			lm.usages.Of(l).limit = ""
			return true
		}
		all = append(all, Limited{l.Key, lm.usages.Of(l).limit})
		return false
	})
	return all
}

// ShareDisk tells the store who shares it.
func (lm *Limiter) ShareDisk() {
	n := lm.node.Network
	retired := make([]ident.Key, len(n.Retired))
	for i, r := range n.Retired {
		retired[i] = r.Key
	}
	lm.node.Store.SetProducers(len(n.Producers), n.IsProducer, retired...)
	lm.node.Store.NoteList(n.Producers, lm.node.Now())
	for r := range lm.rests.All() {
		r.notOwed = 0
	}
}

// NoteRefused is NoteLimited for a header of some age that has not been taken.
func (lm *Limiter) NoteRefused(l *Log, h *block.Header, age time.Duration, limit Limit) {
	lm.NoteLimited(l, h, limit)
	if now := lm.node.Now(); limit == OverShare && !l.Closed() && age < min(LateAfter, now-lm.node.Started) {
		lm.node.Store.NoteOutgrown(l.Key, now)
	}
	u := lm.usages.Of(l)
	u.refused = max(u.refused, h.Seq)
}

// Marked reports whether a header as high as h was refused for a limit within the last second.
func (lm *Limiter) Marked(l *Log, h *block.Header, limit Limit) bool {
	u := lm.usages.Of(l)
	return lm.LimitOf(l) == limit && lm.node.Now()-u.limitedAt < time.Second && h.Seq <= u.refused
}

// HighestRefused returns the highest number of a producer that was refused for a limit.
func (lm *Limiter) HighestRefused(l *Log) uint64 { return lm.usages.Of(l).refused }

// LastLimited returns when one of a producer's blocks was last refused.
func (lm *Limiter) LastLimited(l *Log) env.Time { return lm.usages.Of(l).limitedAt }

// ShareFull reports whether some producer's blocks wait because the disk is nearly full.
func (lm *Limiter) ShareFull() bool {
	return slices.ContainsFunc(lm.marks, func(l *Log) bool { return lm.LimitOf(l) == OverShare && !lm.Greedy(l) })
}
