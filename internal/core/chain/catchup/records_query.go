package catchup

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/peers"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// keyQuery is a sentry's asking of others for a private peer that starts or lacks a block, and can reach nobody else.
// Until it is done, the sentry tells that peer that it is not ready.
type keyQuery struct {
	start         uint32 // the peer's
	blocks, blind bool
	since         env.Time
	done          bool
}

// trackForPrivatePeer reports whether a key that a private peer signs for is tracked.
func (rec *Records) trackForPrivatePeer(key ident.Key) bool {
	if !rec.node.Tracks(key) && rec.node.Network.IsProducer(key) && len(rec.recorders) < log.MaxTracked {
		rec.track(key)
	}
	return rec.node.Tracks(key)
}

// RunKeyQuery takes a ready sentry's key query one step on, and reports whether it is done. The peer repeats
// its Digest until then.
func (rec *Records) RunKeyQuery(from *peer.Peer, m *wire.KeyQuery) bool {
	if !rec.node.IsPrivate(from) {
		return false
	}
	e, now := rec.keyQueries.Of(from), rec.node.Now()
	if blind := rec.heads.BlindTo(m); e.start != m.Start || e.blocks != m.Blocks || e.blind != blind {
		*e = keyQuery{start: m.Start, blocks: m.Blocks, blind: blind, since: now}
		rec.heads.AskTrusted(now) // the peer waits for what they name, and can get it only from here
	}
	if !m.Blocks && rec.fetchesTrustedNamed(e.since) {
		return false
	}
	if e.done {
		return true
	}
	if m.Blocks {
		e.done = rec.nobodyClaims(m.Producers, e.since)
		return e.done
	}
	allAnswered, allShown := true, true
	for _, name := range m.Producers {
		key, listed := rec.logs.Listed(name)
		if !listed || !rec.trackForPrivatePeer(key) {
			continue
		}
		allAnswered = rec.FindRecorders(key, e.since) && allAnswered
		rec.heads.Sweep(rec.recorders[key].peers, e.since)
		for _, p := range rec.recorders[key].peers {
			r := rec.heads.Find(p)
			allAnswered = allAnswered && r != nil && r.AsOf >= e.since
		}
		allShown = allShown && !rec.heads.Unproven(rec.logs.Of(key))
	}
	e.done = allAnswered && allShown || rec.node.Unanswered(e.since)
	return e.done
}

// fetchesTrustedNamed reports whether the node is being served a block from before a key query, which a trusted node has claimed
// in answer to it. The private peer waits for that block, and can see nothing of it until this node has saved it.
func (rec *Records) fetchesTrustedNamed(since env.Time) bool {
	coming := func(w *Want) bool {
		return w.Owed() && !w.NotYet() && w.Published() < since && w.Noted-since <= log.AnswerWait
	}
	return slices.ContainsFunc(rec.heads.Claimed(), func(l *log.Log) bool {
		return !rec.limiter.Greedy(l) && slices.ContainsFunc(rec.heads.Claims(l), func(cl *peers.Claim) bool {
			wants, _ := rec.wants.Between(l, 0, cl.Top)
			return rec.heads.Trusted(cl.Row) && slices.ContainsFunc(wants, coming)
		})
	})
}

// nobodyClaims asks all contacts for a private peer that lacks a block of its own. It reports whether each has answered
// since a time or is silent, and none claims a block or version of those producers that this node lacks.
func (rec *Records) nobodyClaims(producers []wire.Producer, since env.Time) bool {
	done := true
	for _, name := range producers {
		key, listed := rec.logs.Listed(name)
		if listed && rec.trackForPrivatePeer(key) {
			l := rec.logs.Of(key)
			done = rec.AskAround(key, since) && rec.wants.UnclaimedThrough(l) == l.Top && !rec.heads.HasOpenClaim(l) &&
				!rec.bases.MayMove(l) && done
		}
	}
	rec.node.ReviewWithin(log.ReviewEvery)
	return done && !rec.node.AwaitsPrivatePeer() && rec.memory.Quorum(func(r *peers.Row) bool { return r.AsOf >= since })
}
