package catchup

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/bulk/fetch"
	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// The body of a passed block may be on just a few nodes. It is sought (wants_bodysearch.go) and fetched only while somebody needs it:
// this node, if it accepts the block, confirms a later one or is read, or a peer that finds no holder.
//
// Invariants:
//   - A need lapses unless it is renewed.
//   - The body of a block that this node has passed is fetched as history, and counts neither for its readiness nor for its producer's rate.

const (
	// A need lasts for ownNeed, or for peersNeed if it is passed on. One for a read lasts until a slow client has asked again.
	ownNeed, peersNeed, readNeed = log.GoneAfter, 5 * time.Second, log.StaleAfter
	// maxHops is how often a need is passed on. It covers the sentries at both ends and the routing tables between them.
	maxHops = 6
	// MaxNeeds bounds those of one producer, and allNeeds those of all. Peers get half of each.
	MaxNeeds, allNeeds = 1024, 8192
	maxAskers          = 8
	// keepEvery is how often the node looks for passed blocks that have no replicas.
	keepEvery = ownNeed / 2
)

// need is a body that is to be had, though some peers or this node have passed its block.
type need struct {
	header *block.Header
	ref    block.Ref
	log    *log.Log
	until  env.Time
	// hops is how often it may be passed on, until hopsUntil.
	hops      uint8
	hopsUntil env.Time
	since     env.Time     // when it arose, or was last on its way
	listed    env.Time     // when a holder last listed it that has not failed to deliver it
	shown     env.Time     // when the private peers were last told that it has none
	askers    []*peer.Peer // those who are told when it is saved
	confirmer *peer.Peer   // the last whose Confirm has needed it, or nil
	failed    []*peer.Peer // holders that have not delivered it
	refill    *Want        // the fetch, if this node has passed the block
}

type bodies struct {
	byRef  map[block.Ref]*need
	sought []*log.Log // those that have needs
	timer  *env.Timer
	kept   env.Time // when KeepUnreplicated last looked
}

// need notes or renews a need, and returns it. It returns nil if there is no room.
func (ws *Wants) need(l *log.Log, h *block.Header, lease time.Duration, hops uint8, asker *peer.Peer) *need {
	s, ref, now := &ws.backlogs.Of(l).search, h.Ref(), ws.node.Now()
	n := ws.bodies.byRef[ref]
	if n == nil {
		if share := 1 + log.One(asker != nil); len(s.needs)*share >= MaxNeeds || len(ws.bodies.byRef)*share >= allNeeds {
			ws.node.Env.Count("drop_body_too_many_needed")
			return nil
		}
		if !slices.Contains(ws.bodies.sought, l) {
			ws.bodies.sought = append(ws.bodies.sought, l)
		}
		n = &need{header: new(*h), ref: ref, log: l, since: now, listed: -log.FreshFor}
		at, _ := slices.BinarySearchFunc(s.needs, h.Seq+1, compareNeed)
		s.needs, ws.bodies.byRef[ref] = slices.Insert(s.needs, at, n), n
		s.due = min(s.due, s.last+log.ListRetry)
		ws.bodies.timer.Within(log.ReviewSoon)
	}
	if n.until = max(n.until, now+lease); hops >= n.hops || now >= n.hopsUntil {
		n.hops, n.hopsUntil = hops, now+lease
	}
	if asker != nil && !slices.Contains(n.askers, asker) {
		n.askers = env.AppendLatest(n.askers, maxAskers, asker)
	}
	return n
}

func compareNeed(n *need, seq uint64) int { return cmp.Compare(n.header.Seq, seq) }

// NeedBody has a passed block's body fetched for a read. It reports whether that may yet succeed.
func (ws *Wants) NeedBody(l *log.Log, h *block.Header) bool {
	n := ws.need(l, h, readNeed, maxHops, nil)
	return n == nil || !ws.inVain(n, log.GoneAfter)
}

// NeedForReceipt has the bodies of passed blocks fetched for a peer's Confirm. That peer is the first to be asked for them,
// and for GoneAfter the only one that is to fetch them in turn: it is their producer, or on the way there.
func (ws *Wants) NeedForReceipt(l *log.Log, passed iter.Seq[*block.Header], asker *peer.Peer) {
	s := &ws.backlogs.Of(l).search
	before, left := len(s.needs), MaxNeeds/2
	for h := range passed {
		n := ws.need(l, h, peersNeed, 0, nil)
		if n == nil {
			break
		}
		if ws.node.Now()-n.since >= log.GoneAfter { // a relay may have no room for it
			ws.need(l, h, peersNeed, maxHops, nil)
		}
		if n.confirmer, left = asker, left-1; left == 0 {
			break
		}
	}
	if len(s.needs) > before {
		s.source = cmp.Or(s.source, asker)
	}
}

// ListsPassed reports whether the answer to a peer's List names a passed block. If that peer is owed the body, it is fetched.
func (ws *Wants) ListsPassed(l *log.Log, h *block.Header, to *peer.Peer, m *wire.List) bool {
	if m.Bodies && m.Hops > 0 {
		ws.node.Env.Count("bodies_needed_by_peers")
		ws.need(l, h, peersNeed, min(m.Hops, maxHops)-1, to)
	}
	return !m.Bodies
}

