package uplink

import (
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/peer"
	"github.com/larkcast/larkcast/internal/wire"
)

const (
	// One peer gets peerReplies a second after peerBurst. Honest marks come at a tenth of that.
	peerReplies, peerBurst = 250, 500
	// All peers together get replyShare of the uplink after replyBurst bytes.
	replyShare, replyBurst = 0.05, 64 << 10
)

// Replies rations small answers that any peer can draw at will. They go as Control, ahead of all data,
// so a peer with a fast link could otherwise fill a slow uplink with them. The zero value is ready.
type Replies struct{ bytes env.Bucket }

// Send queues an answer, or counts a drop.
func (r *Replies) Send(e *env.Env, link Sender, to *peer.Peer, m wire.Message) {
	up, _ := link.Rates()
	if !to.Replies.Take(e.Now(), 1, peerReplies, peerBurst) || !r.bytes.Take(e.Now(), float64(WireSize(m)), up*replyShare, replyBurst) {
		e.Count("drop_reply_rate")
		return
	}
	link.Send(to, wire.Control, m)
}
