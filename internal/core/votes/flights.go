package votes

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/env"
)

// flights finds the handoffs to carriers that the uplink has lost, sooner than their timeouts would. Those
// grow with every miss and every held-up ack, until the uplink idles while the votes' window runs out.
//
// The modem sends in order. So the ack of one handoff shows that all earlier ones have left it or were
// dropped, and how long they can have waited there.
type flights struct {
	env     *env.Env
	credit  *credit
	goodput *goodput
	jobs    []*ownJob // in the order in which they left, with some that have ended
	// passed is when the latest handoff left that has been acked.
	passed env.Time
	// queueing is how long that one waited in the modem.
	queueing time.Duration
	// tail ends the wait for the last handoffs, which no later one can overtake.
	tail *env.Timer
}

func newFlights(e *env.Env, c *credit, g *goodput) *flights {
	f := &flights{env: e, credit: c, goodput: g}
	f.tail = e.NewTimer(f.probeTail)
	return f
}

// probeTail gives up all handoffs. Nothing has left for longer than the modem's queue, so a second try takes no other's place.
func (f *flights) probeTail() {
	jobs := f.jobs
	f.jobs = nil
	for _, j := range jobs {
		if j.unacked > 0 {
			j.lost()
		}
	}
}

// mayWait reports whether a handoff that left at some time may still be in the modem's queue.
func (f *flights) mayWait(left env.Time) bool { return left > 0 && left >= f.passed && f.strained() }

// awaitsFirstTries reports whether some votes' first handoff has neither been acked nor timed out.
func (f *flights) awaitsFirstTries() bool {
	return slices.ContainsFunc(f.jobs, func(j *ownJob) bool { return j.unacked > 0 && !j.parcel.again })
}

// delay returns how long a message that leaves now is likely to wait in the modem.
func (f *flights) delay() time.Duration {
	if !f.strained() {
		return 0
	}
	return f.queueing
}

func (f *flights) strained() bool { return f.credit.lagging() || f.goodput.congested() }

// left notes a handoff that has left the node.
func (f *flights) left(j *ownJob) {
	for len(f.jobs) > 0 && f.jobs[0].unacked == 0 {
		f.jobs = f.jobs[1:]
	}
	f.jobs = append(f.jobs, j)
	f.tail.Stop()
	if f.goodput.recovering() {
		f.tail.Reset(max(j.to.RTT, f.credit.roundTrip) + f.queueing + carrierSlack + f.env.Lag())
	}
}

// overtaken returns the handoffs that left before an acked one, and whose own acks should have come by now.
// On a sound uplink it leaves the few losses to the timeouts, which know more about each peer.
func (f *flights) overtaken(acked *ownJob, queueing time.Duration) (lost []*ownJob) {
	if acked.left >= f.passed {
		f.passed, f.queueing = acked.left, max(queueing, 0)
	}
	if !f.strained() {
		return nil
	}
	wait := max(queueing, 0) + overtakenSlack + f.env.Lag()
	for len(f.jobs) > 0 {
		j := f.jobs[0]
		if j.unacked > 0 {
			if j.left > acked.left || f.env.Now() < j.left+j.to.RTT+wait {
				break
			}
			lost = append(lost, j)
		}
		f.jobs = f.jobs[1:]
	}
	return lost
}