// takePassed follows a peer's listing a wanted block as one that it has passed, once it has its verdict. It reports whether the block may yet come.
func (ws *Wants) takePassed(w *Want) bool {
	if w.passedByPeer = true; w.Whole() {
		return true
	}
	hops := uint8(maxHops)
	if w.Deferred {
		hops = 0 // no other node is to fetch it yet
	}
	n := ws.need(w.Log, w.Header, ownNeed, hops, nil)
	if n != nil && ws.inVain(n, log.GoneAfter) {
		ws.showUnsupplied(n, w)
		return false
	}
	return true
}

// showUnsupplied lists the first and the last of a producer's blocks that no peer supplies to the private peers, as passed ones.
// This node's head does not show them, so those would never learn what their streams wait for.
func (ws *Wants) showUnsupplied(n *need, w *Want) {
	needs, now := ws.backlogs.Of(n.log).search.needs, ws.node.Now()
	if w.passing || now-n.shown < log.TickEvery || n != needs[0] && n != needs[len(needs)-1] {
		return
	}
	n.shown = now
	m := &wire.Headers{Producer: n.log.Name, Entries: []wire.Entry{{Header: *n.header, AgeMs: InMs(now - w.Born), DownMs: InMs(w.Downtime), Passed: true}}}
	for _, p := range ws.node.Table.Private() {
		ws.node.Uplink.Send(p, wire.Control, m)
	}
}

// SoughtInVain reports whether the bodies that are needed of a number have been sought for some time, and no holder serves any.
func (ws *Wants) SoughtInVain(l *log.Log, seq uint64, patience time.Duration) bool {
	needs := ws.backlogs.Of(l).search.needs
	first, _ := slices.BinarySearchFunc(needs, seq, compareNeed)
	end, _ := slices.BinarySearchFunc(needs, seq+1, compareNeed)
	return first < end && !slices.ContainsFunc(needs[first:end], func(n *need) bool { return !ws.inVain(n, patience) })
}

// SeeksBody reports whether the node still hopes for the body of a version that it lacks, and that its peers have passed.
func (ws *Wants) SeeksBody(l *log.Log, seq uint64, hash ident.Hash) bool {
	return slices.ContainsFunc(ws.backlogs.Of(l).search.needs, func(n *need) bool {
		return n.header.Seq == seq && n.header.Hash == hash && !ws.inVain(n, log.GoneAfter)
	})
}

func (ws *Wants) inVain(n *need, patience time.Duration) bool {
	return !ws.onItsWay(n) && !ws.promised(n) && ws.node.Now()-n.since >= patience
}

// promised reports whether a peer has just said that it is fetching one of the producer's needed bodies. That may be a lie,
// so it counts only for a time.
func (ws *Wants) promised(n *need) bool {
	s, now := &ws.backlogs.Of(n.log).search, ws.node.Now()
	return s.fetcher != nil && now-s.promised < peersNeed && now-n.since < log.StaleAfter
}

// Promises reports whether one of the bodies that a List asks for is on its way to this node.
func (ws *Wants) Promises(l *log.Log, m *wire.List) bool {
	return m.Bodies && slices.ContainsFunc(ws.backlogs.Of(l).search.needs, func(n *need) bool {
		asked := func(s wire.Span) bool { return s.First <= n.header.Seq && n.header.Seq <= s.Last }
		return n.refill != nil && n.refill.Owed() && slices.ContainsFunc(m.Spans, asked)
	})
}

// NotePromise takes such an answer of a peer's. Until it has the bodies, no other is asked to fetch them.
func (ws *Wants) NotePromise(l *log.Log, from *peer.Peer) {
	s, now := &ws.backlogs.Of(l).search, ws.node.Now()
	if len(s.needs) > 0 && (s.fetcher == nil || s.fetcher == from || now-s.promised >= peersNeed) {
		s.fetcher, s.promised = from, now
	}
}

// onItsWay reports whether a holder is believed to serve a body, or has just listed it while the node could not take it.
func (ws *Wants) onItsWay(n *need) bool {
	if w := cmp.Or(n.refill, ws.byRef[n.ref]); w != nil && !w.passing {
		return w.Owed()
	}
	return ws.node.Now()-n.listed < log.FreshFor
}

