package catchup

import (
	"cmp"
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/peers"
	"github.com/larkcast/larkcast/internal/core/chain/quorum"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// weighParts tells the limiter how much of their room peers give a producer.
func (pu *Pursuer) weighParts(l *log.Log, respondents peers.Respondents) {
	if len(pu.heads.Claims(l)) == 0 {
		return
	}
	var (
		b     store.Backing
		parts []uint8
	)
	for _, cl := range pu.heads.Claims(l) {
		if backsRoom(cl, l) {
			b.End = max(b.End, cl.Last())
		}
		if backsRoom(cl, l) && l.Former {
			pu.countReplica(l, cl)
		}
		if !pu.alike(cl) {
			continue
		}
		if backsRoom(cl, l) && !cl.FromSigner(l) && cl.Part > b.One.Part {
			b.One = store.Holding{Through: cl.Last(), Part: cl.Part}
		}
		if respondents.Has(cl.Row) {
			parts = append(parts, cl.Part)
		}
	}
	if b.Confirmable = pu.pursuits.Of(l).confirmable; l.Retired != nil {
		b.End = pu.endings.LastTaken(l)
		b.Confirmable = b.End
	}
	if part, told := quorum.Median(parts, respondents.Count); told {
		unheard := pu.shortOfPanel((*peers.Row).HasSay)
		if through, held := pu.heads.Median(l, respondents); held && (unheard <= 0 || pu.node.Sync.Starting()) {
			b.Most = store.Holding{Through: through, Part: part}
		} else if pu.limiter.Refusing(l, log.OverShare) && part >= pu.node.Store.Part(l.Key) && !pu.node.Sync.Starting() {
			pu.heads.PollMore(max(0, pu.shortOfPanel(func(r *peers.Row) bool { return r.Chosen && r.State < peers.Silent })), log.FreshFor)
		}
	}
	pu.limiter.Back(l, b)
	pu.measure(l)
}

// backsRoom reports whether a claim's word counts for room. A peer that has yet to remove the key lets it go on, so what it holds is no finished history.
func backsRoom(cl *peers.Claim, l *log.Log) bool { return cl.Backs(l) && (cl.Closed || !l.Closed()) }

// alike reports whether a peer tells a key's part, and has no more room than this node.
func (pu *Pursuer) alike(cl *peers.Claim) bool {
	return cl.Part != 0 && pu.node.Store.Matches(cl.RoomKiB)
}

// measure asks a holder for the next headers whose sizes the limiter needs.
func (pu *Pursuer) measure(l *log.Log) {
	page := pu.limiter.NextPage(l)
	if page == nil {
		return
	}
	var holders []*peer.Peer
	for _, cl := range pu.heads.Claims(l) {
		offers := pu.heads.First(cl) <= page[0].First && page[0].First <= cl.Last() && !pu.bases.PutsOff(l, cl) // what is listed is also fetched
		if offers && backsRoom(cl, l) && cl.Row.State < peers.Silent {
			holders = append(holders, cl.Row.Peer)
		}
	}
	if p := pu.node.Pick(holders); p != nil && pu.heads.Enter(p).MayList(pu.node.Now()) {
		pu.heads.RequestHeaders(l, p, 0, page, false)
	}
}

// replica is a peer that saved a former key's blocks through a number. If it has more room, only those count that it saved
// before it removed the key, since its larger pool takes more unconfirmed ones.
type replica struct {
	key     ident.Key
	through uint64
	signs   bool
}

// countReplica works out through which number a former key's blocks may have been confirmed. Replicas answer at
// different times, so the furthest are remembered. Of those that sign with the key, one has published the blocks.
func (pu *Pursuer) countReplica(l *log.Log, cl *peers.Claim) {
	set, needed := pu.pursuits.Of(l), max(1, pu.node.Network.Confirmations)
	set.confirmable = max(set.confirmable, min(cl.Confirmable, cl.Last()))
	heard := replica{cl.Row.Peer.Key, min(cl.WhileListed, cl.Last()), cl.FromSigner(l)}
	if pu.alike(cl) {
		heard.through = max(heard.through, cl.Through)
	}
	if heard.through <= set.confirmable {
		return
	}
	all := append(slices.DeleteFunc(set.replicas, func(r replica) bool { return r.key == heard.key }), heard)
	slices.SortStableFunc(all, func(a, b replica) int { return cmp.Compare(b.through, a.through) })
	set.replicas = all[:min(len(all), needed+1)]
	needed += log.One(slices.ContainsFunc(all[:min(len(all), needed)], func(r replica) bool { return r.signs }))
	if len(all) >= needed {
		set.confirmable = max(set.confirmable, all[needed-1].through)
	}
}

// Head is the log's, with what the node knows of a former key's confirmations. Any block that it saved
// while it was cut off may have one: the other replicas can have died before anybody counted them.
func (pu *Pursuer) Head(l *log.Log, salt uint32) wire.Head {
	h := pu.logs.Head(l, salt)
	if l.Former {
		listed, cutOff := pu.node.Store.SavedWhileListed(l.Key)
		h.WhileListed, h.Confirmable = listed, max(cutOff, pu.pursuits.Of(l).confirmable)
	}
	return h
}

// shortOfPanel returns how many more rows must match to make a panel. A few accomplices can be most of a routine poll.
func (pu *Pursuer) shortOfPanel(match func(*peers.Row) bool) int {
	return min(log.Panel, log.Count(pu.node.Contacts(), func(p *peer.Peer) bool { return !p.Suspect() })) - pu.heads.Count(match)
}
