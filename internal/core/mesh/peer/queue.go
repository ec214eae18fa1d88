package peer

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/env"
)

// A full link that many nodes share makes live peers look dead, and whatever replaces them joins the same queue.
// So waits allow for the queueing delay that the latest blocks have met. See journal/full-links.md.
//
// Only the stamps of a block's few relays tell how long that is, and they may lie. So it counts only while the
// node's own requests, to most of the peers that it asks at such times, are late or lost too.

const (
	// maxQueueDelay is the most that counts. More spares a deeper queue, and delays a repair for longer.
	maxQueueDelay = 500 * time.Millisecond
	// queueMemory is how long a queueing delay counts if no block follows. Less forgets it between long slots.
	queueMemory = 20 * time.Second
	// queueKeep is what is left of it after a block that met none. Less lets the copies return sooner.
	queueKeep = 0.85
	// timeoutQueues is how many such delays a timeout allows for: one each way, and the fullest queue is longer.
	timeoutQueues = 3
	// An answer is late if it took lateBy more than the path's round trip.
	lateBy = 20 * time.Millisecond
	// The latest answers of maxProbes peers are heard, and at least leastProbes.
	leastProbes, maxProbes = 3, 12
	// The links are jammed from a delay of jammedQueue, or under any if jammedLoss of about the last jamSamples polls went unanswered.
	// Less delays votes on links that have room. That lasts for jamTerm, in which the signs may be gone only because the node holds back.
	jammedQueue, jammedLoss, jamSamples, jamTerm = 450 * time.Millisecond, 0.5, 8, 10 * time.Second
)

// queueing is the delay in the network's queues, and the evidence for it.
type queueing struct {
	claimed time.Duration
	seen    env.Time // when that was last set
	// shown is when a stamp last showed a queue.
	shown env.Time
	// felt is when a poll last did.
	felt      env.Time
	probes    []probe // oldest first, one for each peer
	confirmed bool
	nextCheck env.Time
	// knownUntil is when the latest block that has been seen to its end is forgotten.
	knownUntil env.Time
	// unanswered is the share of recent polls that had no answer in time, and slow that of the answers which were held up.
	unanswered, slow float64
	jammedUntil      env.Time
}

// probe is how a request fared while stamps showed a queue.
type probe struct {
	to   *Peer
	late bool
}

// QueueDelay is how long a message may wait at each hop in queues other than this node's downlink.
func (c *NeighbourLag) QueueDelay() time.Duration {
	if c == nil || !c.queueing.confirmed {
		return 0
	}
	return c.claimedQueue()
}

// Queued is how long a message that is under way may have stood in so many queues. The delay is remembered for the next block,
// but once no stamp or poll has met a queue for that long, whatever stood in them has come out.
func (c *NeighbourLag) Queued(queues int) time.Duration {
	wait := time.Duration(queues) * c.QueueDelay()
	if wait == 0 || c.env.Now()-max(c.queueing.shown, c.queueing.felt) > wait {
		return 0
	}
	return wait
}

func (c *NeighbourLag) claimedQueue() time.Duration {
	if c.env.Now()-c.queueing.seen > queueMemory {
		return 0
	}
	return c.queueing.claimed
}

// ObserveQueue is told that a stripe has stood in a queue, and takes the delay that much of its block has met so far.
func (c *NeighbourLag) ObserveQueue(block time.Duration) {
	if c == nil {
		return
	}
	q, now := &c.queueing, c.env.Now()
	q.shown = now
	if block > c.claimedQueue() {
		q.claimed, q.seen = min(block, maxQueueDelay), now
	}
	if block >= lateBy && !q.confirmed && now >= q.nextCheck {
		c.checkQueue()
	}
}

// checkQueue pings random neighbours, since most nodes ask too few peers to have a verdict within a block.
// The fuller the links, the later the answers, so each counts as late until it has come.
func (c *NeighbourLag) checkQueue() {
	neighbours, now := c.neighbours(), c.env.Now()
	if c.Ping == nil || len(neighbours) < maxProbes {
		return
	}
	c.queueing.nextCheck = now + queueMemory
	for _, i := range c.env.Rand.Perm(len(neighbours))[:maxProbes] {
		c.noteRequest(neighbours[i], now, true)
		c.Ping(neighbours[i])
	}
}

// QueueUnknown reports whether no recent block has shown how full the links get.
func (c *NeighbourLag) QueueUnknown() bool {
	return c != nil && c.env.Now() >= c.queueing.knownUntil
}

// SettleQueue takes the delay that much of a block has met in the end.
func (c *NeighbourLag) SettleQueue(block time.Duration) {
	if c != nil {
		c.queueing.knownUntil = c.env.Now() + queueMemory
		kept := time.Duration(queueKeep * float64(c.claimedQueue()))
		c.queueing.claimed, c.queueing.seen = max(min(block, maxQueueDelay), kept.Truncate(time.Millisecond)), c.env.Now()
	}
}

// noteRequest takes how a request that left at sent has fared.
func (c *NeighbourLag) noteRequest(to *Peer, sent env.Time, late bool) {
	if c == nil || c.queueing.shown == 0 || sent > c.queueing.shown {
		return
	}
	q := &c.queueing
	q.probes = slices.DeleteFunc(q.probes, func(p probe) bool { return p.to == to })
	q.probes = env.AppendLatest(q.probes, maxProbes, probe{to, late})
	lates := 0
	for _, p := range q.probes {
		if p.late {
			lates++
		}
	}
	q.confirmed = lates >= leastProbes && 2*lates > len(q.probes)
}

// ObservePoll takes how a request to a random contact has fared.
func (c *NeighbourLag) ObservePoll(answered bool) {
	q := &c.queueing
	if q.unanswered -= q.unanswered / jamSamples; !answered {
		q.unanswered, q.felt = q.unanswered+1.0/jamSamples, c.env.Now()
	}
	if delay := c.QueueDelay(); delay >= jammedQueue || delay > 0 && q.unanswered > jammedLoss {
		q.jammedUntil = c.env.Now() + jamTerm
	}
}

// ObserveAnswer takes how long the answer to a poll took. Stamps may show a node little of a jam, and timeouts grow with it.
// So where a queue is confirmed, answers that have met a jammed one each way count too.
func (c *NeighbourLag) ObserveAnswer(from *Peer, took time.Duration) {
	c.ObservePoll(true)
	q, now := &c.queueing, c.env.Now()
	if q.slow -= q.slow / jamSamples; took > from.RTT+2*(jammedQueue+from.SchedDelay()) {
		q.slow += 1.0 / jamSamples
	}
	if took > from.RTT+c.QueueDelay()/2 {
		q.felt = now
	}
	if q.confirmed && now-q.shown < queueMemory && q.slow > jammedLoss/2 {
		q.jammedUntil = now + jamTerm
	}
}

// Jammed reports whether the queues overflow, or are longer than waits allow for. Whatever is sent again then keeps them full.
// See journal/bugs/shared-links-collapse.md.
func (c *NeighbourLag) Jammed() bool { return c != nil && c.env.Now() < c.queueing.jammedUntil }
