package uplink

import (
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// One peer gets peerReplies a second after peerBurst. Honest probes come at a tenth of that.
	peerReplies, peerBurst = 250, 500
	// All peers together get replyShare of the uplink after replyBurst bytes.
	replyShare, replyBurst = 0.05, 64 << 10
)

// Reply implements Sender.
func (s *Scheduler) Reply(to *peer.Peer, m wire.Message) {
	up, _ := s.Rates()
	if now := s.Env.Now(); !to.Replies.Take(now, 1, peerReplies, peerBurst) || !s.replies.Take(now, float64(WireSize(m)), up*replyShare, replyBurst) {
		s.Env.Count("drop_reply_rate")
		return
	}
	s.Send(to, wire.Control, m)
}
