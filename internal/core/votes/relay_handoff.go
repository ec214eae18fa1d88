package votes

import (
	"cmp"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/handoff"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// handoffs matches handoffs with their answers.
type handoffs struct {
	env    *env.Env
	out    *sender
	window *window
	probe  func(*peer.Peer)

	seq      uint16
	pending  map[uint16]*job
	own      int                 // how many of those are the outbox's
	echoes   map[*wire.Vote]*job // passes, by the vote whose return stands for all of theirs
	lastEcho peer.Slot[env.Time]
}

// job is one datagram of votes as a handoff.Work.
type job struct {
	handoff.Handoff
	message   wire.VoteHandoff
	delay     time.Duration
	choose    func(tried []*peer.Peer) *peer.Peer // nil for a single try
	abandoned func()
	own       *ownJob // nil unless the outbox follows the votes

	all   *handoffs
	first *peer.Peer
	echo  *wire.Vote // nil unless it is a pass
	// left is when it was last queued, or zero if the delegate declined it.
	left env.Time
	// prolonged is how often delegates have asked for parts of it.
	prolonged int
}

func newHandoffs(out *sender, w *window, probe func(*peer.Peer)) *handoffs {
	return &handoffs{
		env: out.env, out: out, window: w, probe: probe,
		pending: map[uint16]*job{}, echoes: map[*wire.Vote]*job{},
	}
}

// crowded reports whether the node's own votes might find no place among the handoffs that await an answer.
// Those of others' votes have places apart, so relaying never refuses a cast.
func (h *handoffs) crowded() bool { return h.own > maxOwn-ownHandoffs }

// start offers a job to its first delegate, who is nil if there is none.
func (h *handoffs) start(first *peer.Peer, j *job) {
	if j.own != nil && h.own >= maxOwn || j.own == nil && len(h.pending)-h.own >= maxRelayed {
		h.env.Add("drop_vote_no_delegate", len(j.message.Votes))
		if j.own != nil {
			j.own.abandoned()
		}
		return
	}
	for h.seq++; h.pending[h.seq] != nil; {
		h.seq++
	}
	j.all, j.first, j.message.Seq, h.pending[h.seq] = h, first, h.seq, j
	if j.own != nil {
		h.own++
	}
	if j.message.Passes > 0 {
		j.echo = echoOf(j.message.Votes)
		h.echoes[j.echo] = j
	}
	j.Start(h.env, j)
}

// echoOf returns the vote whose return stands for a whole pass: the one least likely to be shed.
func echoOf(votes []*wire.Vote) *wire.Vote {
	return slices.MinFunc(votes, func(a, b *wire.Vote) int { return cmp.Compare(a.Rank, b.Rank) })
}

func (h *handoffs) end(j *job) {
	if h.pending[j.message.Seq] == j {
		if delete(h.pending, j.message.Seq); j.own != nil {
			h.own--
		}
	}
	if h.echoes[j.echo] == j {
		delete(h.echoes, j.echo)
	}
}

// Choose implements handoff.Work.
func (j *job) Choose(tried []*peer.Peer) *peer.Peer {
	h := j.all
	if len(tried) == 0 {
		return j.first
	}
	last, now := tried[len(tried)-1], h.env.Now()
	if j.own != nil && j.left > 0 {
		j.own.missed(last, j.left)
	}
	echoed := h.lastEcho.Find(last)
	switch unechoed := j.echo != nil && j.left > 0; {
	case last.Gone:
	case last.Suspect():
		h.probe(last)
	case unechoed && echoed != nil && *echoed+minPushTime > j.left:
		if h.window.narrow() { // no peer would recover the votes from here
			break
		}
		// The relay is at work. It is as likely the echo that was lost as the pass, and a second relay would
		// wake the whole subtree.
		j.abandoned = func() { h.env.Add("drop_vote_no_echo", len(j.message.Votes)) }
		return nil
	case unechoed && last.Score(now) >= relaySetScore:
		last.Blame(now)
	}
	if j.choose == nil {
		return nil
	}
	if h.out.waits(rerouteBacklog) { // retries that fail for want of uplink would take still more of it
		j.abandoned = func() { h.env.Add("drop_vote_uplink_busy", len(j.message.Votes)) }
		return nil
	}
	h.env.Add("votes_rerouted", len(j.message.Votes))
	return j.choose(tried)
}

// prolong gives a delegate that lacks parts of a handoff's vote more time, and reports whether it is owed them.
func (h *handoffs) prolong(seq uint16, to *peer.Peer, vote *wire.Vote) bool {
	j := h.pending[seq]
	if j == nil || j.To() != to || j.message.Votes[0] != vote || j.prolonged == partTries {
		return false
	}
	j.prolonged++
	j.Prolong()
	return true
}

// Send implements handoff.Work.
func (j *job) Send(to *peer.Peer, left func(bool)) {
	j.left = j.all.env.Now()
	rank := int64(rankHandoff)
	if j.own != nil {
		left, rank = j.own.queued(to, left), j.own.rank()
	}
	m := j.message
	m.StandIn = m.StandIn || len(j.Tried()) > 1 && j.Tried()[0].Suspect()
	messages := wire.AppendCut(nil, &m)
	if j.own != nil && j.own.repeats(len(j.Tried())) { // the last part of a large vote stands for all, if the peer has them, and else draws a want
		messages = messages[len(messages)-1:]
	}
	if !j.all.out.uplink.Queue(uplink.Run{To: to, Class: wire.Votes, Rank: rank, Messages: messages, Left: left}) {
		left(false)
	}
}

// AckDelay implements handoff.Work.
func (j *job) AckDelay(to *peer.Peer) time.Duration {
	delay := j.delay + ackSchedDelays*to.SchedDelay()
	switch {
	case j.message.Patient:
		return delay + ackHold
	case j.own != nil:
		// Nobody else has these votes, and two tries with an inflated timeout would outlast their window.
		excess := to.Timeout() - (to.RTT + ownSpread + 2*to.SchedDelay() + 2*to.NeighbourLag.QueueDelay())
		return delay - max(excess, 0)
	}
	return delay
}

// Abandoned implements handoff.Work.
func (j *job) Abandoned() {
	if j.own != nil && j.own.ownBatch != nil { // a first hop's late ack may yet spare the second try
		j.all.env.After(missMemory, func() { j.all.end(j) })
	} else {
		j.all.end(j)
	}
	if j.own != nil {
		j.own.abandoned()
	}
	if j.abandoned != nil {
		j.abandoned()
	}
}

// echoed notes that a vote that the node holds has come again.
func (h *handoffs) echoed(vote *wire.Vote) {
	if j := h.echoes[vote]; j != nil {
		if relay := j.To(); !relay.Gone {
			*h.lastEcho.Of(relay) = h.env.Now()
			relay.Answered()
		}
		j.Cancel()
		h.end(j)
	}
}

func (h *handoffs) answered(from *peer.Peer, m *wire.VoteAck) {
	for _, seq := range m.Seqs {
		j := h.pending[seq]
		if j == nil || j.echo != nil {
			continue
		}
		if j.message.Patient { // the ack's delay says nothing of the round trip
			if slices.Contains(j.Tried(), from) {
				from.Answered()
				j.Cancel()
				h.end(j)
			}
			continue
		}
		late := j.State() == handoff.Ended && slices.Contains(j.Tried(), from)
		if j.Ack(from) || late {
			h.end(j)
			if j.own != nil {
				j.own.acked(from)
			}
		}
	}
	for _, seq := range m.Declined {
		if j := h.pending[seq]; j != nil {
			if from == j.To() {
				j.left = 0
				if j.own != nil {
					j.own.outbox.paths.declined(from)
					j.own.outbox.refusals.declined(j.own.votes)
				}
			}
			j.Decline(from)
		}
	}
}

// maxAcks is how many handoffs one VoteAck names.
const maxAcks = 256

// acks answers handoffs. One VoteAck names all that came from a peer while the most urgent of them could wait.
type acks struct {
	out   *sender
	relay *relay
	owed  map[*peer.Peer]*wire.VoteAck
	// urgent are the peers that are answered at the end of the turn.
	urgent []*peer.Peer
}

func newAcks(out *sender, r *relay) *acks {
	return &acks{out: out, relay: r, owed: map[*peer.Peer]*wire.VoteAck{}}
}

// answer queues the ack or the decline of a handoff. A pass needs no ack.
func (a *acks) answer(to *peer.Peer, m *wire.VoteHandoff, taken bool) {
	if taken && m.Passes > 0 {
		return
	}
	ack, begun := a.owed[to]
	if !begun {
		ack = new(wire.VoteAck)
		if !a.relay.interest.holds(to) {
			ack.Rate = a.relay.load.tell().Votes
		}
		a.owed[to] = ack
	}
	if taken {
		ack.Seqs = append(ack.Seqs, m.Seq)
	} else {
		ack.Declined = append(ack.Declined, m.Seq)
	}
	switch {
	case len(ack.Seqs)+len(ack.Declined) == maxAcks:
		a.send(to)
	case !taken || !m.Patient:
		a.hurry(to)
	case !begun:
		a.out.uplink.Piggyback(to, ackHold, func() wire.Message { return a.take(to) })
	}
}

func (a *acks) hurry(to *peer.Peer) {
	if len(a.urgent) == 0 {
		a.out.env.After(0, a.sendUrgent)
	}
	if !slices.Contains(a.urgent, to) {
		a.urgent = append(a.urgent, to)
	}
}

func (a *acks) sendUrgent() {
	for _, to := range a.urgent {
		a.send(to)
	}
	a.urgent = nil
}

func (a *acks) send(to *peer.Peer) {
	ack := a.take(to)
	if ack != nil {
		a.out.send(to, rankControl, ack)
	}
}

// take returns the answer that a peer is owed, or nil. It is then owed no more.
func (a *acks) take(to *peer.Peer) wire.Message {
	ack, owed := a.owed[to]
	if !owed {
		return nil
	}
	delete(a.owed, to)
	return ack
}
