package trust

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// A trusted node sends each of its callers a summary of what it holds. One that holds the same skips its polls, which would
// cost the trusted node a wake-up, a datagram each way and an answer of its own. journal/trusted-summaries.md has the figures.
const (
	// summaryEvery is the pause between a caller's summaries. They leave in batches, summaryStep apart.
	summaryEvery, summaryStep = 2800 * time.Millisecond, 100 * time.Millisecond
	// leastBatch is how many may always leave together.
	leastBatch = 16
	// SummaryFor is how long a summary stands in for polls.
	SummaryFor = 3 * time.Second
	// A caller asks again after summariesRenewed, and is served for summariesTerm. Longer ones leave more summaries to the dead.
	summariesRenewed, summariesTerm = time.Minute, 130 * time.Second
)

// subscriber is a peer that has asked for summaries.
type subscriber struct {
	peer       *peer.Peer
	due, until env.Time
}

// summaries is the sender's side.
type summaries struct {
	compose func() *wire.Summary
	byPeer  peer.Slot[subscriber]
	queue   []*subscriber // by due
	timer   *env.Timer
}

// subscription is the caller's side, with one trusted node.
type subscription struct {
	// renewAt is when to ask again. retryAt comes sooner, unless summaries keep arriving.
	renewAt, retryAt env.Time
}

// Summarize names the function that composes this node's summaries. Every node sends them, since any may be somebody's own trusted peer.
func (t *Nodes) Summarize(compose func() *wire.Summary) {
	t.summaries.compose, t.summaries.timer = compose, t.env.NewTimer(t.sendSummaries)
}

func (t *Nodes) subscribe(p *peer.Peer) {
	s, now := t.summaries.byPeer.Of(p), t.env.Now()
	if s.until = now + summariesTerm; s.peer != nil {
		return
	}
	s.peer, s.due = p, now+summaryEvery
	t.summaries.queue = append(t.summaries.queue, s)
	t.summaries.timer.Within(summaryEvery)
}

// sendSummaries sends one batch. A node that is late does not make up for that at once, since its own blocks would wait behind the burst.
func (t *Nodes) sendSummaries() {
	ss, now := &t.summaries, t.env.Now()
	m := ss.compose()
	size := uplink.WireSize(m)
	for room := leastBatch + 2*len(ss.queue)/int(summaryEvery/summaryStep); room > 0 && len(ss.queue) > 0 && ss.queue[0].due <= now; room-- {
		s := ss.queue[0]
		if ss.queue[0], ss.queue = nil, ss.queue[1:]; s.peer.Gone || now > s.until {
			s.peer = nil
			continue
		}
		if t.spend(s.peer, size) {
			t.uplink.Send(s.peer, wire.Control, m)
		}
		s.due, ss.queue = now+summaryEvery, append(ss.queue, s)
	}
	if len(ss.queue) > 0 {
		ss.timer.Reset(max(ss.queue[0].due-now, summaryStep))
	}
}

// AskSummaries keeps the summaries of the kept nodes coming. Call it each tick.
func (t *Nodes) AskSummaries() {
	for _, p := range t.Kept() {
		if s, now := t.subscriptions.Of(p), t.env.Now(); now >= min(s.renewAt, s.retryAt) {
			s.renewAt, s.retryAt = now+summariesRenewed, now+2*SummaryFor+p.Respite()
			t.send(p, &wire.AskSummaries{})
		}
	}
}

// TakeSummary notes the arrival of a summary, and reports whether it is from a kept node.
func (t *Nodes) TakeSummary(from *peer.Peer) bool {
	if !slices.Contains(t.Kept(), from) {
		t.env.Count("drop_summary_not_awaited")
		return false
	}
	t.subscriptions.Of(from).retryAt = t.env.Now() + 2*SummaryFor + from.Respite()
	return true
}
