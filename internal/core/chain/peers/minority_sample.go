package peers

import (
	"cmp"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/quorum"
	"github.com/larkcast/larkcast/internal/env"
)

// An initial sync that has no majority of its own rests on ready peers, which may be cut off with it. So it has a panel
// of them, the sample, make sure that they still hear most of their contacts.

// fullSample is the seats once some peer is in a minority. Near a half, a panel's verdict is a matter of chance.
const fullSample = 64

// DrawSample picks the sample among some rows, or dismisses it if those are a majority. Sentries need no seat: each is asked, and one is enough.
func (mem *Memory) DrawSample(has func(*Row) bool) {
	if mem.sample = nil; mem.node.Table.BehindSentries() {
		return
	}
	mem.hadMajority = mem.hasMajority(has)
	if mem.hadMajority {
		return
	}
	seats := log.Panel
	if slices.ContainsFunc(mem.heads.Rows(), func(r *Row) bool { return r.InMinority }) {
		seats = fullSample
	}
	for _, r := range mem.heads.Rows() {
		if len(mem.sample) < seats && has(r) && r.Vouches() && !slices.Contains(mem.node.PrivatePeers, r.Peer.Key) {
			mem.sample = append(mem.sample, r)
		}
	}
}

func (mem *Memory) hasMajority(has func(*Row) bool) bool {
	if !mem.RemembersOthers() {
		return mem.hadMajority || mem.mostBootstrap(has)
	}
	return mem.hadMajority || mem.mostRemembered(has) && !mem.mayBeLuck(has)
}

// mayBeLuck reports whether a majority of the memory needs the sample's word too. The memory may be only a part of the network, and
// 45% of that has most of it for one node in four, but hardly ever two thirds. With few ready peers there is nobody better to ask.
func (mem *Memory) mayBeLuck(has func(*Row) bool) bool {
	if !mem.partial() || mem.heads.Count((*Row).Vouches) < log.Panel {
		return false
	}
	among, of := mem.countRemembered(has)
	return 3*among < 2*of
}

// partial reports whether the network has more reachable nodes than the memory. A table that is a sample need not fill it.
func (mem *Memory) partial() bool {
	lacked := func(r *Row) bool { return !r.Remembered && mem.reachable(r.Peer) }
	return mem.Full() || mem.RemembersOthers() && mem.heads.Count(lacked) >= log.Panel
}

// AwaitsSample reports whether an initial sync is under way whose peers may yet turn out to be a minority.
func (mem *Memory) AwaitsSample() bool {
	return mem.node.Sync.Starting() && !mem.node.Table.BehindSentries() && !mem.hasMajority(func(r *Row) bool { return r.Complete })
}

// Sampled reports whether a row is in the sample of an initial sync.
func (mem *Memory) Sampled(r *Row) bool {
	return mem.node.Sync.Starting() && (mem.node.Table.BehindSentries() || slices.Contains(mem.sample, r))
}

// SureQuorum is Quorum for a node that must not take one side of a partition for the network. No minority peer counts
// as a ready one. None at all does if half of the sample are, since each sees only a part of the network, or if
// their census says so. In doubt, none does until the sample is heard.
func (mem *Memory) SureQuorum(has func(*Row) bool, doubt bool) bool {
	if mem.hadMajority && mem.RemembersOthers() {
		return mem.Quorum(has)
	}
	heard := log.Count(mem.sample, func(r *Row) bool { return r.MadeSure })
	against := log.Count(mem.sample, func(r *Row) bool { return r.MadeSure && r.InMinority })
	overruled := (against > 0 || doubt && len(mem.sample) > 0) && !quorum.OverHalf(heard-against, heard)
	overruled = overruled || mem.outnumbered()
	if overruled && mem.mayBeLuck(has) {
		return false
	}
	return mem.quorum(has, func(r *Row) bool { return has(r) && !r.InMinority && !overruled })
}

// A partition can begin while an initial sync waits for its last answers. So the initial sync ends with a final check: the sample must
// have heard most of their contacts since then. Sampled peers that cannot will fall silent or be in a minority within FreshFor.

// FinalCheckFor returns how lately a peer is asked to have heard most of its contacts, or zero. It allows for jitter on the way.
func (mem *Memory) FinalCheckFor(r *Row) time.Duration {
	if mem.finalCheck == 0 || !mem.Sampled(r) {
		return 0
	}
	return min(mem.node.Now()-mem.finalCheck+log.ReviewEvery, log.FreshFor)
}

// FinalCheckBefore reports whether the initial sync made its final check before a time.
func (mem *Memory) FinalCheckBefore(at env.Time) bool {
	return mem.finalCheck != 0 && mem.finalCheck < at
}

// AwaitsFinalCheck makes the final check, and reports whether an initial sync has yet to wait for it: for most of the sample, or for one sentry.
func (mem *Memory) AwaitsFinalCheck() bool {
	now := mem.node.Now()
	mem.finalCheck = cmp.Or(mem.finalCheck, now)
	var pending []*Row
	sure := 0
	for _, r := range mem.heads.Rows() {
		switch {
		case !mem.Sampled(r) || !r.Vouches() || r.MadeSure && r.InMinority:
		case r.MadeSure && r.AsOf >= mem.finalCheck && (!r.Unsure || r.AsOf >= mem.finalCheck+log.FreshFor+log.TickEvery):
			sure++
		default:
			pending = append(pending, r)
		}
	}
	if quorum.OverHalf(sure, len(mem.sample)) { // sentries have no seats
		return false
	}
	for _, r := range pending {
		if now-r.Heard >= log.ReviewEvery/2 {
			mem.heads.Ask(r.Peer, false)
		}
	}
	return len(pending) > 0
}
