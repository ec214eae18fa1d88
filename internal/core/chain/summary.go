package chain

import (
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// VoteSummaries is the votes' part in the summaries of trusted nodes.
type VoteSummaries interface {
	// SummarizeVotes returns Summary.Votes, and OnVoteSummary takes that of a kept node.
	SummarizeVotes() []byte
	OnVoteSummary(from *peer.Peer, votes []byte)
}

// summarize returns what this node tells the callers that trust it.
func (c *Chain) summarize() *wire.Summary {
	salt := c.node.Env.Rand.Uint32()
	m := &wire.Summary{
		Salt: salt, Heads: c.logs.SumOfAll(salt), Unready: !c.node.Sync.Ready() || c.catchup.Tracker.NotSaving(), Keys: c.catchup.Agreement.Summarize(),
	}
	if c.votes != nil {
		m.Votes = c.votes.SummarizeVotes()
	}
	return m
}

// onSummary lets each part skip its next poll of a trusted node, if it holds the same. An initial sync needs answers to its own questions.
func (c *Chain) onSummary(from *peer.Peer, m *wire.Summary) {
	if !c.node.Trust.TakeSummary(from) || c.node.Sync.Starting() {
		return
	}
	c.heads.OnSummary(from, m)
	c.catchup.Agreement.OnSummary(from.Key, m.Keys)
	if c.votes != nil {
		c.votes.OnVoteSummary(from, m.Votes)
	}
}
