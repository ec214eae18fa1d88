package fetch

import (
	"cmp"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/block"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/ident"
	"github.com/larkcast/larkcast/internal/peer"
	"github.com/larkcast/larkcast/internal/uplink"
	"github.com/larkcast/larkcast/internal/wire"
)

const (
	helpers    = 12 // peers asked for old blocks on the chance that they have them
	maxSources = 48
	// mostFailures in a row cost a helper its place.
	mostFailures = 3
	// rotateEvery is how often the slowest helper makes way for a peer not tried yet.
	rotateEvery = 2 * time.Second
	// reviewSoon gathers the events of a moment into one look.
	reviewSoon = time.Millisecond
	// reviewEvery is the longest wait between looks at the timeouts.
	reviewEvery = 50 * time.Millisecond
	pushDrains  = 100 * time.Millisecond
	// idleFor is how long what was learnt about a peer is kept unused.
	idleFor = 10 * time.Second
	// pieceTime is the share of the downlink that one request asks for, within the two bounds in chunks.
	pieceTime             = 2 * time.Millisecond
	leastPiece, mostPiece = 16, 128
)

// review expires requests, gives up on what nobody delivers, and asks for more.
func (f *Fetcher) review() {
	now := f.Env.Now()
	for _, s := range f.sources {
		s.expire(now, len(f.sources))
	}
	f.sources = slices.DeleteFunc(f.sources, func(s *source) bool {
		return len(s.requests) == 0 && (s.peer.Gone || now-s.used > idleFor)
	})
	if len(f.transfers) == 0 {
		if len(f.sources) > 0 {
			f.timer.Reset(idleFor)
		}
		return
	}
	f.timer.Reset(reviewEvery)
	f.recruit(now)
	for _, t := range slices.Clone(f.transfers) {
		f.tend(now, t)
	}
	f.assign(now)
}

// tend makes sources of a transfer's holders, or ends it when there is nobody left to ask.
func (f *Fetcher) tend(now env.Time, t *transfer) {
	if t.over || t.complete() {
		return
	}
	if t.sole != nil && t.pending == 0 && (t.soleFailed(now) || f.enlist(t.sole, now) == nil) {
		t.sole = nil // another takes over where it stopped
	}
	hope := false
	for _, p := range t.holders {
		if t.welcome(p) {
			if s := f.source(p); s != nil {
				s.failures = 0
			}
		}
		if hope = hope || !t.exhausted(p, now); t.worthAsking(p, now) {
			f.enlist(p, now)
		}
	}
	if hope || now-t.Born < CommonAfter || f.searching(t, now) || f.delivering(t, now) {
		return
	}
	if !t.desperate && now >= f.waryUntil {
		t.desperate = true
		return
	}
	f.end(t)
	f.Env.Count("drop_block_unserved")
	f.Failed(t.Target, t.refuted(now))
}

// searching reports whether a helper may still have a block. Helpers come and go, so the number of
// peers tried is what ends a hopeless search.
func (f *Fetcher) searching(t *transfer, now env.Time) bool {
	return len(t.strikes) < len(t.holders)+helpers &&
		slices.ContainsFunc(f.sources, func(s *source) bool { return s.helper && !t.exhausted(s.peer, now) })
}

// delivering reports whether a peer that has not been given up on is answering for a transfer.
func (f *Fetcher) delivering(t *transfer, now env.Time) bool {
	return slices.ContainsFunc(f.sources, func(s *source) bool {
		return slices.ContainsFunc(s.requests, func(r *request) bool { return r.transfer == t }) && !t.exhausted(s.peer, now)
	})
}

func (f *Fetcher) source(p *peer.Peer) *source {
	for _, s := range f.sources {
		if s.peer == p {
			return s
		}
	}
	return nil
}

// enlist returns the source for a peer, or nil if there is no room for another.
func (f *Fetcher) enlist(p *peer.Peer, now env.Time) *source {
	if s := f.source(p); s != nil {
		return s
	}
	if len(f.sources) >= maxSources {
		idle := slices.IndexFunc(f.sources, func(s *source) bool {
			return !s.helper && len(s.requests) == 0 && now-s.used > time.Second
		})
		if idle < 0 {
			return nil
		}
		f.sources = slices.Delete(f.sources, idle, idle+1)
	}
	s := newSource(p, now)
	f.sources = append(f.sources, s)
	return s
}

