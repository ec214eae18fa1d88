package uplink

import (
	"math"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// longestFlowWait is the most of a limited flow's time that may wait for it. The rest is given back to its sender, who may
// have another peer for it.
const longestFlowWait = 2 * time.Second

// flows holds the runs whose peers have a rate of their own, or a full connection. They are out of the queues and of every backlog, so that a slow
// or lying peer holds up no other.
type flows struct {
	of    peer.Slot[flow]
	held  []*waiting
	timer *env.Timer
	// squeezedUntil is when UDP ceases to leave room for a full connection.
	squeezedUntil env.Time
}

type flow struct {
	pacer env.Pacer  // of what was sent
	held  [lanes]int // bytes
	// The peer's connection sends catch-up only while it has no other block data, so each has its own room.
	liveRoom, catchUpRoom room
}

// FlowRate implements Sender.
func (s *Scheduler) FlowRate(to *peer.Peer) float64 {
	if s.Feedback == nil {
		return math.Inf(1)
	}
	return s.Feedback.FlowRate(to)
}

func (s *Scheduler) shortTurn(to *peer.Peer) (datagrams int, ok bool) {
	if s.Feedback == nil {
		return 0, false
	}
	return s.Feedback.ShortTurn(to)
}

// chargeFlow notes bytes that have left for a peer. What a flow owes ends with its limit.
func (s *Scheduler) chargeFlow(to *peer.Peer, bytes int) {
	if rate := s.FlowRate(to); !math.IsInf(rate, 1) {
		f := s.flows.of.Of(to)
		f.pacer.Book(s.Env.Now(), Duration(bytes, rate))
		f.pacer.Limit(s.Env.Now() + longestFlowWait)
	} else if f := s.flows.of.Find(to); f != nil && f.pacer.Due() > s.Env.Now() {
		f.pacer = env.Pacer{}
		s.flows.timer.Within(0)
	}
}

// holdForFlow takes a run of block data whose peer's flow has no room yet, and reports whether it did.
// Votes and streams have their own control for each peer, but that of votes is too coarse for a shallow path.
func (s *Scheduler) holdForFlow(w *waiting) bool {
	if s.lacksRoom(w) {
		s.holdForRoom(w)
		return true
	}
	f := s.flows.of.Find(w.To)
	if f == nil || f.pacer.Due() <= s.Env.Now() || w.Class == wire.Control || w.Class == wire.Streams {
		return false
	}
	if _, shallow := s.shortTurn(w.To); w.Class == wire.Votes && !shallow {
		return false
	}
	s.hold(w, f, f.pacer.Wait(s.Env.Now()), Duration(f.held[w.lane()], s.FlowRate(w.To)) > longestFlowWait)
	return true
}

// hold keeps a run out of the queues for some time, or discards it if its flow is full.
func (s *Scheduler) hold(w *waiting, f *flow, wait time.Duration, full bool) {
	if full {
		s.Env.Count("drop_uplink_flow_full")
		w.left(false)
		return
	}
	f.held[w.lane()] += w.bytes
	s.flows.held = append(s.flows.held, w)
	s.flows.timer.Within(wait)
}

// releaseFlows puts back the runs whose flows have room.
func (s *Scheduler) releaseFlows() {
	s.releaseHeld(func(w *waiting, f *flow) bool {
		if wait := f.pacer.Wait(s.Env.Now()); wait > 0 {
			s.flows.timer.Within(wait)
			return false
		}
		if s.Env.Now() < w.roomBy && s.lacksRoom(w) {
			s.noteStillHeld(w)
			s.flows.timer.Within(roomLife)
			return false
		}
		return true
	})
}

func (s *Scheduler) releaseHeld(released func(*waiting, *flow) bool) {
	s.flows.held = slices.DeleteFunc(s.flows.held, func(w *waiting) bool {
		f := s.flows.of.Of(w.To)
		if !released(w, f) {
			return false
		}
		f.held[w.lane()] -= w.bytes
		s.queues[w.lane()].push(w)
		return true
	})
}
