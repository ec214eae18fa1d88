// Package serve answers requests for stripes, from blocks that are still arriving, from memory and
// from disk. One budget caps what a node sends on request, and those who had least of it go first.
package serve

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/bulk/assembly"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/suite"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// Tuning of the queue.
const (
	// An answer is cut to what can leave within these times. Longer refuses fewer requests, and keeps
	// askers waiting that another holder could have served.
	repairWait, catchUpWait = 120 * time.Millisecond, 400 * time.Millisecond
	// Askers compete for the uplink if the answers to others take sharedWait. Their windows keep the queue at about twice that.
	sharedWait = 20 * time.Millisecond
	// minQueue lets a stripe through however slow the uplink, and maxQueue bounds the bodies that
	// queued answers keep in memory however fast.
	minQueue, maxQueue = 24 << 10, 8 << 20
	// stale is how long a queued answer remains of use: by then it has been asked for elsewhere.
	stale = 2 * time.Second
	// What is read from disk and not sent counts as sending 1/readShare of it. More lets small requests for many blocks
	// cost more processor time; less charges a joiner for it.
	readShare = 8
	// A peer may send so many requests a second, which fills 500 Mbit/s with the smallest.
	requestRate = 4000
	// An answer of up to smallAnswer bytes may be lost whole, so it is sent again if its Pull is.
	smallAnswer = 3 << 10
)

// Config is what a Server needs.
type Config struct {
	Env    *env.Env
	Suite  suite.Suite
	Store  *store.Store
	Uplink uplink.Sender
	Self   ident.ID
	Table  peer.Table
	// Unsaved returns the assembly of a block that is arriving or waits for the disk, or nil.
	Unsaved func(block.Ref) *assembly.Assembly
	// Arrived returns the bytes that have been verified of those blocks.
	Arrived func() int
	// Poll asks at least so many contacts whether a block has spread whole, or else which stripes have.
	Poll func(h *block.Header, least int, result func(Spread))
}

// Server serves one node's blocks.
type Server struct {
	Config
	cache  cache
	budget budget
	first  firstCopies
	// queued is the bytes that were granted and have not left.
	queued  [wire.Classes][tiers]int
	waiting int // of those, the bytes for askers that can pass them on
	private int // and those of repair for private peers
	seeks   seeks
	served  map[block.Ref]served
	// granted is when the Pulls came whose repeats are ignored.
	granted map[pullID]env.Time
	// nextRaise is from when the store's record of the budget may be raised again.
	nextRaise env.Time
}

type pullID struct {
	from  *peer.Peer
	block block.Ref
	id    uint16
}

// served is what has been granted of a young block.
type served struct {
	bytes int
	last  env.Time
}

// partOf returns how much of a young block a node sends to those who could wait for another holder. If the
// first few holders of a block that was never pushed served everybody, the mean over relays would be theirs.
func partOf(h *block.Header) int { return int(h.Beta) * max(int(h.Size), block.LeastCounted) }

// New returns a Server with an empty cache.
func New(c Config) *Server {
	s := &Server{Config: c, cache: newCache(), served: map[block.Ref]served{}}
	s.budget = newBudget(c.Env.Now(), startBalance(c.Store.Balance(), c.Store.Stats().Bytes))
	s.seeks = seeks{timer: c.Env.NewTimer(s.reviewSeeks), byRef: map[block.Ref]*sought{}}
	s.first.blocks, s.granted = map[block.Ref]*polled{}, map[pullID]env.Time{}
	s.budget.demand = s.demand()
	return s
}

// Saved earns the upload that a block brings, and keeps it in memory while it may be pulled as live.
func (s *Server) Saved(parts *assembly.Assembly, age time.Duration) {
	s.cache.indexes.put(parts)
	if s.budget.earn(parts.Header); age < keepRecent {
		s.cache.recent.put(s.Env.Now(), parts)
	}
}

// Tick frees what has not been of use lately. Call it about once a second.
func (s *Server) Tick() {
	s.cache.expire(s.Env.Now())
	maps.DeleteFunc(s.served, func(_ block.Ref, b served) bool { return s.Env.Now()-b.last > keepRecent })
	maps.DeleteFunc(s.granted, func(_ pullID, at env.Time) bool { return s.Env.Now()-at > stale })
	s.forgetFirstCopies()
	s.budget.stored = float64(s.Store.Stats().Bytes)
	s.budget.tick(s.Env.Now(), s.demand())
}

// inMemory returns a block that can be served without a read, or nil, and whether it may still be live.
func (s *Server) inMemory(ref block.Ref) (parts *assembly.Assembly, young bool) {
	if parts = s.cache.recent.get(ref); parts == nil {
		parts = s.Unsaved(ref)
	}
	if parts != nil {
		return parts, true
	}
	if parts = s.cache.read.get(ref); parts != nil {
		s.cache.read.put(s.Env.Now(), parts)
	}
	return parts, false
}

