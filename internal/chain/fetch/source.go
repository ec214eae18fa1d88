package fetch

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/peer"
)

// Windows are in chunks.
const (
	leastWindow = 4
	firstWindow = 32
	mostWindow  = 4096
	// queueTarget is the delay that a window may add, in the peer's queue or in this node's downlink.
	// It is what a vote or a live block that arrives during catch-up waits.
	queueTarget = 40 * time.Millisecond
	// lossTolerated is the share of chunks that may go missing before loss is taken for congestion.
	lossTolerated = 0.1
	// Loss alone does not take all windows together below lossyWindows, or a noisy link would stall.
	lossyWindows = 192
	// An answer is waited for this long beyond twice its usual time. Catch-up may stand behind a
	// whole push in the peer's queue.
	liveSlack                   = 250 * time.Millisecond
	oldSlack                    = 600 * time.Millisecond
	leastDisorder, mostDisorder = 20 * time.Millisecond, 250 * time.Millisecond
	busyRest                    = 250 * time.Millisecond
	// liveQueue is the longest that a holder lets repair wait. A greater delay was learnt from catch-up.
	liveQueue = 400 * time.Millisecond
	// mostDelay bounds the usual time. A chunk that waited out a pause of this node says nothing of its peer.
	mostDelay = 2 * time.Second
)

// request is one Pull that has not been answered in full.
type request struct {
	transfer *transfer
	indexes  []uint16 // ascending
	got      int
	sent     env.Time
	heard    env.Time // when its latest chunk came
	// overtaken is when a chunk came that should have followed all of these, or zero.
	overtaken env.Time
	live      bool
	// clean says that the time to its first chunk tells of the queue that this node's requests cause:
	// no earlier request can have brought that chunk, and no push was arriving.
	clean bool
}

func (r *request) names(t *transfer, index int) bool {
	_, found := slices.BinarySearch(r.indexes, uint16(index))
	return r.transfer == t && found
}

// source is a peer that is being fetched from.
type source struct {
	peer     *peer.Peer
	helper   bool       // asked also for blocks that it has not claimed
	requests []*request // oldest first
	lapsed   *request   // the latest that timed out
	current  *transfer  // the last one asked for: staying with it spares the peer's disk

	window    float64
	growing   bool // doubling each round trip, until the first sign of a queue
	flying    int
	base      time.Duration // the least time to a first chunk
	delay     time.Duration // and its running mean
	disorder  time.Duration // how long an overtaken chunk is waited for
	loss      float64
	shrunk    env.Time
	restUntil env.Time
	abandoned env.Time // when a request was last closed with chunks outstanding
	failures  int      // in a row
	used      env.Time
}

func newSource(p *peer.Peer, now env.Time) *source {
	return &source{peer: p, window: firstWindow, growing: true, disorder: leastDisorder, delay: firstDelay(p), used: now}
}

// firstDelay is the time to a first chunk that is expected of a peer with no queue.
func firstDelay(p *peer.Peer) time.Duration { return min(max(p.RTT, 50*time.Millisecond), mostDelay) }

// speed is the chunks a second that the window yields.
func (s *source) speed() float64 { return s.window / s.delay.Seconds() }

// load is how full the window is. Each failure counts as half a window, and so does silence: after a
// partition, the peers that are still there may be a few among many.
func (s *source) load(now env.Time) float64 {
	failures := s.failures
	if now-s.peer.Heard >= inTouch {
		failures++
	}
	return float64(s.flying)/s.window + float64(failures)/2
}

// answering reports whether the source's failures, if any, may be mere loss.
func (s *source) answering() bool { return s.failures <= 1 }

// piece returns how many chunks to ask for next, or zero if the given share of the window has no
// room. That share counts as least chunks if it is fewer.
func (s *source) piece(most, least int, share float64) int {
	window := max(int(s.window*share), least)
	n := min(most, window/2)
	if s.flying+n > window {
		return 0
	}
	return n
}

// due returns when a request is given up on. Each chunk gets a little time, for the slowest links.
func (s *source) due(r *request) env.Time {
	if r.overtaken != 0 {
		return r.overtaken + s.disorder
	}
	// Without its latest chunk's time, the loss of its last would keep a long request in the window for seconds.
	progress := min(r.sent+s.delay+time.Duration(r.got)*20*time.Millisecond, max(r.sent, r.heard))
	switch {
	case !r.live:
		return progress + 2*s.delay + oldSlack
	case r.transfer.ending() && r.transfer.spoiled == nil: // an earlier queue may have left delay at seconds
		return progress + 2*min(s.delay, firstDelay(s.peer)) + liveSlack
	}
	return progress + 2*min(s.delay, firstDelay(s.peer)+liveQueue) + liveSlack
}

