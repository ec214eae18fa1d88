package catchup

import (
	"cmp"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/peers"
	"github.com/larkcast/larkcast/internal/core/mesh/ask"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// One producer has maxLists unanswered at a time, since all would bring the same headers. While they bring
	// none, it has maxEmptyLists. Peers that the node did not choose have as many again, apart from the others'.
	maxLists, maxEmptyLists = 2, 16
	// reviewLogs is how many producers one review looks at.
	reviewLogs = 256
)

// NoteHead makes a claim of a peer's head of a listed producer, if it names something that the node lacks. With aim, it becomes the claim's target.
func (pu *Pursuer) NoteHead(l *log.Log, r *peers.Row, h wire.Head, aim bool) {
	if r.Chosen {
		pu.wants.NotePeerBase(l, h.Base)
	}
	cl, grew := pu.heads.ClaimOf(l, r), true
	if cl != nil {
		grew = h.Through > cl.Through
		// The peer gets one more chance, unless the node is waiting for just this claim to expire.
		if cl.Expired() && !pu.node.Sync.Starting() {
			cl.Strikes = peers.MaxStrikes - 1
		}
	} else {
		cl = &peers.Claim{Head: h, Row: r, Agreed: r.AsOf, Served: pu.node.Now()}
		if pu.resting(l, cl) && !pu.disputesBase(l, cl) || !pu.lacks(l, cl, h.Top) || !pu.heads.AddClaim(l, cl) {
			return
		}
	}
	cl.Head, cl.Heard = h, r.Heard
	if pu.rulesOutSiblings(l, &h) {
		cl.Agreed = r.Began
	}
	if grew && pu.node.Sync.AwaitsAnswers(r.Heard) {
		cl.HeldUntil = r.Heard + log.ServiceWindow
	}
	if aim {
		cl.Target, cl.Open = h.Top, !cl.Exhausted()
	}
	if h.Closed && r.Chosen && !cl.Expired() {
		pu.heads.CompareClosed()
	}
	// A number says nothing about versions, but a peer that lacks this one will say so.
	held, _ := pu.wants.Between(l, pu.heads.First(cl), h.Through)
	atTop, _ := pu.wants.Between(l, h.Top, h.Top)
	for _, w := range slices.Concat(held, atTop) {
		byNumber := w.Offered() && w.Header.Seq <= h.Through && !pu.isSibling(w)
		isTip := w.Header.Seq == h.Top && log.PrintOf(w.Header).With(h.Salt) == h.Tip
		holdsTip := h.Top == h.Through && h.Top >= h.Base
		if !h.Passes && (byNumber || isTip && holdsTip) {
			pu.wants.Offer(w, r.Peer)
		}
	}
	if pu.listing(l, r.Chosen) < maxLists {
		pu.pursue(l, cl)
	}
	pu.node.ReviewWithin(log.ReviewEvery)
}

// toList returns what the peer may have up to a number that the node needs and knows no holder of.
func (pu *Pursuer) toList(l *log.Log, cl *peers.Claim, last uint64) (spans []wire.Span, forks bool) {
	if pu.resting(l, cl) {
		return nil, false
	}
	first := pu.heads.First(cl)
	last = min(last, pu.endings.Ceiling(l))
	if cl.Through == l.Through && l.Below == 0 {
		first = l.Through + 2 // the peer has the same hole
	}
	spans = pu.wants.Missing(l, cl.Row.Peer, first, min(last, cl.Last()))
	if cl.Unlinked != l.Unlinked.With(cl.Salt) {
		spans = append(spans, pu.wants.MissingNamed(l)...)
	}
	// A number that is held may be held in another version. One that is not is among the gaps, unless it is a bare header.
	listIfOther := func(seq uint64, print uint32) {
		awaited, _ := pu.wants.Between(l, seq, seq)
		differs := seq >= l.Base && seq <= last && print != 0 && print != pu.logs.Fingerprint(l, seq).With(cl.Salt)
		coming := func(w *Want) bool { return w.Owed() && log.PrintOf(w.Header).With(cl.Salt) == print }
		listed := func(s wire.Span) bool { return s.Last == seq }
		if differs && !slices.ContainsFunc(awaited, coming) && !slices.ContainsFunc(spans, listed) {
			spans = slices.Insert(spans, 0, wire.Span{First: seq, Last: seq})
		}
	}
	if cl.Through <= l.Top {
		listIfOther(cl.Through, cl.Edge)
	}
	if cl.Top <= l.Top || pu.node.Tracks(l.Key) {
		listIfOther(cl.Top, cl.Tip)
	}
	if cl.Through <= last && pu.logs.MayReuseNumber(l, &cl.Head) {
		spans = append(spans, wire.Span{First: cl.Through, Last: cl.Through})
	}
	return spans, last > 0 && l.OtherForks(&cl.Head)
}

