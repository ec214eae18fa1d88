package quorum

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/heads"
	"github.com/larkcast/larkcast/internal/core/chain/local"
)

// A start that has no majority of its own rests on ready peers, which may be cut off with it. So it has a panel
// of them, the jury, make sure that they still hear most of their contacts.

// SeatJury picks the jury among some rows, or dismisses it if those are a majority. Sentries need no seat: each is asked, and one is enough.
func (mem *Memory) SeatJury(has func(*heads.Row) bool) {
	if mem.jury = nil; mem.node.Table.BehindSentries() {
		return
	}
	mem.hadMajority = mem.hasMajority(has)
	if mem.hadMajority {
		return
	}
	for _, r := range mem.heads.Rows() {
		if len(mem.jury) < local.Panel && has(r) && r.Vouches() && !slices.Contains(mem.node.PrivatePeers, r.Peer.Key) {
			mem.jury = append(mem.jury, r)
		}
	}
}

func (mem *Memory) hasMajority(has func(*heads.Row) bool) bool {
	return mem.hadMajority || mem.RemembersOthers() && mem.mostRemembered(has) || !mem.RemembersOthers() && mem.mostBootstrap(has)
}

// AwaitsJury reports whether a start is under way whose peers may yet turn out to be a minority.
func (mem *Memory) AwaitsJury() bool {
	return mem.readiness.Starting() && !mem.node.Table.BehindSentries() && !mem.hasMajority(func(r *heads.Row) bool { return r.Complete })
}

// Juror reports whether a row is in the jury of a start.
func (mem *Memory) Juror(r *heads.Row) bool {
	return mem.readiness.Starting() && (mem.node.Table.BehindSentries() || slices.Contains(mem.jury, r))
}

// SureQuorum is Quorum for a node that must not take one side of a partition for the network. No outnumbered peer counts
// as a ready one. None at all does if half of the jury are, since each sees only a sample. In doubt, none does until the jury is heard.
func (mem *Memory) SureQuorum(has func(*heads.Row) bool, doubt bool) bool {
	if mem.hadMajority && mem.RemembersOthers() {
		return mem.Quorum(has)
	}
	heard := local.Count(mem.jury, func(r *heads.Row) bool { return r.MadeSure })
	against := local.Count(mem.jury, func(r *heads.Row) bool { return r.MadeSure && r.Outnumbered })
	overruled := (against > 0 || doubt && len(mem.jury) > 0) && 2*against >= heard
	return mem.quorum(has, func(r *heads.Row) bool { return has(r) && !r.Outnumbered && !overruled })
}