// arrived credits a chunk to its request, and reports whether that made room in the window.
func (s *source) arrived(now env.Time, t *transfer, index int, pushed bool) bool {
	at := slices.IndexFunc(s.requests, func(r *request) bool { return r.names(t, index) })
	if at < 0 {
		// If its request timed out, answers take longer than was thought. But a refusal may have been
		// put down to it that was meant for another.
		if r := s.lapsed; r != nil && r.names(t, index) {
			s.delay = max(s.delay, min(s.delay+s.delay/8, now-r.sent, mostDelay))
		}
		delete(t.strikes, s.peer)
		return false
	}
	r := s.requests[at]
	r.heard = now
	if r.got++; r.got == 1 && r.clean && (r.live || !pushed) {
		s.timed(min(now-r.sent, mostDelay), len(r.indexes))
	}
	if 2*r.got >= len(r.indexes) {
		s.failures = 0
		delete(t.strikes, s.peer)
	}
	if r.overtaken != 0 {
		s.disorder = min(max(s.disorder, 2*(now-r.overtaken)), mostDisorder)
	}
	if uint16(index) != r.indexes[len(r.indexes)-1] {
		return false
	}
	// A peer answers the requests for one block in order, so what is still missing of these has left
	// the network, or soon will.
	for _, earlier := range s.requests[:at+1] {
		if earlier.transfer == t && earlier.overtaken == 0 {
			earlier.overtaken = now
			s.flying -= len(earlier.indexes)
		}
	}
	return true
}

// timed steers the window by the time that a request for n chunks took to its first.
func (s *source) timed(took time.Duration, n int) {
	if s.base == 0 {
		s.base, s.delay = took, took
	}
	if s.base = min(s.base, took); s.window == leastWindow {
		s.base += (took - s.base) / 8 // so small a window causes no queue: the path has grown longer
	}
	s.delay = max(s.delay+(took-s.delay)/4, time.Microsecond)
	room := max(-1, float64(queueTarget-(took-s.base))/float64(queueTarget))
	s.growing = s.growing && room > 0
	step := float64(n) * room / 4
	if s.growing || room > 0 && s.window < firstWindow {
		step = float64(n)
	}
	if step < 0 || float64(s.flying) > s.window/2 { // a window that is not used proves nothing
		s.window = min(max(s.window+step, leastWindow), mostWindow)
	}
}

// settle closes a request with whatever has arrived of it. Loss cuts the window down to floor.
func (s *source) settle(now env.Time, r *request, floor float64) {
	if s.remove(r); r.got < len(r.indexes) {
		s.abandoned = now
	}
	asked := float64(len(r.indexes))
	if r.got > 0 { // else it is more likely the request that was lost
		s.loss += (1 - float64(r.got)/asked - s.loss) * min(1, asked/256)
	}
	if s.loss > lossTolerated && r.got < len(r.indexes) && now-s.shrunk > s.delay && s.window > floor {
		s.window, s.growing, s.shrunk = max(s.window*0.7, floor), false, now
	}
}

// expire settles the requests that are answered or overdue, in a fetcher with so many sources. Those
// that met with silence count as one failure together.
func (s *source) expire(now env.Time, sources int) {
	var struck []*transfer
	for _, r := range slices.Clone(s.requests) {
		if now < s.due(r) && r.got < len(r.indexes) {
			continue
		}
		s.settle(now, r, max(lossyWindows/float64(sources), leastWindow))
		if r.got < len(r.indexes) && r.overtaken == 0 {
			s.lapsed = r
		}
		if 2*r.got < len(r.indexes) && r.overtaken == 0 && !slices.Contains(struck, r.transfer) {
			struck = append(struck, r.transfer)
			r.transfer.strike(s.peer)
		}
	}
	if len(struck) > 0 {
		if s.failures++; !s.answering() {
			s.window = max(s.window/4, leastWindow)
		}
	}
}

// refused takes a Lack, and reports whether it answers a request.
func (s *source) refused(now env.Time, t *transfer, busy bool) bool {
	// A refusal overtakes queued chunks and names no range. The latest request is the likeliest.
	for _, r := range slices.Backward(s.requests) {
		if r.transfer != t || r.got > 0 {
			continue
		}
		s.remove(r)
		if s.abandoned = now; !busy {
			s.failures++
			t.strikes[s.peer], t.lacked[s.peer] = patience, now
		} else if now >= s.restUntil {
			s.window, s.growing, s.restUntil = max(s.window/2, leastWindow), false, now+busyRest
			t.strikes[s.peer] += busyStrike
		}
		// A full uplink still sends something. A peer that refuses all has spent its ration of the block.
		if busy && !r.live && len(s.requests) == 0 {
			s.current, s.failures = nil, s.failures+1
		}
		return true
	}
	return false
}

// withdraw forgets the requests for one transfer.
func (s *source) withdraw(t *transfer) {
	for _, r := range slices.Clone(s.requests) {
		if r.transfer == t {
			s.remove(r)
		}
	}
	if s.current == t {
		s.current = nil
	}
	if s.lapsed != nil && s.lapsed.transfer == t {
		s.lapsed = nil
	}
}

func (s *source) remove(r *request) {
	s.requests = slices.DeleteFunc(s.requests, func(other *request) bool { return other == r })
	if r.overtaken == 0 {
		s.flying -= len(r.indexes)
	}
	r.transfer.release(s.peer, r.indexes)
}
