package publish

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/catchup"
	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/peers"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// place is where a key stands in its own history. Its next number follows its latest header.
//
// Invariant: that header never falls. It is the highest that the node has signed, saved or been shown.
type place struct {
	// elsewhere says that the key has been seen to sign on another node since this one last asked its peers.
	// Before it signs here it asks them again, since askedAt. No promise rests on that: it spares a
	// standby a conflict with the block that was still on its way.
	elsewhere bool
	askedAt   env.Time // or zero
	// unfollowed says that the last start has not asked about the key: it was unlisted, or no sentry could. Then a quorum must
	// answer. unanswered says that none has within AnswerWait, and that publishes are refused until one does.
	unfollowed, unanswered bool
	// blind says that the last start ended without a ready sentry that lists the key.
	blind bool
	// deferred says that the last start has done without blocks of the key that the application still defers. Publishes are refused meanwhile.
	deferred bool
	// rated says that the key's rate takes in the blocks that it signed in earlier runs and on other nodes.
	rated bool

	hole hole
	// versionMissed is since when a pending block has been missing from a number that is held, or zero.
	versionMissed env.Time
}

// ForgetPlaces runs at the beginning of an initial sync. A draft that waits for a question about its key is refused, like any other.
func (ks *Keys) ForgetPlaces() {
	for _, p := range ks.keys {
		p.place = place{}
		p.survey.suspend()
	}
	ks.resume.Within(0)
}

// TakePlaces runs at the end of an initial sync, which has asked everybody about the keys that were listed when it began.
func (ks *Keys) TakePlaces(forced bool) {
	blind := ks.node.Table.BehindSentries() && !ks.memory.Quorum(func(r *peers.Row) bool { return r.Complete && !r.Blind })
	for _, p := range ks.keys {
		unasked := (p.place.unfollowed || blind && p.listed) && !forced
		p.place = place{elsewhere: unasked, unfollowed: unasked, blind: unasked && blind}
		l := ks.logs.Of(p.Key)
		if l == nil || l.Closed() {
			continue
		}
		if spared, cause := ks.tracker.Spared(); spared == l && cause == catchup.DeferredBlocks && !forced {
			p.place.deferred, p.place.elsewhere = true, true
		}
		if forced {
			p.survey.end()
		}
		ks.mayNumber(p)
		ks.watchHole(p, l)
		if h := &p.place.hole; h.seq != 0 && !ks.holeOffered(l) {
			h.waived = forced
			ks.askAbout(h)
		}
		ks.resumeUnconfirmed(p, l)
	}
}

// ReviewListedKeys runs when the lists have changed. While a key was unlisted the node did not follow it, so it
// takes in the headers that it was shown meanwhile, and asks its peers before it signs.
func (ks *Keys) ReviewListedKeys() {
	for _, p := range ks.keys {
		was := p.listed
		p.listed = ks.node.Network.IsProducer(p.Key)
		if was || !p.listed {
			continue
		}
		for _, h := range p.shown {
			ks.raiseTop(h)
		}
		p.place = place{elsewhere: true, unfollowed: true}
		ks.mayNumber(p)
	}
}

// mayNumber reports whether a key's next number is known. If not, it has the peers asked.
func (ks *Keys) mayNumber(p *publisher) bool {
	if at := &p.place; at.elsewhere && at.askedAt == 0 {
		at.askedAt = ks.node.Now()
		if ks.node.Table.BehindSentries() {
			ks.question = ks.node.Env.Rand.Uint32() | 1
		}
		ks.node.ReviewWithin(0)
	}
	return ks.surveyed(p) && !p.place.elsewhere && p.place.hole.state != unoffered
}

