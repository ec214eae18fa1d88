package fetch

import (
	"maps"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Tuning of the windows, which are in shreds.
const (
	minWindow, firstWindow, maxWindow = 16, 96, 8192
	// queueTarget is the delay that a window may add, in the peer's queue or in this node's downlink.
	// It is what a vote or a live block that arrives during catch-up waits.
	queueTarget = 40 * time.Millisecond
	// longPath is the round trip from which first windows are widened. Less stakes more on peers that have proved nothing.
	longPath = 300 * time.Millisecond
	// firstRate is the most of a downlink that first windows count on. More fills a fast link sooner, and loses more on one that has fallen.
	firstRate = 100 * wire.Mbit
	// maxHarmless bounds the window that is kept whatever the delay. More is faster from a peer whose downlink
	// is full, and queues more where a link is slower than was thought.
	maxHarmless = 384
	// lossTolerated is the share of an answer that may go missing before loss is taken for congestion.
	lossTolerated = 0.25
	// Loss alone does not take all windows together below lossyWindows, or a noisy link would stall.
	lossyWindows = 192
	// A peer that is busy is left alone for peerRest, and not asked for the same old block for blockRest after each
	// refusal in a row, up to maxRests. Less finds its room sooner, for more refusals.
	peerRest, blockRest, maxRests = 60 * time.Millisecond, 250 * time.Millisecond, 3
	// maxDelay bounds the usual time. A chunk that waited out a pause of this node says nothing of its peer.
	maxDelay = 2 * time.Second
	// maxSpread bounds what variance adds to the wait for an answer.
	maxSpread = 200 * time.Millisecond
	// maxFailures in a row cost an extra source its place.
	maxFailures = 3
	// unknownUplink stands in, in bytes a second, for the uplink of a peer that has not learnt it.
	unknownUplink = 20 * wire.Mbit
)

// source is a peer that blocks come from.
type source struct {
	peer     *peer.Peer
	active   bool
	extra    bool       // asked also for old blocks that it has not claimed
	requests []*request // oldest first
	timedOut *request   // the latest that was closed before its end
	nextID   uint16

	window     float64
	growing    bool // doubling each round trip, until the first sign of a queue
	flying     int
	base       time.Duration // the least time to the start of an answer
	delay      time.Duration // and its running mean
	reordering time.Duration // how long an overtaken message is waited for
	loss       float64
	shrunk     env.Time
	restUntil  env.Time
	failures   int      // in a row
	failed     env.Time // when the latest counted
	busy       env.Time // when it last refused an old block for want of upload
	served     env.Time // when a pulled shred was last verified
	used       env.Time // when it was last looked up or asked
	heard      env.Time // when the latest message of an answer came
	delivered  env.Time // and the latest verified shred, pushed or pulled
}

func (f *Fetcher) source(p *peer.Peer) *source {
	s := f.lastSource
	if s == nil || s.peer != p {
		if s = f.sources[p]; s == nil {
			s = &source{peer: p, window: firstWindow, growing: true, reordering: minReordering, delay: min(max(p.RTT, 50*time.Millisecond), maxDelay)}
			f.sources[p] = s
		}
	}
	f.lastSource, s.used = s, f.Env.Now()
	return s
}

func (f *Fetcher) activate(s *source) {
	if !s.active {
		s.active, f.active = true, append(f.active, s)
	}
}

// forgetIdle drops the sources that no request and no open block refers to.
func (f *Fetcher) forgetIdle() {
	now := f.Env.Now()
	for _, t := range f.allOpen() {
		for _, c := range t.claims {
			c.used = now
		}
	}
	idle := func(s *source) bool { return len(s.requests) == 0 && now-s.used >= idleFor }
	f.active, f.lastSource = slices.DeleteFunc(f.active, idle), nil
	maps.DeleteFunc(f.sources, func(_ *peer.Peer, s *source) bool { return idle(s) })
}

func (s *source) request(ref block.Ref, id uint16) *request {
	for _, r := range s.requests {
		if r.id == id && r.target.Ref == ref {
			return r
		}
	}
	return nil
}

// uplinkOf returns what a peer claims, in bytes a second.
func uplinkOf(p *peer.Peer) float64 {
	if p.UpKbit == 0 {
		return unknownUplink
	}
	return float64(p.UpKbit) * wire.Kbit
}

// liveWindow returns the shreds that a peer's uplink sends in liveTime.
func liveWindow(p *peer.Peer) int { return int(uplinkOf(p)*liveTime.Seconds()) / block.MaxShred }

// speed is the shreds a second that the window yields.
func (s *source) speed() float64 { return s.window / s.delay.Seconds() }

// ready reports whether the peer may be asked for more.
func (s *source) ready(now env.Time) bool { return now >= s.restUntil && !s.peer.Banned(now) }

// ignored returns how many requests are late, with nothing of their answers here.
func (s *source) ignored() (n int) {
	for _, r := range s.requests {
		if r.late && r.got == 0 {
			n++
		}
	}
	return n
}

// widenFirstWindow gives a peer that has yet to answer half of what the path holds beside the requests to others.
// On a long path, doubling the window up to that would take seconds.
func (f *Fetcher) widenFirstWindow(s *source) {
	if s.base != 0 || !s.growing || s.failures > 0 || s.peer.RTT < longPath {
		return
	}
	shreds := func(rate float64) float64 { return rate * s.peer.RTT.Seconds() / block.MaxShred }
	free := shreds(min(f.rate(), firstRate))
	for _, other := range f.active {
		if other != s {
			free -= float64(other.flying)
		}
	}
	s.window = max(s.window, min(shreds(uplinkOf(s.peer)), free)/2)
}

// harmless returns the window whose answers both links could carry within queueTarget, if all sources had as much.
func (f *Fetcher) harmless(s *source) float64 {
	asked := 0
	for _, other := range f.active {
		if other == s || other.flying > 0 {
			asked++
		}
	}
	rate := min(uplinkOf(s.peer), f.rate()/float64(max(asked, 1)))
	return min(rate*queueTarget.Seconds()/block.MaxShred, maxHarmless)
}

// timed steers the window by the time that a request for n shreds took to the start of its answer. A window below
// harmless is not the cause of a delay, and is not cut for it: the requests may wait in the peer's full downlink.
func (s *source) timed(took time.Duration, n int, harmless float64) {
	if s.base == 0 {
		s.base, s.delay = took, took
	}
	if s.base = min(s.base, took); s.window == minWindow {
		s.base += (took - s.base) / 8 // so small a window causes no queue: the path has grown longer
	}
	s.delay = max(s.delay+(took-s.delay)/4, time.Microsecond)
	room := max(-1, float64(queueTarget-(took-s.base))/float64(queueTarget))
	s.growing = s.growing && room > 0
	step := float64(n) * room / 4
	if s.growing || room > 0 && s.window < firstWindow || s.window < harmless && s.loss <= lossTolerated {
		step = float64(n)
	}
	if step < 0 || float64(s.flying) > s.window/2 { // a window that is not used proves nothing
		s.window = min(max(s.window+step, minWindow), maxWindow)
	}
}

// lost takes the messages of an answer that never came, and cuts the window down to least if they are many.
func (s *source) lost(now env.Time, missing, of int, least float64) {
	s.loss += (float64(missing)/float64(of) - s.loss) * min(1, float64(of)/256)
	if s.loss > lossTolerated && missing > 0 && now-s.shrunk > s.delay && s.window > least {
		s.window, s.growing, s.shrunk = max(s.window*0.7, least), false, now
	}
}

// rest leaves a peer that has no upload to spare alone for a while, and reports whether it was not resting already.
func (f *Fetcher) rest(s *source, now env.Time, live bool) bool {
	if now < s.restUntil {
		return false
	}
	// One that is answering without a queue is short of budget and not of uplink. It still sends first copies at full speed.
	// But a refused request takes its turn in the pace, which a full downlink cannot spare.
	prompt := s.base != 0 && s.delay-s.base < queueTarget && now-s.served < lackFor
	if s.restUntil = now + peerRest; !live && (!prompt || f.Rate() > f.rate()/2) {
		s.window, s.growing = max(s.window/2, minWindow), false
	}
	return true
}

// spread is what the peer's timeout adds to its round trip. One answer that waited out a partition inflates
// the timeout for long, so this is bounded. The usual delay of its answers is allowed for apart.
func (s *source) spread() time.Duration {
	return min(s.peer.Timeout()-s.peer.RTT, maxSpread+2*s.peer.SchedDelay())
}
