package catchup

import (
	"cmp"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// survey is the walk through the numbers above a rejected block. Those stay gaps, so Missing and Newest would list only
// their two ends. It goes round and round, since another peer may have an accepted version of a number.
type survey struct {
	page    wire.Span // the last that was asked for
	asked   uint64    // the highest number of any page
	reached uint64    // the highest rejected number that a page has brought
}

// Survey returns the next page of a producer's survey up to a number, if its history stops at a rejected block.
func (ws *Wants) Survey(l *log.Log, of *peer.Peer, last uint64) []wire.Span {
	s := &ws.backlogs.Of(l).survey
	if rejected := ws.validation.rejected[l.Key]; len(rejected) == 0 || ws.needsRejected(rejected[len(rejected)-1]) || !ws.RoomToList(l) {
		return nil
	}
	gaps := ws.Gaps(l, of, max(s.page.Last, l.Through+log.MaxEntries)+1, last)
	if s.page = (wire.Span{}); len(gaps) == 0 {
		return nil
	}
	s.page = wire.Span{First: gaps[0].First, Last: min(gaps[0].Last, gaps[0].First+log.MaxEntries-1)}
	s.asked = max(s.asked, s.page.Last)
	return []wire.Span{s.page}
}

// noteSurveyed tells a listing if a header is rejected, and the survey has never got that far.
func (ws *Wants) noteSurveyed(l *log.Log, h *block.Header, got *Listing) {
	s := &ws.backlogs.Of(l).survey
	if max(s.reached, l.Through) < h.Seq && h.Seq <= max(s.asked, l.Through+log.MaxEntries) && ws.HasRejected(l, h) {
		s.reached, got.Surveyed = h.Seq, cmp.Or(got.Surveyed, h.Seq)
	}
}

// Surveyed reports whether a number lies in a run of rejected blocks above all that are held, as far as the survey has come.
func (ws *Wants) Surveyed(l *log.Log, seq uint64) bool {
	return l.Beyond == 0 && l.Through < seq && seq <= ws.backlogs.Of(l).survey.reached
}
