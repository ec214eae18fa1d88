package catchup

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/peers"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// A node asks a peer for its heads in the turn in which they shake hands, so that the question shares a packet with the handshake's end.

// From crowdOfRows on, as at a trusted node, an initial sync leaves its questions to the next review. Each pass reads all rows.
const crowdOfRows = 1024

// NoteMet takes note of a handshake.
func (tr *Tracker) NoteMet(p *peer.Peer) {
	tr.met = append(tr.met, p)
	tr.meeting.Within(0)
}

// NoteDigest spares a peer the question if it has just asked itself, as an initial sync does. It sends a Hint if it has more.
func (tr *Tracker) NoteDigest(from *peer.Peer, m *wire.Digest) {
	if m.All && tr.sync.Ready() {
		tr.met = slices.DeleteFunc(tr.met, func(p *peer.Peer) bool { return p == from })
	}
}

// askMet asks the peers that have shaken hands in this turn. For a running node that is the first sign of a partition's end.
// The next poll would come up to a tick later, and most likely go to the node's own side.
func (tr *Tracker) askMet() {
	met := tr.met
	tr.met = nil
	tr.NoticeSleep()
	if s := tr.start; s != nil {
		if !s.forced && len(tr.heads.Rows()) < crowdOfRows {
			tr.enrol()
			tr.askEnrolled()
		}
		return
	}
	for _, p := range met {
		if !p.Gone && tr.heads.Count(func(r *peers.Row) bool { return !r.Chosen }) < log.Panel {
			tr.heads.Ask(p, false)
		}
	}
}
