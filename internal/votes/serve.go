package votes

import (
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/peer"
	"github.com/larkcast/larkcast/internal/uplink"
	"github.com/larkcast/larkcast/internal/wire"
)

const (
	// requestsPerSecond is how many polls and wants one peer may send: a window's slots, several times.
	requestsPerSecond = 200
	// serveShare is the most of the uplink that answers take. One peer gets half of that.
	serveShare = 0.3
	// scansPerSecond bounds the votes that are looked at for all peers: about 2% of a core.
	scansPerSecond = 2_000_000
)

// mayAsk charges a peer for one request.
func (v *Votes) mayAsk(p *peer.Peer) bool {
	if !v.state(p).requests.Take(v.Env.Now(), 1, requestsPerSecond, requestsPerSecond) || v.relay.congested() {
		v.Env.Count("drop_vote_request_limit")
		return false
	}
	return true
}

// mayServe charges the bytes of an answer to a peer's share and to the node's budget.
func (v *Votes) mayServe(p *peer.Peer, bytes int) bool {
	up, _ := v.Uplink.Rates()
	now, rate := v.Env.Now(), up*serveShare
	burst := max(4*wire.MaxDatagram, float64(v.backlogLimit(relayBacklog, relayBacklogBytes))/2)
	if !v.state(p).served.Take(now, float64(bytes), rate/2, burst/2) || !v.recovery.budget.Take(now, float64(bytes), rate, burst) {
		v.Env.Count("drop_vote_request_limit")
		return false
	}
	return true
}

// answerPoll sums up the ripe slots. Going by its own clock and the asker's uptime, the node offers
// nothing from before the asker's start even if the asker's clock is wrong.
func (v *Votes) answerPoll(from *peer.Peer, poll *wire.VotePoll) {
	if !v.mayAsk(from) {
		return
	}
	first, end := v.ripe(time.Duration(poll.UptimeMs) * time.Millisecond)
	tally := &wire.VoteTally{First: end} // so even an empty one tells the time
	for index := first; index < end; index++ {
		if s := v.window.slot(index); s != nil {
			if tally.Slots == nil {
				tally.First, tally.Slots = index, make([]wire.SlotSum, 0, end-index)
			}
			tally.Slots = append(tally.Slots[:index-tally.First], s.sum)
		}
	}
	if v.mayServe(from, uplink.WireSize(tally)) {
		v.sendControl(from, tally)
	}
}

func (v *Votes) answerWant(from *peer.Peer, w *wire.VoteWant) {
	if w.Part >= w.Parts || len(w.Filter)%8 != 0 {
		v.Env.Count("drop_vote_malformed")
		return
	}
	s := v.window.slot(w.Slot)
	if !v.mayAsk(from) || s == nil {
		return
	}
	if !v.recovery.effort.Take(v.Env.Now(), float64(s.count), scansPerSecond, scansPerSecond/4) {
		v.Env.Count("drop_vote_request_limit")
		return
	}
	var missing []*wire.Vote
	for _, vote := range s.votes {
		if vote != nil && wanted(w, vote) && !s.marks[vote.ID()].rejected {
			missing = append(missing, vote)
		}
	}
	v.serve(from, missing, "votes_served")
}

// serve sends as many of some votes as a peer's share allows, and counts them.
func (v *Votes) serve(to *peer.Peer, votes []*wire.Vote, counter env.Counter) {
	packs := pack(votes)
	for i, votes := range packs {
		if !v.mayServe(to, sizeOf(votes)+packetOverhead) {
			packs = packs[:i]
			break
		}
	}
	if messages, count := batches(packs); count > 0 {
		v.Env.Add(counter, count)
		v.Uplink.Queue(uplink.Run{To: to, Class: wire.Votes, Rank: rankRecovery, Messages: messages})
	}
}
