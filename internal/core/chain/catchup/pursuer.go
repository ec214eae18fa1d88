package catchup

import (
	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/peers"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Pursuer turns peers' heads into claims, and sends the Lists that turn claims into wants. It also says which claims are overdue.
type Pursuer struct {
	ground
	endings *Endings
	wants   *Wants
	bases   *Bases

	rests    peer.Slot[map[*log.Log]rest]
	pursuits log.Slot[pursuit]
	relayed  []*Relayed
	turn     int // where among the claimed producers the next review begins
}

// newPursuer returns an idle Pursuer.
func newPursuer(g ground, endings *Endings, wants *Wants, bases *Bases) *Pursuer {
	return &Pursuer{ground: g, endings: endings, wants: wants, bases: bases}
}

// NoteUnlisted takes a peer's head of a producer that is not listed here.
func (pu *Pursuer) NoteUnlisted(r *peers.Row, h wire.Head) {
	pu.endings.SeekExcluded(r, h)
	pu.heads.NoteUnlisted(r, h)
}

// ReportUnlisted turns the claims on producers that have left the lists into reports. What the node has awaited of them is no news.
func (pu *Pursuer) ReportUnlisted() {
	for _, l := range pu.heads.Claimed() {
		if !l.Unlisted {
			continue
		}
		for _, cl := range pu.heads.Claims(l) {
			pu.NoteUnlisted(cl.Row, cl.Head)
		}
		for _, w := range pu.wants.Of(l) {
			if w.Owed() {
				pu.heads.Backdate(l.Name, w.Noted)
			}
		}
	}
}