// lacks reports whether the peer may have something up to a number that this node needs.
func (pu *Pursuer) lacks(l *log.Log, cl *peers.Claim, last uint64) bool {
	if !pu.disputesBase(l, cl) {
		last = min(last, pu.endings.Ceiling(l))
	}
	if l.Through < min(last, cl.Through) || pu.wants.Owes(l, 0, min(last, cl.Last())) {
		return true
	}
	spans, forks := pu.toList(l, cl, last)
	return len(spans) > 0 || forks
}

// awaits reports whether blocks up to a number are being fetched that the peer may have named.
func (pu *Pursuer) awaits(l *log.Log, cl *peers.Claim, last uint64) bool {
	wants, _ := pu.wants.Between(l, 0, last)
	return slices.ContainsFunc(wants, func(w *Want) bool { return w.Owed() && w.Noted <= cl.Served })
}

// listing counts the unanswered Lists of the peers that the node chose, or else of the others.
func (pu *Pursuer) listing(l *log.Log, chosen bool) int {
	return log.Count(pu.heads.Claims(l), func(cl *peers.Claim) bool { return cl.List.Open() && cl.Row.Chosen == chosen })
}

// pursue asks a claim's peer for headers if it is time to, and reports whether it did.
func (pu *Pursuer) pursue(l *log.Log, cl *peers.Claim) bool {
	now, p := pu.node.Now(), cl.Row.Peer
	if !cl.Idle(now) || cl.Expired() && cl.Asked >= cl.Row.Heard {
		return false
	}
	spans, forks := pu.toList(l, cl, cl.Top)
	if base := pu.bases.BaseToShow(l, cl); base != 0 {
		spans, forks = []wire.Span{{First: base - 1, Last: base}}, false
		if cl.Through < base && base < cl.Top {
			spans = append(spans, wire.Span{First: cl.Top, Last: cl.Top}) // it may have neither
		}
	} else if pu.bases.PutsOff(l, cl) {
		return false
	}
	if !pu.resting(l, cl) {
		spans = slices.Concat(pu.bases.UnreachedToShow(l, cl), spans[:min(len(spans), log.MaxSpans-1)])
	}
	if len(spans) == 0 && !forks {
		if next := l.Through + 1; next <= cl.Through && !pu.wants.Owes(l, next, next) && pu.heads.First(cl) <= next {
			pu.strike(l, cl, peers.EmptyStrikes, true) // there is nothing to ask for that this node would take
		}
		return false
	}
	if !pu.node.Asker.HasRoom(p) || !cl.Row.MayList(now) {
		return false
	}
	if last := min(cl.Last(), pu.endings.Ceiling(l)); cl.Start <= last {
		pu.heads.RequestHeaders(l, p, 0, pu.wants.Newest(l, p, pu.bases.Spared(l), last), false)
		pu.heads.RequestHeaders(l, p, 0, pu.wants.Survey(l, p, last), false)
	}
	if cl.Ahead = nil; cl.Fruitful && len(spans) > 0 && spans[0].First >= l.Base {
		pu.listAhead(l, cl, spans[0].First)
	}
	pu.sendList(l, cl, spans, forks)
	return true
}

