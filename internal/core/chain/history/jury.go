package history

import (
	"cmp"
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/heads"
	"github.com/larkcast/larkcast/internal/core/chain/local"
	"github.com/larkcast/larkcast/internal/core/chain/logs"
	"github.com/larkcast/larkcast/internal/core/chain/quorum"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// A closed history must be able to grow at any time, since the node may have missed a list in which the key returned. But
// whoever has the key could then publish on any later day, by starting more nodes than there are. So after the deadline
// most peers also need a third of the key's jury: some peers that the node knew at the removal.

func juror(key ident.Key) uint64 { return uint64(wire.ProducerOf(key)) }

// drawJury picks among the peers that the store remembers, and some contacts. Each node picks others.
func (es *Endings) drawJury(contacts ...*peer.Peer) (jury store.Jury) {
	var known []uint64
	for _, p := range es.node.Store.Peers() {
		if quorum.HasKey(p) && p.Key != es.node.Self {
			known = append(known, juror(p.Key))
		}
	}
	for _, p := range contacts {
		known = append(known, juror(p.Key))
	}
	own := juror(es.node.Self)
	slices.SortFunc(known, func(a, b uint64) int { return cmp.Compare(logs.Mix(a^own), logs.Mix(b^own)) })
	copy(jury[:], slices.Compact(known))
	return jury
}

// NoteFirstPeers draws the jury for the keys of whose removal the node has no record, if the store named no peer at the start.
func (es *Endings) NoteFirstPeers() {
	if es.firstPeers == (store.Jury{}) && !es.readiness.Starting() {
		es.firstPeers = es.drawJury(es.node.Contacts()...)
	}
}

func (es *Endings) juryOf(l *logs.Log) store.Jury {
	return cmp.Or(es.closures.Of(l).jury, es.firstPeers)
}

// juryAllows reports whether enough jurors hold what most peers do. Those that are gone, or sign with the key, do not count.
func (es *Endings) juryAllows(l *logs.Log, holds func(*peer.Peer) bool) bool {
	if es.takesAnyPeer(l) {
		return true
	}
	jury := es.juryOf(l)
	present := slices.DeleteFunc(slices.Clone(es.node.Contacts()), func(p *peer.Peer) bool {
		return !slices.Contains(jury[:], juror(p.Key)) || p.Suspect() || p.Key == l.Key ||
			es.claims(l, p, func(cl *heads.Claim) bool { return cl.FromSigner(l) })
	})
	return 3*local.Count(present, holds) >= len(present)
}

// claims reports whether a peer has a claim that matches.
func (es *Endings) claims(l *logs.Log, p *peer.Peer, match func(*heads.Claim) bool) bool {
	return slices.ContainsFunc(es.heads.Claims(l), func(cl *heads.Claim) bool { return cl.Row.Peer == p && match(cl) })
}