// grant is a request that will be answered. Its bytes count as queued until release.
type grant struct {
	to          *peer.Peer
	account     *account
	pull        *wire.Pull
	rare        bool // its block has not spread
	class       wire.Class
	tier        int
	passesOn    bool // its asker can serve others
	private     bool // it is repair for a private peer
	charged     bool // to the budget
	bytes, read int  // for the answer, and what its read from disk counts as
}

// parts returns those of the request that fit in the grant.
func (g *grant) parts(l block.Layout) []wire.Part {
	left := g.bytes
	for i, p := range g.pull.Parts {
		if left -= partCost(l, p); left < 0 {
			return g.pull.Parts[:i]
		}
	}
	return g.pull.Parts
}

// Pull answers a request with as much of it as there is room for, or at once with Lack.
func (s *Server) Pull(from *peer.Peer, m *wire.Pull) {
	now, account := s.Env.Now(), s.budget.account(from)
	if !account.requests.Take(now, 1, requestRate, requestRate/4) {
		s.Env.Count("drop_pull_flood")
		return
	}
	id := pullID{from, m.Block, m.ID}
	if _, repeat := s.granted[id]; repeat {
		s.Env.Count("drop_pull_repeated")
		return
	}
	parts, young := s.inMemory(m.Block)
	h, age := s.Store.ByRef(m.Block), env.Never
	switch {
	case h != nil:
		age, _ = s.Store.Age(h, now)
		young = age < keepRecent
	case parts != nil:
		h = parts.Header
	default:
		s.refuse(from, m, wire.Absent, "pulls_for_absent_stripes")
		return
	}
	if !wellFormed(h.Layout(), m.Parts) {
		s.Env.Count("drop_pull_malformed")
		return
	}
	index := s.cache.indexes.get(h, m.Block)
	if _, queued := s.cache.excerpting[m.Block]; queued && index != nil {
		parts = nil // its answer must not pass the earlier ones
	}
	if parts != nil {
		m = heldOf(parts.Serves, m)
	} else if _, tail := h.LongRef(); tail == m.RefTail {
		m = heldOf(onDisk(h.Layout()), m)
	} else {
		s.refuse(from, m, wire.Absent, "pulls_for_absent_stripes")
		return
	}
	g := &grant{to: from, account: account, pull: m, class: wire.CatchUp, tier: account.tier(), passesOn: canServe(from)}
	if m.Live && young {
		g.class, g.private = wire.Repair, slices.Contains(s.Table.Private(), from)
	}
	switch {
	case parts != nil:
	case index != nil:
		g.read = unasked(h.Layout(), m.Parts) / readShare
	case s.cache.reading[m.Block] == nil:
		g.read = int(h.Size) / readShare
	}
	switch {
	case len(m.Parts) == 0:
		s.refuse(from, m, wire.Absent, "pulls_for_absent_stripes")
	case young && !m.Insist && s.served[m.Block].bytes >= partOf(h):
		s.refuse(from, m, wire.Elsewhere, "pulls_sent_elsewhere")
	default:
		if cause := s.allot(g, account, h, age); cause != "" {
			s.refuse(from, m, wire.Busy, cause)
		}
	}
	if g.bytes == 0 {
		return
	}
	if g.bytes > smallAnswer {
		s.granted[id] = now
	}
	if young {
		s.served[m.Block] = served{s.served[m.Block].bytes + g.bytes, now}
	}
	s.count(g, g.bytes+g.read)
	switch {
	case parts != nil:
		s.answer(g, parts)
	case index != nil:
		s.excerpt(h, index, g)
	default:
		s.answerFromBody(h, g)
	}
}

// answerFromBody answers a grant once all of its block has been read.
func (s *Server) answerFromBody(h *block.Header, g *grant) {
	if !s.withParts(h, g.pull.Block, func(parts *assembly.Assembly) { s.answer(g, parts) }) {
		s.release(g, false)
		s.refuse(g.to, g.pull, wire.Busy, "drop_pull_disk_busy")
	}
}

