package publish

import (
	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/peers"
	"github.com/larkcast/larkcast/internal/core/chain/trust"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Two trusted nodes confirm a block, and a quorum for a start need not include either. So a key that has signed on another disk
// signs here only once all but one of the other listed nodes have answered: that includes one of any two.
//
// Invariants: an answer counts only when the node has a header as high as the number that it names. One liar then holds nobody.
// And answers admit a signature only while they are fresh, since the other disk may go on signing.

// survey is the question to the listed nodes about a key's highest number.
type survey struct {
	// owed says that the key's latest header was not signed on this disk, and that the operator has not waived the survey.
	owed bool
	// passed says that a round has had enough answers since that header was shown. The key's next block here then ends the debt.
	passed bool
	// admitsUntil is how long the last round that had enough answers lets the key sign, or zero.
	admitsUntil env.Time
	// inquiry is the present round. Each begins without answers, so that no answer is older than AnswerWait.
	inquiry *trust.Inquiry
	since   env.Time // when it began
	tops    []uint64 // that its answers name
	// overdue says that a round has ended with too few answers. Publishes are refused until one has enough.
	overdue bool
}

// end lets the key sign.
func (s *survey) end() {
	s.inquiry.Cancel()
	*s = survey{}
}

// signedElsewhere reports whether the latest header that the store has of a key may have come from peers.
func (ks *Keys) signedElsewhere(key ident.Key) bool {
	h := ks.node.Store.Latest(key)
	return h != nil && !ks.node.Store.MadeHere(h) && (ks.node.Store.Has(h) || log.PositionOf(h) != ks.confirmedEarlier[key])
}

// surveyNeeds returns how many listed nodes must answer a survey.
func (ks *Keys) surveyNeeds() int {
	if ks.trustedNeeded() < trustedReceipts {
		return 0
	}
	return ks.otherListed() - (trustedReceipts - 1)
}

// surveyed reports whether a key may sign without another survey. If not, it has the listed nodes asked.
func (ks *Keys) surveyed(p *publisher) bool {
	s, l := &p.survey, ks.logs.Of(p.Key)
	switch {
	case !s.owed:
	case s.passed && !ks.signedElsewhere(p.Key):
		s.end()
	case ks.node.Now() < s.admitsUntil:
		return true
	case l == nil || l.Closed():
		return false
	case log.Count(s.tops, func(top uint64) bool { return top <= l.Top }) >= ks.surveyNeeds():
		s.suspend()
		s.passed, s.admitsUntil = true, ks.node.Now()+log.AnswerWait
		ks.resume.Within(0)
		return true
	case s.inquiry == nil:
		ks.beginSurvey(p, l)
	}
	return !s.owed
}

func (ks *Keys) beginSurvey(p *publisher, l *log.Log) {
	const depth = ident.MaxDepth - wire.PartBits
	s, began := &p.survey, ks.node.Now()
	query := &wire.Digest{Nonce: ks.node.Env.Rand.Uint32(), Range: ident.Subtree{Bits: uint64(l.Name) &^ (wire.Parts - 1), Depth: depth}, All: true}
	s.tops, s.since, s.admitsUntil = nil, began, 0
	s.inquiry = ks.node.Trust.Ask(trust.Question{
		Kind: wire.WordHeads, Query: wire.Marshal(query),
		Answer: func(w trust.Word) {
			if top, valid := topIn(w.Payload, query, l.Name); valid {
				s.tops = append(s.tops, top)
				ks.surveyed(p)
			}
		},
	})
	ks.heads.AskTrusted(began) // for the headers
	ks.node.ReviewWithin(log.ReviewEvery)
}

// topIn returns the highest number that the answer to a Digest names for a producer.
func topIn(payload []byte, query *wire.Digest, name wire.Producer) (top uint64, valid bool) {
	var m wire.Heads
	if wire.Unmarshal(payload, &m) != nil || m.Nonce != query.Nonce || m.Split != 0 {
		return 0, false
	}
	for _, h := range m.Heads {
		if h.Producer == name {
			return h.Top, peers.WellFormed(h)
		}
	}
	return 0, true
}

// reviewSurvey ends a key's survey or begins its next round, and reports whether it goes on. l is nil if the key is unlisted.
func (ks *Keys) reviewSurvey(p *publisher, l *log.Log) (asking bool) {
	s := &p.survey
	switch {
	case s.inquiry == nil:
		return false
	case l == nil || l.Closed():
		s.suspend()
		return false
	case ks.surveyed(p):
		return false
	case ks.node.Unanswered(s.since):
		s.inquiry.Cancel()
		s.overdue = true
		ks.beginSurvey(p, l)
		ks.resume.Within(0)
	}
	return true
}

// suspend stops asking, and forgets the answers so far.
func (s *survey) suspend() {
	s.inquiry.Cancel()
	*s = survey{owed: s.owed, passed: s.passed}
}

// Surveys reports whether a key signs here, and the listed nodes are being asked for later blocks of it.
func (ks *Keys) Surveys(key ident.Key) bool {
	p := ks.publisher(key)
	return p != nil && p.survey.inquiry != nil
}