// sendList asks once. If that brings nothing, another claim's peer has its turn.
func (pu *Pursuer) sendList(l *log.Log, cl *peers.Claim, spans []wire.Span, forks bool) {
	set, p, nonce := pu.pursuits.Of(l), cl.Row.Peer, pu.node.ListNonce()
	cl.Asked, cl.Fruitful, cl.EmptyAnswer = pu.node.Now(), false, pu.wants.RoomToList(l) || pu.wants.Surveyed(l, cl.Target)
	var patience time.Duration
	if pu.node.Sync.Starting() { // it gives a claim only ServiceWindow, which must hold several tries
		patience = log.ListRetry + cl.Row.Patience()
	}
	cl.List = ask.Ask(pu.node.Asker, p, ask.Question[*wire.Headers]{
		Tries: 1, Delay: log.ListRetry, Patience: patience,
		Send: func() { pu.heads.RequestHeaders(l, p, nonce, spans, forks) },
		Answer: func(m *wire.Headers) ask.Outcome {
			if m.Producer != l.Name || m.Nonce != nonce || !m.End {
				return ask.Unrelated
			}
			cl.List.Cancel() // so that the next has room
			set.emptyList = !cl.Fruitful
			if cl.Fruitful {
				pu.pursue(l, cl)
			} else {
				pu.strike(l, cl, peers.EmptyStrikes, cl.EmptyAnswer)
			}
			return ask.Complete
		},
		Unanswered: func() {
			if p.Heard > cl.Asked {
				set.emptyList = true
				pu.strike(l, cl, 1, false)
			}
		},
	})
}

// strike counts a failure to serve a claim, unless the cause may be that this node has yet to learn
// where the history begins, or has no room for it. empty says that the peer has nothing that the node takes.
func (pu *Pursuer) strike(l *log.Log, cl *peers.Claim, strikes int, empty bool) {
	cl.Paused = pu.node.Now() + log.ListRetry
	couldServe := pu.heads.First(cl) <= l.Through+1 || pu.bases.MoveRefused(l) || pu.bases.BaseToShow(l, cl) != 0 || pu.bases.UnreachedToShow(l, cl) != nil
	if couldServe && pu.node.Sync.Informed() && !pu.limiter.Refusing(l, log.OverShare) {
		if cl.Empties < peers.MaxEmpties {
			cl.Emptied = pu.node.Now()
		}
		cl.Strikes += strikes
		cl.Empties += log.One(empty)
		pu.noteJudging(l, cl)
		if empty {
			pu.noteEmpty(l, cl)
		}
	}
}

// noteJudging notes whether the application has yet to answer for a block that a claim's peer may have named.
func (pu *Pursuer) noteJudging(l *log.Log, cl *peers.Claim) {
	wants, _ := pu.wants.Between(l, 0, cl.Target)
	cl.Judging = cl.Strikes > 0 && slices.ContainsFunc(wants, func(w *Want) bool { return w.Pending && w.Owed() && w.Noted <= cl.Emptied })
}

// servedBy reports whether a listing is progress. That of a survey ends at the target, since a run of rejected blocks may grow for ever.
func servedBy(cl *peers.Claim, got Listing) bool {
	return got.Served || got.Surveyed != 0 && got.Surveyed <= cl.Target
}

// OnJudged takes the part of a peer's answer that has waited for the application's verdict.
func (pu *Pursuer) OnJudged(l *log.Log, lister *peer.Peer, got Listing) {
	cl := pu.heads.ClaimOf(l, pu.heads.Find(lister))
	if cl == nil {
		return
	}
	resumes := !cl.Fruitful && servedBy(cl, got)
	if pu.OnListed(l, cl.Row, got); resumes {
		cl.Paused, pu.pursuits.Of(l).emptyList = 0, false
		pu.pursue(l, cl)
	}
}

// OnListed takes one datagram of a peer's answer to a List.
func (pu *Pursuer) OnListed(l *log.Log, r *peers.Row, got Listing) {
	set, cl, now := pu.pursuits.Of(l), pu.heads.ClaimOf(l, r), pu.node.Now()
	if cl == nil {
		return
	}
	pu.measure(l)
	cl.OverLimit = cl.OverLimit || got.OverLimit
	if got.SiblingFor > 0 {
		set.siblingDue = min(cmp.Or(set.siblingDue, env.Never), now+max(1, log.SettleTime-got.SiblingFor))
	}
	if servedBy(cl, got) {
		cl.Served, cl.Fruitful, cl.Strikes = now, true, 0
	}
	if servedBy(cl, got) || got.Needed {
		cl.Empties, cl.EmptyAnswer = 0, false
	}
}

