package history

import (
	"cmp"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/heads"
	"github.com/larkcast/larkcast/internal/core/chain/local"
	"github.com/larkcast/larkcast/internal/core/chain/logs"
	"github.com/larkcast/larkcast/internal/core/chain/quorum"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// A closed history must be able to grow at any time: its holders may have been stopped, or the node may have missed a list
// in which the key returned. But whoever has the key must not publish on any later day by starting some nodes. So after the
// deadline the key's jury decides, which is some peers that the node knew at the removal:
//
//   - One juror is a witness for blocks from before the deadline. The first such block opens the only hearing, which lasts a window.
//     It is called off if nobody is missing: see hearing.go.
//   - Most peers need a third of the jury. At a start, jurors that were down when the node was may have missed the same list.
//     So only the others count, and only if they are several: fewer would be no quorum for the start either.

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

// ReviewJuries does what waits for the end of a start. If the store named no peer then, it draws the jury for the keys of whose
// removal the node has no record.
func (es *Endings) ReviewJuries() {
	if es.readiness.Starting() {
		es.lastStarting = es.node.Now()
		return
	}
	if es.firstPeers == (store.Jury{}) {
		es.firstPeers = es.drawJury(es.node.Contacts()...)
	}
	es.lastInTouch = es.node.Now()
	es.nextCallOff()
}

// UpFor returns how long ago the node's last start ended. It may have missed lists before that.
func (es *Endings) UpFor() time.Duration {
	return es.node.Now() - max(es.lastStarting, es.node.Started)
}

func (es *Endings) juryOf(l *logs.Log) store.Jury {
	return cmp.Or(es.closures.Of(l).jury, es.firstPeers)
}

// sits reports whether a peer is in a key's jury. One that signs with the key is not.
func (es *Endings) sits(l *logs.Log, p *peer.Peer) bool {
	jury := es.juryOf(l)
	return slices.Contains(jury[:], juror(p.Key)) && p.Key != l.Key && !es.claims(l, p, func(cl *heads.Claim) bool { return cl.FromSigner(l) })
}

// juryAllows reports whether enough jurors hold what most peers do. Those that are gone do not count.
func (es *Endings) juryAllows(l *logs.Log, holds func(*peer.Peer) bool) bool {
	if es.takesAnyPeer(l) {
		return true
	}
	peers, fewest := es.answering(), 0
	if l.Former && es.readiness.Starting() {
		peers, fewest = es.ranMeanwhile(), local.Several
	}
	present := slices.DeleteFunc(peers, func(p *peer.Peer) bool { return !es.sits(l, p) })
	return len(present) < fewest || 3*local.Count(present, holds) >= len(present)
}

// ranMeanwhile returns the ready peers that have been running since before the node's present absence.
func (es *Endings) ranMeanwhile() (peers []*peer.Peer) {
	for _, r := range es.heads.Rows() {
		if r.Vouches() && !r.Peer.Gone && r.UpSince < es.lastInTouch {
			peers = append(peers, r.Peer)
		}
	}
	return peers
}

// hearLate lets in a closed key's block that a peer has listed after the deadline, and that nothing else lets in.
func (es *Endings) hearLate(l *logs.Log, from *peer.Peer, e *wire.Entry) {
	closed, now, h := es.closures.Of(l), es.node.Now(), &e.Header
	if !l.Closed() || closed.ceiling == 0 || now < closed.deadline || e.Bare || h.Producer != l.Key || h.Seq > es.ceiling(l) {
		return
	}
	age := time.Duration(e.AgeMs) * time.Millisecond
	until, asJuror := es.heardUntil(l, from, now-age-time.Duration(e.DownMs)*time.Millisecond)
	switch sibling := es.attestedOf(l, h.Ref()); {
	case now >= until:
		return
	case l.Former && h.Seq > es.LastTaken(l) && es.node.GenuineFrom(from, h):
		closed.end, closed.endTip = h.Seq, 0
	case sibling != nil && (!asJuror || age <= es.node.Store.Window()) && !es.node.Store.Has(h):
		sibling.until = max(sibling.until, until)
	default:
		return
	}
	if asJuror {
		closed.hearing = until - closed.deadline
	}
	es.Save(l)
}

// heardUntil returns until when a peer's word counts after the deadline, for a block that it says was published at a time, and
// whether that takes the hearing. In the grace any witness will do for a block that is past the window. Its head need not show
// that, since it leaves out downtime, and goes by the youngest version of a number.
func (es *Endings) heardUntil(l *logs.Log, from *peer.Peer, published env.Time) (until env.Time, asJuror bool) {
	closed, now := es.closures.Of(l), es.node.Now()
	switch graceEnd := closed.deadline + es.node.Store.Grace(); {
	case !es.claims(l, from, func(cl *heads.Claim) bool { return cl.Closed }):
	case now < graceEnd && now-published > es.node.Store.Window() && es.claims(l, from, func(cl *heads.Claim) bool { return cl.Witnesses(l) }):
		return graceEnd, false
	case l.Former && published <= closed.deadline+closed.unnoticed && es.sits(l, from):
		return closed.deadline + cmp.Or(closed.hearing, now-closed.deadline+es.node.Store.Window()), true
	}
	return -env.Never, false
}

// claims reports whether a peer has a claim that matches.
func (es *Endings) claims(l *logs.Log, p *peer.Peer, match func(*heads.Claim) bool) bool {
	return slices.ContainsFunc(es.heads.Claims(l), func(cl *heads.Claim) bool { return cl.Row.Peer == p && match(cl) })
}