// ReviewPlaces moves the questions about a running node's keys on, and reports whether any is open.
func (ks *Keys) ReviewPlaces() (busy bool) {
	if ks.node.Sync.Starting() {
		return false
	}
	for _, p := range ks.keys {
		at, l := &p.place, ks.logs.Of(p.Key)
		if at.askedAt != 0 {
			ks.reviewNumber(p, l)
		}
		if l != nil && !l.Closed() {
			busy = ks.reviewHole(p, l) || busy
			busy = ks.reviewLostVersions(p, l) || busy
			ks.reviewMissing(p)
		}
		busy = ks.reviewSurvey(p, l) || busy || at.askedAt != 0
	}
	return busy
}

// reviewNumber ends the question about a key's next number once the peers have answered, and the node has what
// they name. l is nil if the key is unlisted.
func (ks *Keys) reviewNumber(p *publisher, l *log.Log) {
	at, now := &p.place, ks.node.Now()
	if l == nil || l.Closed() {
		*at = place{}
		ks.publishNext()
		return
	}
	if at.deferred {
		at.deferred = slices.ContainsFunc(ks.wants.Of(l), func(w *catchup.Want) bool { return w.Owed() && w.Deferred })
		at.askedAt = now // the peers are asked once that is over
		return
	}
	answered, overdue := ks.records.AskAround(p.Key, at.askedAt) && !ks.heads.HasOpenClaim(l), ks.node.Unanswered(at.askedAt)
	enough := !at.unfollowed || ks.memory.Quorum(func(r *peers.Row) bool { return r.AsOf >= at.askedAt && !r.Blind })
	switch {
	case enough && ks.catchesUp(p, l):
		return
	case enough && (answered || overdue):
		*at = place{hole: at.hole}
	case overdue:
		at.askedAt, at.unanswered = now, true
	default:
		return
	}
	ks.publishNext()
}

// catchesUp reports whether a key's own blocks are still being served, and have room. As at a start it does not sign
// before it has those, since a request may be a retry of any.
func (ks *Keys) catchesUp(p *publisher, l *log.Log) bool {
	ks.watchHole(p, l)
	if h := &p.place.hole; h.seq != 0 {
		return h.state == coming && ks.limiter.LimitOf(l) != log.OverShare
	}
	wants, _ := ks.wants.Between(l, l.Base, l.Top)
	return slices.ContainsFunc(wants, func(w *catchup.Want) bool { return w.Owed() && !w.NotYet() })
}

// signed returns a header that the key is known to have signed for a draft's number, body and label, or nil.
// Of several it returns the one that has not been replaced.
func (ks *Keys) signed(p *publisher, l *log.Log, d *draft) *block.Header {
	for _, h := range slices.Insert(ks.knownAt(p, l, d.Seq), 0, ks.node.Store.Replacement(l.Key, d.Seq)) {
		if h != nil && h.Hash == d.hash && h.Label == d.Label {
			return h
		}
	}
	return nil
}

// KeyQuery returns what the Digests of this node ask for besides heads, or nil.
func (ks *Keys) KeyQuery() *wire.KeyQuery {
	var seeksBlock, seeksNumber, unfollowed bool
	for _, p := range ks.keys {
		seeksBlock = seeksBlock || p.place.hole.inQuestion() || p.place.versionMissed != 0
		seeksNumber = seeksNumber || p.place.askedAt != 0
		unfollowed = unfollowed || p.place.unfollowed
	}
	m := new(wire.KeyQuery)
	switch {
	case ks.node.Table.BehindSentries() && ks.node.Sync.Starting():
		m.Start = ks.node.Sync.StartID()
	case ks.node.Table.BehindSentries() && (seeksBlock || unfollowed):
		m.Start, m.Blocks = ks.question, !unfollowed
	case !ks.node.Sync.Starting() && !seeksNumber:
		return nil
	}
	for _, p := range ks.keys {
		// Every peer knows the node's own key. A sentry is asked only about those that may publish.
		if m.Start == 0 && p.Key != ks.node.Self || m.Start != 0 && ks.node.Network.IsProducer(p.Key) {
			m.Producers = append(m.Producers, wire.ProducerOf(p.Key))
		}
	}
	if m.Start == 0 && len(m.Producers) == 0 {
		return nil
	}
	return m
}
