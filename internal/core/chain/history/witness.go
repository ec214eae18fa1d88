package history

import (
	"cmp"
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/heads"
	"github.com/larkcast/larkcast/internal/core/chain/local"
	"github.com/larkcast/larkcast/internal/core/chain/logs"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// maxAttested bounds the siblings of one former or retired producer whose holders are kept.
const maxAttested = 256

// attested is another version of a number that is held, and the peers that have listed it.
type attested struct {
	ref     block.Ref
	holders []ident.Key
	until   env.Time // one of them counts as a witness until then, if it is not zero
	signer  bool     // one of them signs with the key, and so may have published it
}

// hearWitnesses raises the end of a former producer's history to the most that a witness holds.
func (es *Endings) hearWitnesses(l *logs.Log) {
	closed, ceiling := es.closures.Of(l), es.ceiling(l)
	for _, cl := range es.heads.Claims(l) {
		for _, seq := range [...]uint64{cl.Through, cl.Start - 1} {
			if es.node.Now() < es.witnessUntil(l, cl, seq) && closed.end < ceiling && seq > max(closed.end, l.Through) {
				closed.end, closed.endTip, closed.endSalt = min(seq, ceiling), cl.Tip, cl.Salt
			}
		}
	}
}

// ceiling returns the highest number for which a witness counts.
func (es *Endings) ceiling(l *logs.Log) uint64 {
	closed := es.closures.Of(l)
	removed := closed.deadline - es.node.Store.Window()
	return closed.ceiling + es.node.BlocksIn(max(0, min(es.node.Now(), closed.deadline+closed.unnoticed)-removed))
}

// witnessUntil returns until when one peer's word is enough for a number that it holds. After the deadline, what was confirmed
// before the removal is past the window, and its holders keep it for the grace. A partition may end only then.
func (es *Endings) witnessUntil(l *logs.Log, cl *heads.Claim, seq uint64) env.Time {
	switch closed := es.closures.Of(l); {
	case !cl.Witnesses(l) || closed.ceiling == 0:
		return 0
	case cl.Closed && seq < cl.Start:
		return closed.deadline + es.node.Store.Grace()
	default:
		return closed.deadline
	}
}

// askAllContacts has every contact asked for its heads. A start asks everybody anyway.
func (es *Endings) askAllContacts() {
	if !es.readiness.Starting() {
		es.heads.PollMore(len(es.node.Contacts()), local.TickEvery)
	}
}

// Attest notes that a peer holds another version of a former or retired producer's block. It may be a replacement, or
// have been confirmed behind a partition.
func (es *Endings) Attest(l *logs.Log, from *peer.Peer, h *block.Header) {
	closed := es.closures.Of(l)
	lacking := h.Seq >= es.logs.Base(l) && len(es.node.Store.Versions(l.Key, h.Seq)) == 0
	if !l.Closed() || h.Seq > es.LastTaken(l) || lacking || es.node.Store.Has(h) {
		return
	}
	claim := slices.IndexFunc(es.heads.Claims(l), func(cl *heads.Claim) bool { return cl.Row.Peer == from && cl.Row.Chosen && es.counts(l, cl) })
	if claim < 0 {
		return
	}
	sibling := es.attestedOf(l, h.Ref())
	if sibling == nil {
		if !es.node.GenuineFrom(from, h) {
			return
		}
		sibling = &attested{ref: h.Ref()}
		closed.siblings = env.AppendLatest(closed.siblings, maxAttested, sibling)
	}
	cl := es.heads.Claims(l)[claim]
	if sibling.until = max(sibling.until, es.witnessUntil(l, cl, h.Seq)); cl.Witnesses(l) && es.node.Table.BehindSentries() {
		sibling.until = env.Never
	}
	if !slices.Contains(sibling.holders, from.Key) && !es.Witnessed(l, h) {
		sibling.holders = append(sibling.holders, from.Key)
		sibling.signer = sibling.signer || cl.FromSigner(l)
		es.askAllContacts()
	}
}

func (es *Endings) attestedOf(l *logs.Log, ref block.Ref) *attested {
	closed := es.closures.Of(l)
	if i := slices.IndexFunc(closed.siblings, func(a *attested) bool { return a.ref == ref }); i >= 0 {
		return closed.siblings[i]
	}
	return nil
}

// Witnessed reports whether enough peers hold a sibling of a closed producer's block: one witness until the deadline,
// and after it most contacts and the jury. One sentry is always enough, since it has counted for itself.
// Nodes that join together would outvote the holders, so within their histories as many as confirm a block will do.
func (es *Endings) Witnessed(l *logs.Log, h *block.Header) bool {
	sibling := es.attestedOf(l, h.Ref())
	if sibling == nil {
		return false
	}
	closed, now := es.closures.Of(l), es.node.Now()
	if now < max(sibling.until, closed.deadline) || es.node.Table.BehindSentries() {
		return now < sibling.until
	}
	if es.joins(l) && h.Seq >= l.Base && len(sibling.holders)-local.One(sibling.signer) >= max(1, es.node.Network.Confirmations) {
		return true
	}
	contacts := es.node.Contacts()
	holds := func(p *peer.Peer) bool { return slices.Contains(sibling.holders, p.Key) }
	return (!es.readiness.Starting() || es.readiness.Informed()) && es.juryAllows(l, holds) &&
		local.OverHalf(local.Count(contacts, holds), local.Count(contacts, func(p *peer.Peer) bool { return !p.Suspect() }))
}

// couldConfirm reports whether some holders are as many replicas as confirm a block. One that signs with the key is no replica.
func (es *Endings) couldConfirm(l *logs.Log, holders []*heads.Claim) bool {
	replicas := len(holders) - local.One(slices.ContainsFunc(holders, func(cl *heads.Claim) bool { return cl.FromSigner(l) }))
	return replicas > 0 && (replicas >= es.node.Network.Confirmations || es.node.Table.BehindSentries())
}

// medianOfHolders is median for a node that knows nothing of a former producer. Peers that know as little have no
// vote, or nodes that join together would outvote the holders. Such a node has neither a ceiling nor a deadline, so
// one holder is not enough: it returns nil until as many hold blocks as confirm one.
func (es *Endings) medianOfHolders(l *logs.Log) *heads.Claim {
	closed := es.closures.Of(l)
	holders := slices.DeleteFunc(slices.Clone(es.heads.Claims(l)), func(cl *heads.Claim) bool { return !cl.Row.HasSay() || cl.Through == 0 })
	if len(holders) == 0 || !es.readiness.Informed() {
		return nil
	}
	if !es.couldConfirm(l, holders) {
		if len(holders) > closed.holdersSeen {
			closed.holdersSeen = len(holders)
			es.askAllContacts()
		}
		return nil
	}
	slices.SortStableFunc(holders, func(a, b *heads.Claim) int { return cmp.Compare(b.Through, a.Through) })
	return holders[len(holders)/2]
}
