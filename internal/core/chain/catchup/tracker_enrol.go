package catchup

import (
	"cmp"
	"net/netip"
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/peers"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
)

// NoteFirstAnswer has an initial sync wait for what a peer names. What it said in an earlier session no longer stands.
func (tr *Tracker) NoteFirstAnswer(first *peers.Row) {
	s := tr.start
	if s == nil {
		return
	}
	enrolledLate := s.latecomers[first] != 0
	tr.expectNamed(first, tr.node.Now())
	if enrolledLate {
		return
	}
	tr.heads.Drop(func(r *peers.Row) bool {
		return r != first && (r.Peer.Key == first.Peer.Key || r.Peer.Gone && r.Peer.Addr == first.Peer.Addr)
	})
}

// KeepGone keeps the rows of the peers whose sessions have ended during an initial sync, since their answers still stand.
// Such a peer is dialed again if the initial sync needs more of it.
func (tr *Tracker) KeepGone() {
	s := tr.start
	if s == nil {
		return
	}
	for _, r := range tr.heads.Rows() {
		if !r.Peer.Gone || s.recalled[r] {
			continue
		}
		r.GiveUp(tr.node.Now())
		if !tr.counts(r) {
			s.recalled[r] = true
			tr.node.Table.Recall(r.Peer)
		}
	}
}

// pollAgain repeats the exchanges of an initial sync: two panels of those that count, to stay current, and two of
// those that do not, and the sample. One that took long is repeated that much less often, and a node that lags repeats fewer,
// to leave room for catching up.
func (tr *Tracker) pollAgain() {
	now := tr.node.Now()
	due := slices.DeleteFunc(slices.Clone(tr.heads.Rows()), func(r *peers.Row) bool {
		resting := r.State == peers.Answered && now-r.Heard < 2*(r.Heard-r.Asked)
		needless := !r.Chosen && tr.counts(r)
		return r.Peer.Gone || r.State == peers.Unasked || r.State == peers.Asking || resting || needless
	})
	slices.SortStableFunc(due, func(a, b *peers.Row) int { return cmp.Compare(a.Asked, b.Asked) })
	var asked [2]int
	for _, r := range due {
		if kind := log.One(tr.counts(r)); asked[kind] < max(log.Several, tr.node.Env.Throttle(2*log.Panel)) || tr.memory.Sampled(r) {
			asked[kind]++
			tr.heads.Ask(r.Peer, false)
		}
	}
}

// enrol gives a row to every peer that the node has a session with. It reports whether no more are to come.
func (tr *Tracker) enrol() (allKnown bool) {
	chosen := slices.Concat(tr.node.Contacts(), tr.node.Table.Private(), tr.node.CallTrusted())
	if tr.node.Table.BehindSentries() && len(tr.node.Contacts()) > 0 {
		tr.pursuer.AskThroughSentries()
	}
	if tr.sync.WaitOver(tr.node.Now()) {
		tr.enrolLatecomers(chosen)
		return false
	}
	tr.node.Table.Bootstrap(func(_ netip.AddrPort, p *peer.Peer) {
		if p != nil {
			chosen = append(chosen, p)
		}
	})
	// Before a quorum has answered, a lookup would find only the few that are up.
	allKnown = tr.phase() >= log.Sampling
	for _, key := range tr.node.ListedKeys() {
		if tr.phase() >= log.Sampling {
			allKnown = tr.records.FindRecorders(key, tr.sync.Reached(log.Sampling)) && allKnown
			chosen = append(chosen, tr.records.RecordersOf(key)...)
		}
	}
	for _, p := range chosen {
		if !p.Gone {
			tr.heads.Choose(p)
		}
	}
	if !tr.node.Table.BehindSentries() {
		tr.node.Table.EachPeer(func(p *peer.Peer) { tr.heads.Enter(p) })
	}
	return allKnown && tr.node.Table.AllPresent()
}