// ReviewClaims visits the producers that have claims, in turn.
func (pu *Pursuer) ReviewClaims() {
	if len(pu.heads.Claimed()) == 0 {
		return
	}
	respondents := pu.heads.Respondents()
	for range min(len(pu.heads.Claimed()), reviewLogs) {
		pu.turn = (pu.turn + 1) % len(pu.heads.Claimed())
		pu.visit(pu.heads.Claimed()[pu.turn], respondents)
	}
	pu.heads.ForgetUnclaimed()
}

// visit drops a producer's claims that are met, reads the others, and asks about them.
func (pu *Pursuer) visit(l *log.Log, respondents peers.Respondents) {
	set := pu.pursuits.Of(l)
	now := pu.node.Now()
	pu.heads.KeepClaims(l, func(cl *peers.Claim) bool {
		// A peer that has since been silent about the producer had the same as this node.
		return cl.Row.State != peers.Dropped && cl.Heard >= cl.Row.AsOf && !l.Unlisted && pu.lacks(l, cl, cl.Top)
	})
	pu.endings.SeekEnd(l)
	pu.weighParts(l, respondents)
	if !slices.ContainsFunc(pu.heads.Claims(l), func(cl *peers.Claim) bool { return pu.logs.ShowsSibling(l, &cl.Head) }) {
		set.siblingDue = 0
	}
	pu.bases.Review(l, respondents)
	slots := maxLists
	if set.emptyList {
		slots = maxEmptyLists
	}
	room := [2]int{slots - pu.listing(l, false), slots - pu.listing(l, true)}
	slices.SortStableFunc(pu.heads.Claims(l), func(a, b *peers.Claim) int { return cmp.Compare(a.Asked, b.Asked) })
	for _, cl := range pu.heads.Claims(l) {
		if next := l.Through + 1; pu.bases.MoveRefused(l) && pu.heads.First(cl) > next && cl.Idle(now) {
			if spans, _ := pu.toList(l, cl, cl.Top); len(spans) == 0 {
				pu.strike(l, cl, peers.EmptyStrikes, pu.wants.RoomToList(l))
			}
		}
		if kind := log.One(cl.Row.Chosen); (room[kind] > 0 || pu.dueOutOfTurn(cl)) && cl.Row.State != peers.Silent && pu.pursue(l, cl) {
			room[kind]--
		}
		pu.noteJudging(l, cl)
		cl.Open = pu.awaits(l, cl, cl.Target) || !cl.Exhausted() && pu.lacks(l, cl, cl.Target)
	}
}

// pursuit is what the claims on one producer share.
type pursuit struct {
	siblingDue env.Time // from when a sibling that the node lacks is overdue, or zero if it knows of none
	emptyList  bool     // the last List brought nothing

	confirmable uint64 // see countReplica
	replicas    []replica
}

// UnlistedNews reports whether a peer's later answer names blocks whose headers, and so whose ages, are yet to come.
func (pu *Pursuer) UnlistedNews(l *log.Log, cl *peers.Claim) bool {
	if cl.List.Open() {
		return true
	}
	spans, _ := pu.toList(l, cl, cl.Top)
	return len(spans) > 0 && !cl.Exhausted()
}

// OnlyDeferred reports whether nothing keeps a claim from being met but blocks that the application defers, some since before a time.
func (pu *Pursuer) OnlyDeferred(l *log.Log, cl *peers.Claim, since env.Time) bool {
	next := l.Through + 1
	nextKnown := next > min(cl.Target, cl.Through) || pu.wants.Owes(l, next, next) || pu.wants.Surveyed(l, next)
	return nextKnown && pu.wants.OnlyDeferred(l, cl.Target, since)
}

// dueOutOfTurn reports whether a claim is a trusted node's, and has gone without a List for a tick. Other peers could hold every slot.
func (pu *Pursuer) dueOutOfTurn(cl *peers.Claim) bool {
	return pu.node.Now()-cl.Asked >= log.TickEvery && pu.heads.Trusted(cl.Row)
}
