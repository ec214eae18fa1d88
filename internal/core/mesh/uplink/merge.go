package uplink

import (
	"net/netip"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Two nodes that meet exchange several small messages of the overlay and the chain, and each packet costs both ends more
// than its messages do. So those that wait for one peer at the same time share a datagram, in their order.

// fullDatagram is the WireSize of the largest message.
const fullDatagram = wire.MaxMessage + wire.MaxEnvelope + wire.IPOverhead

// mergeable reports whether a message may share its datagram with the next. Others are timed, or repeated to outlast a loss.
func mergeable(class wire.Class, m wire.Message) bool {
	_, bundled := m.(*wire.Bundle)
	family := m.Type().Family()
	return class == wire.Control && !bundled && (family == wire.FamilyOverlay || family == wire.FamilyChain)
}

// merge adds a mergeable message to the last run that waits for a peer. It reports false if that has no room, or there is none.
func (s *Scheduler) merge(to *peer.Peer, m wire.Message) bool {
	w, q := s.lastControl[to.Addr], &s.queues[wire.Control]
	more := wire.Size(m) + PiggybackFraming
	if w == nil || w.To != to || len(w.ahead) == maxPiggybacks || w.bytes+more > fullDatagram || q.bytes+more > policy[wire.Control].limit {
		return false
	}
	w.ahead, w.lone[0] = append(w.ahead, w.lone[0]), m
	w.bytes, q.bytes = w.bytes+more, q.bytes+more
	return true
}

// openToMerge lets later messages join a run that has just been queued.
func (s *Scheduler) openToMerge(w *waiting) {
	w.mergesAt, s.lastControl[w.To.Addr] = w.To.Addr, w
}

// closeToMerge is called when a run leaves its queue.
func (s *Scheduler) closeToMerge(w *waiting) {
	if w.Class == wire.Control && s.lastControl[w.mergesAt] == w {
		delete(s.lastControl, w.mergesAt)
	}
}

// followRaw sends what waits for an address right behind a handshake's datagram, so that the host can make one packet of both.
func (s *Scheduler) followRaw(addr netip.AddrPort, up float64) {
	if w := s.lastControl[addr]; w != nil {
		if at := s.queues[wire.Control].firstFor(w.To, w.Rank); at >= 0 {
			s.serve(wire.Control, at, up)
		}
	}
}
