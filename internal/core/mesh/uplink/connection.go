package uplink

import (
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// What the host has queued for a TCP connection can be neither withdrawn nor put in another order. So block data waits
// among the held runs until the connection has room. Votes and streams have windows of their own.

const (
	// roomLife is how long the host's answer is used. By then the host has been handed what was sent before it.
	roomLife = 2 * time.Millisecond
	// longestRoomWait is how long a run waits for room. It is then given back to its sender, like one that exceeds
	// 1/roomShare of its lane's limit.
	longestRoomWait, roomShare = 4 * time.Second, 4
	// UDP at the link's whole rate keeps its queue full, and TCP then backs off. So while a run has waited for room for squeezedAfter, UDP is
	// paced at udpShare, and for squeezedFor beyond that. Less lets one slow or lying peer take more of the link from the others.
	squeezedAfter, squeezedFor, udpShare = 200 * time.Millisecond, time.Second, 0.85
)

// room is the bytes that a connection still takes. The host is asked again at until.
type room struct {
	bytes int
	until env.Time
}

func (s *Scheduler) roomIn(to *peer.Peer, class wire.Class) *room {
	f := s.flows.of.Of(to)
	if class == wire.CatchUp {
		return &f.catchUpRoom
	}
	return &f.liveRoom
}

func needsRoom(to *peer.Peer, class wire.Class) bool {
	return to.TCP && (class == wire.Live || class == wire.Repair || class == wire.CatchUp)
}

// lacksRoom reports whether a run has to wait for its peer's connection.
func (s *Scheduler) lacksRoom(w *waiting) bool {
	if !needsRoom(w.To, w.Class) || s.RoomFor == nil {
		return false
	}
	r := s.roomIn(w.To, w.Class)
	if now := s.Env.Now(); now >= r.until {
		*r = room{s.RoomFor(w.To.Addr, w.Class), now + roomLife}
	}
	return r.bytes <= 0
}

// holdForRoom takes a run that lacksRoom.
func (s *Scheduler) holdForRoom(w *waiting) {
	if w.roomBy == 0 {
		w.roomBy = s.Env.Now() + longestRoomWait
	}
	f, l := s.flows.of.Of(w.To), w.lane()
	s.hold(w, f, roomLife, s.Env.Now() >= w.roomBy || f.held[l] > policy[l].limit/roomShare)
}

// noteStillHeld takes a run that goes on waiting for room.
func (s *Scheduler) noteStillHeld(w *waiting) {
	if now := s.Env.Now(); w.roomBy-now < longestRoomWait-squeezedAfter {
		s.flows.squeezedUntil = now + squeezedFor
	}
}

// yieldsToTCP reports whether a run is to be paced at udpShare. A train must show the whole link.
func (s *Scheduler) yieldsToTCP(next *place) bool {
	return s.Env.Now() < s.flows.squeezedUntil && !next.to.TCP && next.Pace == 0
}
