package catchup

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/bulk/latency"
	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/mesh/ask"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// Beyond this share of the uplink, as with many small blocks a second, only a few neighbours are told.
	announceShare, minAnnounce = 0.02, 16 << 10

	// crowdedSchedDelay is the scheduling delay from which processors are short.
	crowdedSchedDelay = 20 * time.Millisecond

	// Blocks that follow each other within announceTogether are told to the same few peers, in shared datagrams.
	// More saves packets, and leaves a node that the push has missed waiting for longer.
	announceTogether = 50 * time.Millisecond

	maxAnnouncements = 512
	maxAnnouncers    = 4
	// headerGrace is how long a push has to bring the header of an announced block.
	headerGrace = 150 * time.Millisecond
	// askedInVain is how many unanswered questions make a peer's further refs count for nothing after a start's wait.
	askedInVain = 5
)

// audience is how many peers are told of a block: in the neighbourhood, and outside it.
type audience struct{ near, far int }

var (
	// few are told of a block that the push has brought, since it has brought it to the others too. A node that it has missed
	// still hears from about four, and else from its next poll. More costs each node a packet a block for each.
	few = audience{near: 4, far: 1}
	// many are told of any other block. The far ones carry it to where its push has failed altogether.
	many = audience{near: 128, far: 4}
)

// announcement is a block that was announced, and whose header has not been seen.
type announcement struct {
	ref        block.Ref
	announcers []*peer.Peer
	describes  *ask.Series
	asked      int
	// HeldUntil is how long an initial sync waits for its header: a ref does not show whether the block is an old one.
	heldUntil env.Time
	trace     latency.Trace
}

type announcements struct {
	byRef map[block.Ref]*announcement
	order []*announcement
	sent  env.Bucket // the bytes of this node's own
	// told has the few peers that were drawn at toldAt.
	told   []*peer.Peer
	toldAt env.Time
}

// audienceOf returns whom to tell that an awaited block is saved. Where this node had to pull, its neighbours probably
// must too, and need holders. Where processors are short every push looks late, and more packets would make it later.
func (ws *Wants) audienceOf(w *Want) audience {
	if w.Repaired() && ws.node.NeighbourLag.SchedDelay()+ws.node.NeighbourLag.QueueDelay() < crowdedSchedDelay {
		return many
	}
	return few
}

// announce says that this node has saved a block. late says that its push is over.
func (ws *Wants) announce(ref block.Ref, late bool, to audience) {
	have, a, now := &wire.Have{Block: ref, Late: late}, &ws.announcements, ws.node.Now()
	for _, p := range ws.node.Table.Private() {
		ws.node.Uplink.Send(p, wire.Control, have)
	}
	if left := a.toldAt + announceTogether - now; to == few && left > 0 && a.told != nil {
		for _, p := range a.told {
			ws.node.Uplink.Piggyback(p, left, func() wire.Message { return have })
		}
		return
	}
	told := ws.drawAudience(to, uplink.WireSize(have))
	for _, p := range told {
		ws.node.Uplink.Send(p, wire.Control, have)
	}
	if to == few {
		a.told, a.toldAt = told, now
	}
}

// drawAudience returns whom to tell, with a message of so many bytes.
func (ws *Wants) drawAudience(to audience, bytes int) []*peer.Peer {
	told := ws.node.Neighbours()
	up, _ := ws.node.Uplink.Rates()
	rate := max(up*announceShare, minAnnounce)
	if !ws.announcements.sent.Take(ws.node.Now(), float64(min(len(told), to.near)*bytes), rate, rate) {
		to.near = few.near
	}
	if len(told) > to.near {
		told = ws.node.Sample(told, to.near, nil)
	}
	told = slices.Clone(told)
	for range to.far {
		if p := ws.node.FarContact(); p != nil {
			told = append(told, p)
		}
	}
	return told
}

// OnHave takes a peer's announcement of a block.
func (ws *Wants) OnHave(from *peer.Peer, m *wire.Have) {
	ws.node.Bulk.Announced(from, m.Block)
	ws.NoteHolder(from, m.Block, m.Late)
}

