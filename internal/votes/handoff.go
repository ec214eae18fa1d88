package votes

import (
	"cmp"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/ident"
	"github.com/larkcast/larkcast/internal/peer"
	"github.com/larkcast/larkcast/internal/route"
	"github.com/larkcast/larkcast/internal/uplink"
	"github.com/larkcast/larkcast/internal/wire"
)

const (
	// maxPending bounds the handoffs that await an answer.
	maxPending = 8192
	// maxTries is how many delegates are tried before a subtree is left to recovery.
	maxTries = 4
	// maxAcks is how many handoffs one VoteAck names.
	maxAcks = 256
	// ackSlack is how much later than a round trip an acknowledgement may come. A needless reroute
	// sends a whole subtree its votes twice, so this allows for a home link's queue.
	ackSlack = 120 * time.Millisecond
	// unknownRTT stands in for a round trip that has not been measured.
	unknownRTT = 200 * time.Millisecond
	// echoWait is how long after its acknowledgement a pass may take to come back.
	echoWait = 400 * time.Millisecond
	// echoLags is how often it waits for a processor meanwhile: to be checked, gathered, sent and read.
	echoLags = 4
)

// handoff is one datagram of votes that another node has yet to take over.
type handoff struct {
	votes   []*wire.Vote
	subtree ident.Subtree
	// A pass hands on the node's own subtree. The node is then owed the votes like any other member,
	// and that echo shows that the work was done, which an acknowledgement does not.
	pass  bool
	duty  duty // of a pass
	acked bool
	seq   uint16
	tried []*peer.Peer // the last is the present one
	left  env.Time
	timer *env.Timer
}

func (h *handoff) to() *peer.Peer { return h.tried[len(h.tried)-1] }

// witness is the vote whose echo stands for all: the one least likely to be shed.
func (h *handoff) witness() *wire.Vote {
	return slices.MinFunc(h.votes, func(a, b *wire.Vote) int { return cmp.Compare(a.Rank, b.Rank) })
}

// handoffs is the relay's state of handoffs in both directions.
type handoffs struct {
	pending  map[uint16]*handoff
	echoes   map[*wire.Vote]*handoff // by witness
	seq      uint16
	acks     []owedAck
	ackTimer *env.Timer
}

type owedAck struct {
	to   *peer.Peer
	seqs []uint16
}

func (r *relay) initHandoffs() {
	r.pending, r.echoes = map[uint16]*handoff{}, map[*wire.Vote]*handoff{}
	r.ackTimer = r.Env.NewTimer(func() {
		for _, a := range r.acks {
			r.sendControl(a.to, &wire.VoteAck{Seqs: a.seqs})
		}
		r.acks = nil
	})
}

func (v *Votes) sendControl(to *peer.Peer, m wire.Message) {
	v.Uplink.Queue(uplink.Run{To: to, Class: wire.Votes, Rank: rankControl, Messages: []wire.Message{m}})
}

// delegate hands votes to one relay in a cell.
func (r *relay) delegate(cell route.Cell, packs [][]*wire.Vote) {
	to := r.pick(cell.Relays, nil)
	for _, votes := range packs {
		r.send(&handoff{votes: votes, subtree: cell.Subtree}, to)
	}
}

// pass hands a duty to members of the crew, if that is allowed and there are any.
func (r *relay) pass(votes []*wire.Vote, d duty) bool {
	others := r.crew(d.depth).others
	if d.passes >= maxPasses || len(others) == 0 {
		return false
	}
	for _, votes := range pack(votes) {
		r.send(&handoff{votes: votes, subtree: r.id.Subtree(int(d.depth)), pass: true, duty: d}, r.pick(others, nil))
	}
	r.spend(&r.budget, relayShare, votes, 1) // a pass goes whatever the budget says, but leaves less for steps
	r.Env.Add("votes_passed", len(votes))
	return true
}

