package votes

import (
	"time"

	"github.com/larkcast/larkcast/internal/core/env"
	"github.com/larkcast/larkcast/internal/core/peer"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// credit bounds the own votes that no other node has acked by what other nodes have acked lately.
// It uses no estimate of the uplink and waits for no timeout, so it closes by itself when acks stop.
type credit struct {
	env  *env.Env
	load *load

	debts map[*wire.Vote]*debt
	// byAge lists all debts, and inFlight those that were sent and are not yet overdue. Both are oldest
	// first, and also hold some that have been settled.
	byAge, inFlight         []*debt
	owedBytes, overdueBytes int

	acks       []ack // oldest first
	ackedBytes int

	roundTrip time.Duration // the mean, of the peers that votes went to
	// blockUntil is how long acks may be held up by a block on the downlink.
	blockUntil env.Time
}

// debt is an accepted vote that awaits its first ack.
type debt struct {
	vote       *wire.Vote // nil once it is settled
	cast, sent env.Time   // sent is zero until the first try
	overdue    bool
}

type ack struct {
	at    env.Time
	bytes int
}

func newCredit(e *env.Env, l *load) *credit {
	return &credit{env: e, load: l, debts: map[*wire.Vote]*debt{}}
}

// open reports whether a further vote may be accepted. A node that is short of CPU is slow to try
// again, and so may risk less.
func (c *credit) open() bool {
	lagging := c.lagging()
	late := c.load.starved()
	horizon := max(burstWait-2*late, burstWait/3)
	limit := float64(c.ackedBytes) * float64(horizon) / float64(c.memory())
	if !lagging {
		punctuality := float64(creditLateness) / float64(creditLateness+late)
		limit += firstCredit * punctuality * punctuality
	}
	return float64(c.owedBytes) < limit
}

// lagging reports whether more votes are overdue than a few lost datagrams explain.
func (c *credit) lagging() bool {
	c.age()
	return c.overdueBytes > mostOverdue
}

// swamped reports whether more votes are overdue than have lately been acked. A busy uplink can lag, but only
// one that loses most of what it is given is swamped.
func (c *credit) swamped() bool { return c.lagging() && c.overdueBytes > c.ackedBytes }

// memory returns how long an ack counts. A node that is short of CPU reads its acks in bunches.
func (c *credit) memory() time.Duration { return ackMemory + c.load.starved() + c.blockDelay() }

// patience returns how long after its sending a vote is overdue.
func (c *credit) patience() time.Duration {
	return max(ackPatience, c.roundTrip+ackSlack) + c.blockDelay()
}

func (c *credit) blockDelay() time.Duration {
	if c.env.Now() < c.blockUntil {
		return blockSlack
	}
	return 0
}

// blockArrives notes that a block is on the downlink.
func (c *credit) blockArrives() { c.blockUntil = c.env.Now() + blockSlack }

// take charges a vote that has been accepted.
func (c *credit) take(vote *wire.Vote) {
	d := &debt{vote: vote, cast: c.env.Now()}
	c.debts[vote] = d
	c.byAge = append(c.byAge, d)
	c.owedBytes += packedSize(vote)
}

// sent notes one handoff.
func (c *credit) sent(votes []*wire.Vote, to *peer.Peer) {
	const smoothing = 16
	if c.roundTrip == 0 {
		c.roundTrip = to.RTT
	}
	c.roundTrip += (to.RTT - c.roundTrip) / smoothing
	for _, vote := range votes {
		d := c.debts[vote]
		if d != nil && d.sent == 0 {
			d.sent = c.env.Now()
			c.inFlight = append(c.inFlight, d)
		}
	}
}

// acked notes the ack of one handoff.
func (c *credit) acked(votes []*wire.Vote) {
	for _, vote := range votes {
		c.settle(vote)
	}
	bytes := wireSize(votes)
	c.acks = append(c.acks, ack{c.env.Now(), bytes})
	c.ackedBytes += bytes
	c.age()
}

// settle ends the charge for a vote, if there is one.
func (c *credit) settle(vote *wire.Vote) {
	d := c.debts[vote]
	if d == nil {
		return
	}
	delete(c.debts, vote)
	d.vote = nil
	c.owedBytes -= packedSize(vote)
	if d.overdue {
		c.overdueBytes -= packedSize(vote)
	}
}

// age forgets old acks, marks the debts that have become overdue, and drops those whose window is over.
func (c *credit) age() {
	now, memory, patience := c.env.Now(), c.memory(), c.patience()
	for len(c.acks) > 0 && now-c.acks[0].at > memory {
		c.ackedBytes -= c.acks[0].bytes
		c.acks = c.acks[1:]
	}
	for len(c.inFlight) > 0 && now-c.inFlight[0].sent > patience {
		d := c.inFlight[0]
		c.inFlight = c.inFlight[1:]
		if d.vote != nil {
			d.overdue = true
			c.overdueBytes += packedSize(d.vote)
		}
	}
	for len(c.byAge) > 0 && (c.byAge[0].vote == nil || now-c.byAge[0].cast > Window) {
		c.settle(c.byAge[0].vote)
		c.byAge = c.byAge[1:]
	}
}