// allot sets the bytes of a grant, or returns why there are none.
func (s *Server) allot(g *grant, a *account, h *block.Header, age time.Duration) env.Counter {
	l, ref := h.Layout(), g.pull.Block
	s.budget.advance = minCopies*float64(s.Arrived()) + s.budget.arrears()
	room, limit := s.room(g)
	allowed, b := s.budget.allowance(a, g.class)-g.read, s.unspread(h, ref)
	private, asked := slices.Contains(s.Table.Private(), g.to), fitting(l, g.pull.Parts, math.MaxInt)
	dry := !private && allowed < max(partCost(l, g.pull.Parts[0]), min(asked, minQueue)) // refuse tiny grants: each costs a disk read
	shared := s.waiting-a.waiting > s.limit(sharedWait)
	contended := (shared || room < limit/2) && !private
	if dry || shared || room < asked {
		s.pollIfDue(h, ref, age)
	}
	if dry && b != nil && !b.rare {
		b = nil
	}
	if b != nil && (dry || contended) {
		fresh := *g.pull
		fresh.Parts = b.firstCopy(l, g.pull.Parts, age != env.Never)
		g.pull = &fresh
	}
	switch {
	case dry && (b == nil || len(g.pull.Parts) == 0):
		return "drop_pull_budget"
	case len(g.pull.Parts) == 0 || room < partCost(l, g.pull.Parts[0]):
		return "drop_pull_uplink_busy"
	case private:
		// A private peer has nobody else to ask, and the operator has named it. Its use only sets its turn in the uplink.
		g.bytes = fitting(l, g.pull.Parts, room)
		a.own[general] += float64(g.bytes)
	case dry:
		g.bytes = fitting(l, g.pull.Parts, room)
		b.free += g.bytes
		s.Env.Add("first_copy_bytes", g.bytes)
	default:
		g.bytes, g.charged = fitting(l, g.pull.Parts, min(room, max(allowed, partCost(l, g.pull.Parts[0])))), true
		s.budget.spend(a, g.class, g.bytes+g.read)
	}
	if b != nil {
		if b.moved, g.rare = true, b.rare; g.rare {
			s.first.askedUntil = s.Env.Now() + pollGap/2
		}
		b.sent(s.Env.Now(), l, g.pull.Parts, g.bytes)
	}
	return ""
}

// room returns how many more bytes could leave in time, behind those of askers that have had no more, and how many could on an idle link.
func (s *Server) room(g *grant) (room, limit int) {
	wait, ahead := catchUpWait, 0
	if g.class == wire.Repair {
		wait, ahead = repairWait, s.Uplink.Backlog(wire.Live)
	}
	limit = s.limit(wait)
	if g.private {
		return limit - s.private, limit
	}
	// A push that fills the uplink must not shut repair out: this node may be the asker's only source.
	ahead = min(ahead, limit-minQueue)
	for _, bytes := range s.queued[g.class][:g.tier+1] {
		ahead += bytes
	}
	return limit - ahead, limit
}

// limit returns the bytes that may be queued for a wait.
func (s *Server) limit(wait time.Duration) int {
	up, _ := s.Uplink.Rates()
	return min(max(int(up*wait.Seconds()), minQueue), maxQueue)
}

// count adds bytes to those of a grant that are queued.
func (s *Server) count(g *grant, bytes int) {
	s.queued[g.class][g.tier] += bytes
	if g.private {
		s.private += bytes
	}
	if g.passesOn {
		s.waiting, g.account.waiting = s.waiting+bytes, g.account.waiting+bytes
	}
}

// release ends a grant, and gives back the budget for an answer that never left.
func (s *Server) release(g *grant, sent bool) {
	if s.count(g, -g.bytes-g.read); !sent && g.charged {
		s.budget.add(float64(g.bytes))
	}
}

func (s *Server) refuse(to *peer.Peer, m *wire.Pull, why wire.Refusal, cause env.Counter) {
	s.Env.Count(cause)
	s.Uplink.Reply(to, &wire.Lack{Block: m.Block, ID: m.ID, Why: why})
}

func (s *Server) answer(g *grant, parts *assembly.Assembly) {
	if parts == nil || parts.RefTail != g.pull.RefTail {
		s.send(g, nil, func() {})
		return
	}
	parts.Hold()
	s.send(g, compose(parts.Layout, parts, parts.Serves, g), parts.Release)
}

// send queues the answer to a grant, and calls done once its bytes are no longer needed.
func (s *Server) send(g *grant, messages []wire.Message, done func()) {
	if len(messages) == 0 {
		done()
		s.release(g, false)
		s.refuse(g.to, g.pull, wire.Absent, "pulls_for_absent_stripes")
		return
	}
	deadline, begun := s.Env.Now()+stale, false
	class := g.class
	if g.rare { // all nodes wait for it, so it goes ahead of spare stripes
		class = wire.Repair
	}
	if !s.Uplink.Queue(uplink.Run{
		To: g.to, Class: class, Block: g.pull.Block, Rank: int64(g.tier), Messages: messages, Rare: g.rare, Private: g.private,
		Wanted: func() bool {
			if s.Env.Now() > deadline {
				s.refuse(g.to, g.pull, wire.Busy, "drop_pull_stale")
				return false
			}
			begun = true
			return true
		},
		Left: func(sent bool) {
			if done(); !sent {
				s.unsent(g)
			}
			s.release(g, begun)
		},
	}) {
		done()
		s.release(g, false)
		s.refuse(g.to, g.pull, wire.Busy, "drop_pull_uplink_busy")
	}
}