// send offers a handoff to a peer, which is nil if there was none to pick.
func (r *relay) send(h *handoff, to *peer.Peer) {
	if to == nil || len(h.tried) == maxTries || len(r.pending) >= maxPending {
		r.Env.Add("drop_vote_no_delegate", len(h.votes))
		return
	}
	for r.seq++; r.pending[r.seq] != nil; {
		r.seq++
	}
	h.seq, h.acked, h.tried = r.seq, false, append(h.tried, to)
	m := &wire.VoteHandoff{Seq: h.seq, Depth: h.subtree.Depth, Votes: h.votes}
	if r.pending[h.seq] = h; h.pass {
		m.Passes = h.duty.passes + 1
		// The crew sends a vote only once, so there may honestly be no echo of an old one.
		if !h.duty.known {
			r.echoes[h.witness()] = h
		}
	}
	if h.timer == nil {
		h.timer = r.Env.NewTimer(func() { r.overdue(h) })
	}
	// The wait starts when the datagram leaves, so a busy node does not blame its peers.
	left := func(bool) {
		if r.pending[m.Seq] == h {
			h.left = r.Env.Now()
			h.timer.Reset(roundTrip(to)*5/4 + ackSlack + 2*r.lag.value())
		}
	}
	if !r.Uplink.Queue(uplink.Run{To: to, Class: wire.Votes, Rank: rankHandoff, Messages: []wire.Message{m}, Left: left}) {
		left(false)
	}
}

func roundTrip(p *peer.Peer) time.Duration { return cmp.Or(p.RTT, unknownRTT) }

func (r *relay) settle(h *handoff) {
	h.timer.Stop()
	delete(r.pending, h.seq)
	if h.pass && r.echoes[h.witness()] == h {
		delete(r.echoes, h.witness())
	}
}

// overdue gives a handoff to another peer.
func (r *relay) overdue(h *handoff) {
	r.settle(h)
	switch p := h.to(); {
	case p.Gone:
	case h.acked:
		r.strike(p, 1)
	case p.Heard <= h.left && !p.Suspect():
		if p.Missed(r.Env.Now()); r.Probe != nil {
			r.Probe(p)
		}
	}
	// Without this check, retries that fail for want of uplink would take still more of it.
	if h.acked && r.congested() || r.Uplink.Backlog(wire.Votes) > r.backlogLimit(castBacklog, castBacklogBytes) {
		r.Env.Add("drop_vote_uplink_busy", len(h.votes))
		return
	}
	r.Env.Add("votes_rerouted", len(h.votes))
	candidates := r.router.Cell(h.subtree).Relays
	if h.pass {
		candidates = r.crew(h.duty.depth).others
		if len(candidates) == 0 || len(h.tried) == maxTries {
			r.cover(h.votes, duty{depth: h.duty.depth, passes: maxPasses, known: h.duty.known})
			return
		}
	}
	r.send(h, r.pick(candidates, h.tried))
}

// echoed notes that a vote that the node holds has come again. An altered copy shows no work done.
func (r *relay) echoed(vote, again *wire.Vote) {
	if h := r.echoes[vote]; h != nil && same(vote, again) {
		r.acquit(h.to())
		r.settle(h)
	}
}

func (r *relay) acknowledged(from *peer.Peer, seqs []uint16) {
	for _, seq := range seqs {
		h := r.pending[seq]
		if h == nil || h.to() != from || h.acked {
			continue
		}
		if h.timer.Active() { // or else it has not left, and the peer guessed its number
			r.lag.answered(from, h.left)
		}
		if h.pass && !r.strained() && r.echoes[h.witness()] == h {
			h.acked = true
			h.timer.Reset(echoWait + echoLags*r.lag.value())
		} else {
			r.settle(h)
		}
	}
}

// acknowledge queues an acknowledgement, to leave with any others for the same peer.
func (r *relay) acknowledge(to *peer.Peer, seq uint16) {
	// Handoffs from one peer come in runs, so only the latest entry is worth a look.
	if n := len(r.acks); n == 0 || r.acks[n-1].to != to || len(r.acks[n-1].seqs) == maxAcks {
		r.acks = append(r.acks, owedAck{to: to})
	}
	last := &r.acks[len(r.acks)-1]
	last.seqs = append(last.seqs, seq)
	r.ackTimer.Within(urgentWait)
}
