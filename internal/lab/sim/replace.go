package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/lab/record"
)

// mend replaces a producer's lost blocks, once its node has named a loss for operatorDelay.
func (h *host) mend(p *process) {
	var named time.Duration // for so long
	var look func()
	look = func() {
		p.do(func() {
			lost := p.core.Chain.Status().Lost
			h.recorder.NamesLoss(h.clock()-lookEvery, len(lost) > 0) // it may have changed just after the last look
			named += lookEvery
			if len(lost) == 0 {
				named = 0
			} else if named > operatorDelay {
				h.replace(lost[0].Seq)
			}
			p.after(lookEvery, look)
		})
	}
	p.after(lookEvery, look)
}

// replace makes the explicit call for one lost block, and for the next as soon as the node accepts it. The
// bytes are the application's own if it is still waiting for that number, and else new ones.
func (h *host) replace(seq uint64) {
	p, key := h.process, h.owner().Key
	if p.replacing {
		return
	}
	p.replacing = true
	body := fmt.Appendf(nil, "replacement %d of node %d", len(h.recorder.Replacements), h.index)
	own := slices.IndexFunc(h.producer.pending, func(o *offer) bool { return o.seq == seq })
	var offered *offer
	if own >= 0 {
		offered, body = h.producer.pending[own], h.producer.pending[own].body
	}
	h.recorder.Replaced(h.clock(), record.Block{Producer: key, Seq: seq, Hash: h.world.suite.Sum(body)}, len(body))
	answered := false
	p.client.Publish(chain.Request{Producer: key, Seq: seq, Body: body, Replace: true}, func(progress chain.Progress) {
		if answered {
			return
		}
		answered, p.replacing = true, false
		if progress.Err != nil {
			return
		}
		if offered != nil {
			h.recorder.Accepted(offered.slot, record.BlockOf(progress.Header))
			h.recorder.Republished(offered.slot)
			h.producer.again(offered)
		}
		p.do(func() {
			if lost := p.core.Chain.Status().Lost; len(lost) > 0 {
				h.replace(lost[0].Seq)
			}
			h.publishNext()
		})
	})
}
