package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/chain"
	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/store"
)

// retryDelay is how long a producer's application waits before it repeats a publish that was refused.
const retryDelay = 500 * time.Millisecond

// producer is the application that publishes. It numbers its blocks itself, on a disk of its own, and
// repeats each with the same number and bytes until it is confirmed, so it never causes a conflict.
type producer struct {
	last    uint64
	pending []*offer // the unconfirmed blocks, in order
	waiting bool     // for the node's first answer to a call, or to repeat one
	stalled bool     // a fault has kept the node from taking some of pending
	// synced is when a slow disk could have finished the blocks that were handed over, at one sync each.
	// A block that waits its turn is timed from then, since the application makes one call at a time.
	synced time.Duration
}

type offer struct {
	slot     int
	at       time.Duration // when the application had it
	seq      uint64
	body     []byte // made once, since the stand-in suite keeps every copy that it is shown
	accepted bool   // by the process that is running now
	open     int    // calls that were not refused, any of which may have published it
}

func (p *producer) hangUp() {
	p.waiting, p.stalled = false, true
	for _, o := range p.pending {
		o.accepted = false
	}
}

// offer takes up one of the plan's slots, unless the node cannot be asked.
func (h *host) offer(slot int) {
	if !h.running() || !h.ready() {
		return
	}
	h.producer.last++
	body := h.world.plan.Slots[slot].Body()
	h.producer.pending = append(h.producer.pending, &offer{slot: slot, at: h.now, seq: h.producer.last, body: body})
	h.recorder.Offered(h.clock(), slot, h.world.suite.Sum(body))
	h.publishNext()
}

// publishNext hands the node the first block that it has not accepted.
func (h *host) publishNext() {
	app, p := &h.producer, h.process
	i := slices.IndexFunc(app.pending, func(o *offer) bool { return !o.accepted })
	app.stalled = app.stalled && i >= 0
	if i < 0 || app.waiting || !h.ready() {
		return
	}
	o, first := app.pending[i], true
	app.waiting = true
	if o.open++; o.open == 1 {
		due := max(o.at, min(h.now, app.synced))
		if app.stalled {
			due = h.now
		}
		h.recorder.Postponed(h.clock()-(h.now-due), o.slot)
		if h.state.Fsync > 0 {
			app.synced = due + h.state.Fsync
		}
	}
	p.do(func() {
		p.client.Publish(o.body, o.seq, func(progress chain.Progress) {
			h.answered(o, progress)
			delay, holdsUp := time.Duration(0), first
			if first = false; progress.Err != nil {
				delay = retryDelay
			}
			p.after(delay, func() {
				app.waiting = app.waiting && !holdsUp
				h.publishNext()
			})
		})
	})
}

func (h *host) answered(o *offer, progress chain.Progress) {
	done := progress.Confirmed
	switch o.accepted = progress.Err == nil; {
	case progress.Err != nil:
		h.recorder.Refused(o.slot, progress.Err)
		o.open--
		h.producer.stalled = h.producer.stalled || len(h.recorder.History) > 0
		// A block that has passed out of retention can never be confirmed, and must not hold up the next.
		latest := h.process.store.Latest(h.world.plan.Nodes[h.index].Key)
		done = errors.Is(progress.Err, chain.ErrSeq) && latest != nil && latest.Seq >= o.seq &&
			h.clock()-h.world.plan.Slots[o.slot].At > store.DefaultWindow
	case progress.Confirmed:
		h.recorder.Confirmed(h.clock(), o.slot, record.BlockOf(progress.Header))
	default:
		h.recorder.Accepted(o.slot, record.BlockOf(progress.Header))
	}
	if done {
		h.producer.pending = slices.DeleteFunc(h.producer.pending, func(other *offer) bool { return other == o })
	}
}

// awaitVote puts the node's next vote on its agenda. Each is cast once, whatever the answer.
func (h *host) awaitVote(nth int) {
	vote, ok := h.world.schedule.Nth(h.index, nth)
	if !ok {
		return
	}
	h.at(max(h.now, h.world.origin+vote.At), func() {
		if p := h.process; h.running() {
			p.do(func() {
				p.spend(signCost)
				h.recorder.Cast(h.clock(), vote, p.core.Cast(h.world.schedule.Payload(vote.ID)) == nil)
			})
		}
		h.awaitVote(nth + 1)
	})
}
