package catchup

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/peers"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// answerBytes is about what the full answer to one List takes on the wire.
	answerBytes = log.MaxEntries / log.EntriesPerDatagram * block.MaxShred
	// Answers to Lists that are sent ahead take up to aheadShare of the path. They come in a burst, so more
	// makes a live block wait longer behind them, and less slows the catch-up of the smallest blocks.
	aheadShare = 0.25
)

// listAhead fills the path to a peer whose last answer was of use: it asks for the numbers beyond those that one answer
// to the claim's own List can bring. That List follows these, so its answer ends the round, and what is missing then is
// asked for again. It always names the lowest gaps, so a peer that sits on its share holds up nobody else.
func (pu *Pursuer) listAhead(l *log.Log, cl *peers.Claim, lowest uint64) {
	p, room := cl.Row.Peer, pu.wants.Room(l)-log.MaxEntries
	var taken []wire.Span
	for _, other := range pu.heads.Claims(l) {
		if other.List.Open() {
			taken, room = append(taken, other.Ahead...), room-len(other.Ahead)*log.MaxEntries
		}
	}
	_, rate := pu.node.Uplink.Rates()
	if p.UpKbit > 0 {
		rate = min(rate, float64(p.UpKbit)*wire.Kbit)
	}
	lists := min(int(aheadShare*rate*p.RTT.Seconds())/answerBytes/len(pu.heads.Claimed()), room/log.MaxEntries)
	if lists <= 0 {
		return
	}
	for _, gap := range pu.wants.Gaps(l, p, lowest+log.MaxEntries, cl.Last()) {
		for seq := gap.First; seq <= gap.Last; {
			if i := slices.IndexFunc(taken, func(s wire.Span) bool { return s.First <= seq && seq <= s.Last }); i >= 0 {
				seq = taken[i].Last + 1
				continue
			}
			if len(cl.Ahead) == lists || !cl.Row.MayList(pu.node.Now()) {
				return
			}
			span := wire.Span{First: seq, Last: min(seq+log.MaxEntries-1, gap.Last)}
			pu.heads.RequestHeaders(l, p, 0, []wire.Span{span}, false)
			cl.Ahead, seq = append(cl.Ahead, span), span.Last+1
		}
	}
}