// NoteHolder takes a peer's claim to have saved a block.
func (ws *Wants) NoteHolder(p *peer.Peer, ref block.Ref, late bool) {
	now := ws.node.Now()
	ws.noteBodyHolder(ref, p)
	if w := ws.byRef[ref]; w != nil {
		ws.Offer(w, p)
		return
	}
	if ws.node.Store.HeaderByRef(ref) != nil {
		return
	}
	r := ws.announcements.byRef[ref]
	if r == nil {
		if len(ws.announcements.order) >= maxAnnouncements || !ws.node.Charge(p, log.RequestCost) {
			ws.node.Env.Count("drop_have_too_many")
			return
		}
		// The header comes with the push, unless that misses this node altogether.
		r = &announcement{ref: ref, trace: latency.Trace{Heard: now, Announced: true}}
		r.describes = ws.describe(r, headerGrace+p.SchedDelay())
		ws.announcements.byRef[ref], ws.announcements.order = r, append(ws.announcements.order, r)
	}
	if r.heldUntil == 0 && ws.node.Sync.Starting() && ws.node.Sync.AwaitsRef(late && !ws.withholdsHeader(p)) {
		r.heldUntil = now + log.ServiceWindow
	}
	if len(r.announcers) < maxAnnouncers && !slices.Contains(r.announcers, p) {
		r.announcers = append(r.announcers, p)
	}
	if late && r.asked == 0 {
		r.describes.Advance()
	}
}

// withholdsHeader reports whether a peer has long been asked in vain for the header of a block that only it has announced.
func (ws *Wants) withholdsHeader(p *peer.Peer) bool {
	return slices.ContainsFunc(ws.announcements.order, func(r *announcement) bool {
		return r.asked >= askedInVain && len(r.announcers) == 1 && r.announcers[0] == p
	})
}

// AwaitsHeaders reports whether an initial sync still waits for the header of an announced block.
func (ws *Wants) AwaitsHeaders() bool {
	return slices.ContainsFunc(ws.announcements.order, func(r *announcement) bool { return ws.node.Now() < r.heldUntil })
}

// adoptAnnouncement makes holders of those who announced a block before its header was seen.
func (ws *Wants) adoptAnnouncement(w *Want) {
	if r := ws.announcements.byRef[w.Ref]; r != nil {
		for _, p := range r.announcers {
			ws.Offer(w, p)
		}
		w.Trace, r.trace = r.trace, latency.Trace{Heard: r.trace.Heard, Announced: true}
		r.describes.Advance()
	}
}

// describe asks one announcer after another for a header, once the push has had its time.
func (ws *Wants) describe(r *announcement, wait time.Duration) *ask.Series {
	return ask.InTurn(ws.node.Asker, wait, ask.Turns[*wire.Headers]{
		Delay: log.ListRetry,
		Next:  func() (*peer.Peer, bool) { return ws.nextAnnouncer(r) },
		Send:  func(to *peer.Peer) { ws.node.Uplink.Send(to, wire.Control, &wire.Describe{Block: r.ref}) },
		Answers: func(m *wire.Headers) bool {
			return m.Nonce == 0 && len(m.Entries) == 1 && m.Entries[0].Header.Ref() == r.ref
		},
	})
}

// nextAnnouncer returns whom to ask for a header, or forgets the announcement if that has come or is given up.
func (ws *Wants) nextAnnouncer(r *announcement) (to *peer.Peer, more bool) {
	inVain := r.asked >= max(2, len(r.announcers)) && ws.node.Now() >= r.heldUntil
	if !inVain && ws.byRef[r.ref] == nil && ws.node.Store.HeaderByRef(r.ref) == nil {
		r.asked++
		return r.announcers[(r.asked-1)%len(r.announcers)], true
	}
	for _, p := range r.announcers {
		ws.node.Bulk.Announced(p, r.ref) // a push that began since has not heard of them
	}
	delete(ws.announcements.byRef, r.ref)
	ws.announcements.order = slices.DeleteFunc(ws.announcements.order, func(other *announcement) bool { return other == r })
	return nil, false
}

// maxResumed bounds the blocks of one key whose pushes are resumed. Each costs a poll.
const maxResumed = 8

// ResumePush pushes a key's young blocks again, if the node's last run ended before they had spread. That
// signs nothing, so it does not wait until the node is ready.
func (ws *Wants) ResumePush(key ident.Key) {
	latest := ws.node.Store.Latest(key)
	if latest == nil {
		return
	}
	for seq := latest.Seq - min(latest.Seq, maxResumed) + 1; seq <= latest.Seq; seq++ {
		h := ws.node.Store.Preferred(key, seq)
		if h == nil {
			continue
		}
		if age, _ := ws.node.Store.Age(h, ws.node.Now()); age+ws.node.Store.Downtime(h) < log.LateAfter {
			published := ws.node.Now() - age - ws.node.Store.Downtime(h)
			ws.node.Bulk.Resume(h, latest.Seq, published, func() { ws.announce(h.Ref(), true, many) })
		}
	}
}
