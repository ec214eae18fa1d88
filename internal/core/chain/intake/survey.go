package intake

import (
	"github.com/larkcast/larkcast/internal/core/chain/local"
	"github.com/larkcast/larkcast/internal/core/chain/logs"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// survey is the walk through the numbers above a rejected block. Those stay gaps, so Missing and Newest would list only
// their two ends. It goes round and round, since another peer may have an accepted version of a number.
type survey struct {
	page    wire.Span // the last that was asked for
	reached uint64    // the highest rejected number that a page has brought
}

// Survey returns the next page of a producer's survey up to a number, if its history stops at a rejected block.
func (ws *Wants) Survey(l *logs.Log, of *peer.Peer, last uint64) []wire.Span {
	s := &ws.backlogs.Of(l).survey
	if rejected := ws.validation.rejected[l.Key]; len(rejected) == 0 || ws.needsRejected(rejected[len(rejected)-1]) {
		return nil
	}
	gaps := ws.Gaps(l, of, max(s.page.Last, l.Through+local.MaxEntries)+1, last)
	if s.page = (wire.Span{}); len(gaps) == 0 {
		return nil
	}
	s.page = wire.Span{First: gaps[0].First, Last: min(gaps[0].Last, gaps[0].First+local.MaxEntries-1)}
	return []wire.Span{s.page}
}

// advances notes a rejected number, and reports whether the survey has never got that far.
func (s *survey) advances(seq uint64) bool {
	if seq <= s.reached || seq > s.page.Last {
		return false
	}
	s.reached = seq
	return true
}
