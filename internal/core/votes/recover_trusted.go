package votes

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// This file decides when the trusted nodes are polled, since every contact may be withholding votes, or swallowing this node's.
// Their summaries only put polls off: nothing is fetched, counted or vouched for by one.

const (
	// trustedPoll is the time between polls of a trusted node, which thousands of nodes may poll. It leaves a fetch time inside the Window.
	trustedPoll = 3 * time.Second
	// summarySpan is how far a summary reaches back. A vote that comes at the end of its Window is still in the next one.
	summarySpan = Window + trustedPoll
	// After slots that never agreed with a summary, polls go on for recountFor. Their answers count the votes that were missed.
	recountFor = 30 * time.Second
)

// trustedPolls is how the polls of one trusted node stand.
type trustedPolls struct {
	due  env.Time
	sent int
	// summary is its latest, or has no slots.
	summary wire.VoteTally
	arrived env.Time
	// The slots before differs have agreed with the last summary that had them, back to the one that came at since.
	differs uint64
	since   env.Time
}

// pollTrusted polls the trusted nodes that are due, and asks them about some voters. Each may be the only source of votes, and is polled seldom.
// So it has turns of its own, and every poll begins with the owed slots.
func (r *recovery) pollTrusted(voters []wire.Listing) {
	if r.trusted == nil {
		return
	}
	now := r.env.Now()
	for _, p := range r.trusted() {
		t := r.trustedPolls.Of(p)
		if now < t.due || r.summarized(p, t) && !r.needsAnswers() {
			continue
		}
		if r.intake.relay.interest.holds(p) && !slices.ContainsFunc(r.polls, func(open poll) bool { return open.peer == p }) {
			t.due, r.polls = now+trustedPoll-idlePoll+p.Respite(), append(r.polls, poll{p, now}) // the next round may be an idlePoll later
			t.sent++
			tally := r.poll(t.sent, true)
			tally.Voters = voters
			r.out.send(p, rankControl, tally)
		}
	}
}

// pollAgain has a peer polled in the next round, if it is a trusted node.
func (r *recovery) pollAgain(p *peer.Peer) {
	if t := r.trustedPolls.Find(p); t != nil {
		t.due, t.summary.Slots = 0, nil
	}
}

// summarized reports whether a trusted node's summaries stand in for a poll: the latest is current, and no slot has
// differed for as long as one could have waited for a poll.
func (r *recovery) summarized(p *peer.Peer, t *trustedPolls) bool {
	now, end := r.env.Now(), t.summary.First+uint64(len(t.summary.Slots))
	for ; t.differs < end; t.differs++ {
		var held wire.SlotSum
		if s := r.window.slot(t.differs); s != nil {
			held = s.sum
		}
		if held != t.summary.Slots[t.differs-t.summary.First] {
			break
		}
	}
	overdue := t.differs < end && t.differs+micros(trustedPoll-idlePoll)>>slotBits <= r.ripeEnd()
	return len(t.summary.Slots) > 0 && !overdue && now-t.arrived < trustedPoll+p.Respite() && now-t.since >= recountFor
}

// needsAnswers reports whether a poll does more than show that the window's slots are the same. It keeps a node in touch
// whose contacts are silent, shows older slots and periods, and has periods vouched for.
func (r *recovery) needsAnswers() bool {
	w := r.window
	firstOwed, endOwed := w.owed()
	silent := r.env.Now()-r.isolation.since > trustedPoll/2
	return silent || w.narrow() || firstOwed < endOwed || len(w.unshown)+len(w.forwarded.order) > 0 || r.intake.losses.reporter.doubtsSoon(Window-2*idlePoll)
}

// SummarizeVotes returns the votes' part of a wire.Summary.
func (v *Votes) SummarizeVotes() []byte {
	if v.window.narrow() || len(v.voterSet.keys) == 0 {
		return nil
	}
	end := v.recovery.ripeEnd()
	return wire.Marshal(v.window.tally(end-min(end, micros(summarySpan)>>slotBits), end))
}

// OnVoteSummary takes that of a trusted node.
func (v *Votes) OnVoteSummary(from *peer.Peer, votes []byte) {
	r, now := v.recovery, v.env.Now()
	t := r.trustedPolls.Of(from)
	stoodIn := r.summarized(from, t)
	if t.summary = (wire.VoteTally{}); wire.Unmarshal(votes, &t.summary) != nil || !r.sameTime(&t.summary) {
		t.summary = wire.VoteTally{}
		return
	}
	if t.differs < t.summary.First {
		t.since = now
	}
	t.differs, t.arrived = t.summary.First, now // a slot that has agreed may have got a late vote
	if !r.summarized(from, t) && stoodIn && now >= t.due {
		r.timer.Within(max(r.polled+minPoll-now, 0))
	}
}