// recruit keeps up the helpers while there are old blocks to fetch. Failing and slow ones are
// replaced, so the set drifts towards the peers that deliver fastest.
func (f *Fetcher) recruit(now env.Time) {
	if now-f.recruited < reviewEvery ||
		!slices.ContainsFunc(f.transfers, func(t *transfer) bool { return now-t.Born >= CommonAfter }) {
		return
	}
	rotate := now/rotateEvery != f.recruited/rotateEvery
	f.recruited = now
	var kept []*source
	among := ident.Subtree{}
	for _, s := range f.sources {
		if s.helper && s.failures >= mostFailures { // neighbours are the likeliest to serve beyond their ration
			among = f.Self.Subtree(f.Table.Depth())
		}
		if s.helper = s.helper && s.failures < mostFailures && !s.peer.Shunned(now); s.helper {
			kept = append(kept, s)
		}
	}
	missing := helpers - len(kept)
	if rotate && missing == 0 {
		slices.MinFunc(kept, func(a, b *source) int { return cmp.Compare(a.speed(), b.speed()) }).helper = false
		missing++
	}
	contacts := f.Table.Within(among)
	for range min(2*missing, 2*len(contacts)) {
		// The better of two: it favours fast peers, and leaves a boaster most of its peers' custom.
		p, other := contacts[f.Env.Rand.IntN(len(contacts))], contacts[f.Env.Rand.IntN(len(contacts))]
		if float64(other.UpKbit)*other.Trust() > float64(p.UpKbit)*p.Trust() {
			p = other
		}
		if missing == 0 || !p.Usable(now) {
			continue
		}
		if s := f.enlist(p, now); s != nil && !s.helper && s.failures < mostFailures {
			s.helper = true
			missing--
		}
	}
}

// assign sends requests while the pace and the windows allow: for live blocks first, and to
// the peers whose windows are least full first. Fast peers get more because their windows are larger.
func (f *Fetcher) assign(now env.Time) {
	_, down := f.Uplink.Rates()
	if down = max(down, probe*f.pace.measured(now)); f.Cap > 0 {
		down = min(down, f.Cap)
	}
	most := min(max(int(down*pieceTime.Seconds())/block.MaxShred, leastPiece), mostPiece)
	slices.SortStableFunc(f.sources, func(a, b *source) int {
		return cmp.Or(cmp.Compare(a.load(now), b.load(now)), cmp.Compare(b.speed(), a.speed()))
	})
	for _, live := range []bool{true, false} {
		share := 1.0
		if !live && f.Lagging != nil && f.Lagging() {
			share, f.pushedUntil = pressed, now+pushDrains
		} else if !live && f.Yield() {
			share, f.pushedUntil = yielded, now+pushDrains
		}
		open := slices.DeleteFunc(slices.Clone(f.transfers), func(t *transfer) bool { return t.Live(now) != live || t.open() == 0 })
		if live {
			slices.SortStableFunc(open, func(a, b *transfer) int { return cmp.Compare(a.Born, b.Born) })
		}
		// Each source that gets a request goes to the back of the line.
		for line := slices.Clone(f.sources); len(line) > 0 && len(open) > 0; line = line[1:] {
			if wait := f.pace.wait(now); wait > 0 {
				f.timer.Within(wait + burst/2)
				return
			}
			s := line[0]
			n := s.piece(most, f.least(now, s, open), share)
			if n == 0 || now < s.restUntil {
				continue
			}
			if t := s.choose(now, open); t != nil {
				f.pace.spend(now, uplink.Duration(f.ask(now, s, t, n), down*share))
				line = append(line, s)
			}
		}
	}
}

// least returns the smallest window that a source gets. A window yields to any queue, the peer's own
// push included, which the few holders of a live block cannot be allowed to do. Those that have stopped
// answering leave their part to the others.
func (f *Fetcher) least(now env.Time, s *source, among []*transfer) int {
	for _, t := range among {
		if t.Live(now) && s.answering() && slices.Contains(t.holders, s.peer) {
			sharers := 0
			for _, other := range f.sources {
				if other.answering() && !t.exhausted(other.peer, now) && slices.Contains(t.holders, other.peer) {
					sharers++
				}
			}
			return lossyWindows / max(sharers, 1)
		}
	}
	return leastWindow
}

// choose picks what to ask a source for. Live blocks go oldest first, from everybody. Old ones go
// one to a peer while there are enough of them, since each peer must read the whole block.
func (s *source) choose(now env.Time, among []*transfer) (best *transfer) {
	for _, t := range among {
		common := t.sole == s.peer || s.helper && now-t.Born >= CommonAfter
		if t.open() == 0 || t.sole != nil && t.sole != s.peer || !common && !slices.Contains(t.holders, s.peer) || !t.worthAsking(s.peer, now) {
			continue
		}
		if t.Live(now) || t == s.current {
			return t
		}
		if best == nil || cmp.Or(cmp.Compare(t.strikes[s.peer], best.strikes[s.peer]), cmp.Compare(t.pending, best.pending)) < 0 {
			best = t
		}
	}
	return best
}

// ask sends one request, and returns the bytes that its answer will put on the wire.
func (f *Fetcher) ask(now env.Time, s *source, t *transfer, n int) int {
	indexes, again := t.take(s.peer, n)
	pull := &wire.Pull{Block: t.Ref, Live: t.Live(now) && (f.Stuck == nil || !f.Stuck())}
	for _, i := range indexes {
		pull.Ranges = wire.AppendIndex(pull.Ranges, i)
	}
	clean := !again || now-s.abandoned > mostDelay
	s.requests = append(s.requests, &request{transfer: t, indexes: indexes, sent: now, live: pull.Live, clean: clean})
	s.flying, s.current, s.used = s.flying+len(indexes), t, now
	f.Uplink.Send(s.peer, wire.Control, pull)
	return len(indexes) * (t.layout.ShredSize + uplink.WireSize(&wire.Chunk{}))
}
