package sim

import "github.com/larkcast/larkcast/internal/core/votes"

// castInRound is a validator's call to its node. It is made once, whatever the answer.
func (h *host) castInRound(payload []byte) {
	p, terms := h.process, votes.Terms{Urgent: true}
	p.do(func() {
		p.core.Votes.AwaitCredit(votes.MaxWait, terms, func() {
			p.spend(signCost)
			h.recorder.CastInRound(h.clock(), p.cast(payload, terms) == nil)
		})
	})
}
