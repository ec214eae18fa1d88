package peers

import (
	"cmp"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/quorum"
	"github.com/larkcast/larkcast/internal/env"
)

// A start that has no majority of its own rests on ready peers, which may be cut off with it. So it has a panel
// of them, the jury, make sure that they still hear most of their contacts.

// fullJury is the seats once some peer is outnumbered. Near a half, a panel's verdict is a matter of chance.
const fullJury = 64

// SeatJury picks the jury among some rows, or dismisses it if those are a majority. Sentries need no seat: each is asked, and one is enough.
func (mem *Memory) SeatJury(has func(*Row) bool) {
	if mem.jury = nil; mem.node.Table.BehindSentries() {
		return
	}
	mem.hadMajority = mem.hasMajority(has)
	if mem.hadMajority {
		return
	}
	seats := log.Panel
	if slices.ContainsFunc(mem.heads.Rows(), func(r *Row) bool { return r.Outnumbered }) {
		seats = fullJury
	}
	for _, r := range mem.heads.Rows() {
		if len(mem.jury) < seats && has(r) && r.Vouches() && !slices.Contains(mem.node.PrivatePeers, r.Peer.Key) {
			mem.jury = append(mem.jury, r)
		}
	}
}

func (mem *Memory) hasMajority(has func(*Row) bool) bool {
	return mem.hadMajority || mem.RemembersOthers() && mem.mostRemembered(has) || !mem.RemembersOthers() && mem.mostBootstrap(has)
}

// AwaitsJury reports whether a start is under way whose peers may yet turn out to be a minority.
func (mem *Memory) AwaitsJury() bool {
	return mem.node.Sync.Starting() && !mem.node.Table.BehindSentries() && !mem.hasMajority(func(r *Row) bool { return r.Complete })
}

// Juror reports whether a row is in the jury of a start.
func (mem *Memory) Juror(r *Row) bool {
	return mem.node.Sync.Starting() && (mem.node.Table.BehindSentries() || slices.Contains(mem.jury, r))
}

// SureQuorum is Quorum for a node that must not take one side of a partition for the network. No outnumbered peer counts
// as a ready one. None at all does if half of the jury are, since each sees only a sample. In doubt, none does until the jury is heard.
func (mem *Memory) SureQuorum(has func(*Row) bool, doubt bool) bool {
	if mem.hadMajority && mem.RemembersOthers() {
		return mem.Quorum(has)
	}
	heard := log.Count(mem.jury, func(r *Row) bool { return r.MadeSure })
	against := log.Count(mem.jury, func(r *Row) bool { return r.MadeSure && r.Outnumbered })
	overruled := (against > 0 || doubt && len(mem.jury) > 0) && !quorum.OverHalf(heard-against, heard)
	return mem.quorum(has, func(r *Row) bool { return has(r) && !r.Outnumbered && !overruled })
}

// A partition can begin while a start waits for its last answers. So the start ends with a last call: the jury must
// have heard most of their contacts since then. Jurors that cannot will fall silent or be outnumbered within FreshFor.

// LastCallFor returns how lately a peer is asked to have heard most of its contacts, or zero. It allows for jitter on the way.
func (mem *Memory) LastCallFor(r *Row) time.Duration {
	if mem.lastCall == 0 || !mem.Juror(r) {
		return 0
	}
	return min(mem.node.Now()-mem.lastCall+log.ReviewEvery, log.FreshFor)
}

// LastCallBefore reports whether the start made its last call before a time.
func (mem *Memory) LastCallBefore(at env.Time) bool { return mem.lastCall != 0 && mem.lastCall < at }

// AwaitsLastCall makes the last call, and reports whether a start has yet to wait for it: for most of the jury, or for one sentry.
func (mem *Memory) AwaitsLastCall() bool {
	now := mem.node.Now()
	mem.lastCall = cmp.Or(mem.lastCall, now)
	var pending []*Row
	sure := 0
	for _, r := range mem.heads.Rows() {
		switch {
		case !mem.Juror(r) || !r.Vouches() || r.MadeSure && r.Outnumbered:
		case r.MadeSure && r.AsOf >= mem.lastCall && (!r.Unsure || r.AsOf >= mem.lastCall+log.FreshFor+log.TickEvery):
			sure++
		default:
			pending = append(pending, r)
		}
	}
	if quorum.OverHalf(sure, len(mem.jury)) { // sentries have no seats
		return false
	}
	for _, r := range pending {
		if now-r.Heard >= log.ReviewEvery/2 {
			mem.heads.Ask(r.Peer, false)
		}
	}
	return len(pending) > 0
}