// noteBodyHolder takes a peer's claim to have a body, if that is needed.
func (ws *Wants) noteBodyHolder(ref block.Ref, p *peer.Peer) {
	n, now := ws.bodies.byRef[ref], ws.node.Now()
	if n == nil {
		return
	}
	s, believed := &ws.backlogs.Of(n.log).search, !slices.Contains(n.failed, p)
	if believed && !ws.onItsWay(n) {
		s.source = p // it may have more than one answer holds
		ws.bodies.timer.Within(log.ReviewSoon)
	}
	if believed {
		n.listed = now
	}
	if n.refill == nil {
		if !ws.node.Store.Passed(n.header) || ws.saver.Failing() || !ws.node.Store.RoomForBody(n.header, s.awaited) {
			return
		}
		age, _ := ws.node.Store.Age(n.header, now)
		n.refill = &Want{Log: n.log, Noted: now, Unserved: true, rejected: true, refills: true}
		n.refill.Target = fetch.Target{Header: n.header, Ref: ref, Born: now - max(age, log.LateAfter), Optional: true}
		s.awaited += int64(n.header.Size)
		ws.node.Bulk.Want(&n.refill.Transfer)
	}
	n.refill.Unserved = n.refill.Unserved && !believed
	n.refill.Offer(p, ws.node.Env)
}

// fetching returns the want or the refill for which a body is being fetched.
func (ws *Wants) fetching(ref block.Ref) *Want {
	if n := ws.bodies.byRef[ref]; n != nil && n.refill != nil {
		return n.refill
	}
	return ws.byRef[ref]
}

// noteUndelivered notes that a body's holders have failed to deliver it, if it is needed.
func (ws *Wants) noteUndelivered(w *Want) {
	n := ws.bodies.byRef[w.Ref]
	if n == nil {
		return
	}
	n.listed = -log.FreshFor
	for _, p := range w.Holders() {
		if !slices.Contains(n.failed, p) {
			n.failed = env.AppendLatest(n.failed, maxFailed, p)
		}
	}
}

// endRefill ends the fetch of a passed block's body. The need stays.
func (ws *Wants) endRefill(w *Want) {
	ws.node.Bulk.Cancel(&w.Transfer)
	ws.backlogs.Of(w.Log).search.awaited -= int64(w.Header.Size)
	ws.bodies.byRef[w.Ref].refill = nil
}

// refilled ends the save of a passed block's body. One that has failed is not repeated, since live blocks may need the disk.
func (sv *Saver) refilled(w *Want, err error) {
	parts, ws := w.Parts(), sv.wants
	sv.countBody(w, -1)
	ws.endRefill(w)
	if err != nil {
		sv.node.Env.Count("drop_body_unsaved")
		ws.bodies.byRef[w.Ref].listed = sv.node.Now() + log.GoneAfter
		return
	}
	sv.node.Env.Count("fetched_passed_bodies")
	ws.backlogs.Of(w.Log).search.fetched += uint64(w.Header.Size)
	sv.logs.NoteBlock(w.Log, w.Header)
	sv.node.Bulk.Saved(parts, sv.node.Now()-w.Born)
	parts.Release()
	ws.tellAskers(w.Header, w.Ref)
	sv.receipts.AnswerRequests(w.Log)
}

// tellAskers lists a body that has been saved to the peers for which it was fetched.
func (ws *Wants) tellAskers(h *block.Header, ref block.Ref) {
	n := ws.bodies.byRef[ref]
	if n == nil {
		return
	}
	age, _ := ws.node.Store.Age(h, ws.node.Now())
	m := &wire.Headers{Producer: n.log.Name, Entries: []wire.Entry{{Header: *h, AgeMs: InMs(age), DownMs: InMs(ws.node.Store.Downtime(h))}}}
	for _, p := range n.askers {
		if !p.Gone {
			ws.node.Answer(p, m)
		}
	}
}

// FetchedOfPassed returns the bytes that have come in this run of a producer's passed blocks.
func (ws *Wants) FetchedOfPassed(l *log.Log) uint64 {
	s := &ws.backlogs.Of(l).search
	bytes := s.fetched
	for _, n := range s.needs {
		if n.refill != nil {
			bytes += uint64(n.refill.Arrived())
		}
	}
	return bytes
}

// KeepUnreplicated fetches the bodies of the passed blocks that no replica can be counted on for. A network without confirmations
// has none. And a consumer may keep a block for longer than they do, for its application or as an archive for other nodes.
// Its node may be down when they prune, so it fetches what the consumer has not acknowledged from one look to the next.
func (ws *Wants) KeepUnreplicated() {
	now, st, all := ws.node.Now(), ws.node.Store, ws.node.Network.Confirmations == 0
	if now-ws.bodies.kept < keepEvery {
		return
	}
	ws.bodies.kept = now
	for _, key := range st.ProducersWithPassed() {
		l := ws.logs.Of(key)
		if l == nil {
			continue
		}
		s := &ws.backlogs.Of(l).search
		after := s.outlived
		if !all {
			after = max(after, min(st.Released(key), log.MaxSeq))
		}
		seen := s.seen
		s.seen = st.LastPassedBelow(key, log.MaxSeq)
		for _, h := range st.PassedBetween(key, after+1, log.MaxSeq, MaxNeeds/2) {
			if age, _ := st.Age(h, now); age > st.Window()+st.Grace() && ws.SoughtInVain(l, h.Seq, log.StaleAfter) {
				s.outlived = h.Seq
			} else if all || h.Seq <= seen {
				ws.need(l, h, ownNeed, maxHops, nil)
			}
		}
	}
}