// enrolLatecomers gives a row to those of some peers that have none. Catching up can outlast every earlier session,
// and the node must still know at the end whether it is behind. Once it has caught up, each new row could prolong
// the initial sync, so it makes one only if no peer has a say.
func (tr *Tracker) enrolLatecomers(chosen []*peer.Peer) {
	catchingUp := tr.phase() < log.Finishing
	if !catchingUp && tr.heads.Count((*peers.Row).HasSay) > 0 {
		return
	}
	for _, p := range chosen {
		if !p.Gone && tr.heads.Find(p) == nil {
			if r := tr.heads.Choose(p); catchingUp {
				tr.start.latecomers[r] = enrolled
			}
		}
	}
}

// admitLatecomers has the initial sync wait for what its latecomers have named, as for any first answer. They have been
// asked for it since they answered, so the time in which they have served nothing counts.
func (tr *Tracker) admitLatecomers() {
	s := tr.start
	for _, r := range tr.heads.Rows() {
		if s.latecomers[r] == 0 || r.ClaimCount == 0 {
			continue
		}
		if s.latecomers[r] != namedAtFirst {
			s.lateWatchdog.Expect(tr.node.Now())
		}
		s.watchdog.takeOver(&s.lateWatchdog)
	}
	clear(s.latecomers)
}

// NoteCaller enrols a peer with its first message, since its session may end before the next review.
func (tr *Tracker) NoteCaller(p *peer.Peer) {
	if s := tr.start; s != nil && !tr.sync.WaitOver(tr.node.Now()) && !tr.node.Table.BehindSentries() {
		tr.heads.Enter(p)
	}
}

// askEnrolled asks the peers that have not been asked, the chosen ones first, and trusted ones however crowded the table is.
// During the wait after the quorum it asks the silent ones again too.
func (tr *Tracker) askEnrolled() {
	s := tr.start
	insist := s.wait.quorum != nil && !tr.sync.WaitOver(tr.node.Now())
	var due []*peers.Row
	for _, r := range tr.heads.Rows() {
		again := insist && r.State == peers.Silent && !r.Complete
		switch {
		case r.Peer.Gone || r.State != peers.Unasked && !again:
		case tr.heads.Trusted(r):
			tr.heads.Ask(r.Peer, false)
		default:
			due = append(due, r)
		}
	}
	rank := func(r *peers.Row) int { return cmp.Or(log.One(!r.Chosen)*2, log.One(r.Peer.Suspect())) }
	slices.SortStableFunc(due, func(a, b *peers.Row) int { return cmp.Compare(rank(a), rank(b)) })
	for _, r := range due[:max(0, min(len(due), tr.roomToAsk()))] {
		tr.heads.Ask(r.Peer, false)
	}
}

// roomToAsk returns how many more peers an initial sync may ask now. With many producers, each peer that is ahead
// sends many heads, so the node first catches up with a few. The others then have little to say.
func (tr *Tracker) roomToAsk() int {
	s := tr.start
	anyComplete := tr.heads.Count(func(r *peers.Row) bool { return r.Complete }) > 0
	anyHeard := tr.heads.Count(func(r *peers.Row) bool { return r.Heard >= 0 }) > 0
	switch {
	case tr.heads.Crowded() && s.watchdog.Stalled(tr.node.Env):
		// Claims that nobody serves never make room. True ones end the stall, so the table takes only a panel of those.
		return log.Panel - tr.heads.Count(func(r *peers.Row) bool { return r.State == peers.Asking && !r.Complete && r.Chosen })
	case tr.heads.Crowded():
		return 0
	case tr.phase() >= log.Waiting || s.watchdog.Stalled(tr.node.Env):
		return len(tr.heads.Rows())
	case !anyComplete && len(tr.heads.Rows())*len(tr.node.Network.Producers) <= manyClaims: // however far ahead they are
	case s.open > manyClaims || anyHeard && !anyComplete:
		return log.Panel - tr.heads.Count(func(r *peers.Row) bool { return r.State == peers.Asking || r.State == peers.Answered })
	case !anyComplete:
		return log.Panel
	}
	return len(tr.heads.Rows())
}

// counts reports whether a row counts towards the quorum of the initial sync.
func (tr *Tracker) counts(r *peers.Row) bool { return r.Complete && !tr.start.unmet[r] }
