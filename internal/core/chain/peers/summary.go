package peers

import (
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/trust"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// This file decides when a running node polls the trusted nodes that it keeps, since every contact may be withholding blocks.
// A summary only puts a poll off. It answers no question of this node's, so it makes no row and has no say.

const (
	// trustedPoll is the time between polls of a trusted node, which thousands of nodes may poll.
	trustedPoll = 3 * time.Second
	// summaryPatience is how long a node that differs from a summary waits for a block which may be on its way.
	summaryPatience = 500 * time.Millisecond
)

// keptPolls is how the polls of one such node stand.
type keptPolls struct {
	due env.Time
	// sameUntil is until when a summary that has agreed stands in for them.
	sameUntil env.Time
	// salt and heads are the latest summary's. recheck runs while the node differs from that.
	salt, heads uint32
	arrived     env.Time
	recheck     *env.Timer
}

// pollKept polls a kept node if that is due.
func (tb *Table) pollKept(p *peer.Peer) {
	k, now := tb.keptPolls.Of(p), tb.node.Now()
	if now >= k.due && (now >= k.sameUntil || tb.needsTrustedRows()) {
		k.due = now + trustedPoll - log.TickEvery/2 + p.Respite()
		tb.Ask(p, true)
	}
}

// needsTrustedRows reports whether a poll does more than show that the heads are the same. It keeps a node in touch whose
// contacts are silent, disputes what they report, and asks for what the usual sums leave out.
func (tb *Table) needsTrustedRows() bool {
	now := tb.node.Now()
	inTouch := tb.Count(func(r *Row) bool { return r.HasSay() && now-r.Heard <= 2*log.TickEvery && !tb.Trusted(r) }) > 0
	return !inTouch || !tb.node.Sync.Ready() || len(tb.unlisted)+len(tb.departed) > 0 || tb.comparesAll() || len(tb.dueNames()) > 0 || tb.keys.KeyQuery() != nil
}

// OnSummary compares the heads with a kept node's.
func (tb *Table) OnSummary(from *peer.Peer, m *wire.Summary) {
	k := tb.keptPolls.Of(from)
	from.Unready = m.Unready
	if k.recheck == nil {
		k.recheck = tb.node.Env.NewTimer(func() { tb.compareSummary(from, k) })
	}
	if !k.recheck.Active() { // so that a stream of summaries puts no poll off
		k.salt, k.heads, k.arrived = m.Salt, m.Heads, tb.node.Now()
		tb.compareSummary(from, k)
	}
}

func (tb *Table) compareSummary(p *peer.Peer, k *keptPolls) {
	switch {
	case p.Gone || tb.node.Sync.Starting():
	case tb.logs.SumOfAll(k.salt) == k.heads:
		k.sameUntil = k.arrived + trust.SummaryFor + p.Respite()
	case tb.node.Now()-k.arrived < summaryPatience:
		k.recheck.Reset(log.ReviewEvery)
	default:
		k.sameUntil = 0
		tb.pollKept(p)
	}
}
