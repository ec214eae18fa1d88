package log

import (
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/network"
)

// A hint uses its key's rate of bytes, and not that of blocks. Its block then pays only for the rest.

func priceOfHints(bytes int, limits network.Limits) Allowance {
	return Allowance{bytes: Price(uint32(bytes), limits).bytes}
}

// AfterBytes is After for bytes that are no block.
func (a Allowance) AfterBytes(now env.Time, bytes int, limits network.Limits, burst time.Duration) (Allowance, bool) {
	return a.pay(now, priceOfHints(bytes, limits), limits, burst)
}

// BeforeBytes undoes AfterBytes.
func (a Allowance) BeforeBytes(bytes int, limits network.Limits) Allowance {
	return a.minus(priceOfHints(bytes, limits))
}

// QuoteHint returns a producer's usage after a hint, for Commit, and whether the node may relay it.
func (lm *Limiter) QuoteHint(l *Log, h *block.Header) (u Usage, ok bool) {
	u = *lm.usages.Of(l)
	u.pushed, ok = u.pushed.AfterBytes(lm.node.Now(), int(h.Size), lm.node.Network.Limits, LiveBurst)
	return u, ok
}

// RefundHints gives back what was charged for hints that have turned out to be in a block.
func (lm *Limiter) RefundHints(l *Log, bytes int) {
	u := lm.usages.Of(l)
	u.pushed = u.pushed.BeforeBytes(bytes, lm.node.Network.Limits)
}
