package mesh

import (
	"time"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

// attentionSpan is how long more is expected after a message that somebody waited for. It spans most round trips.
const attentionSpan = 250 * time.Millisecond

// Attentive reports whether the node has lately had a message that somebody waited for.
func (m *Mesh) Attentive() bool { return m.env.Now() < m.attentiveUntil }

// routine reports whether a message is upkeep, a poll, news that no block waits for, or a part of the votes' push, which waits for a tick anyway.
func routine(t wire.Type) bool {
	switch t {
	case wire.TypeVoteExpress, wire.TypeVoteReceiptWant, wire.TypeVoteReceipt:
		return false
	case wire.TypeDigest, wire.TypeHeads, wire.TypeSummary, wire.TypeAskSummaries, wire.TypeHave, wire.TypeAudit, wire.TypeSeen, wire.TypeInquiry, wire.TypeIdle:
		return true
	}
	family := t.Family()
	return family == wire.FamilyVotes || family == wire.FamilyOverlay || family == wire.FamilyLink
}
