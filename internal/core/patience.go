package core

import (
	"time"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Patience returns how long a datagram may now wait for others to share its turn. Waking up would be a seventh of what
// a storm of votes costs. It is zero while anything else is under way, so of that only the first datagram waits.
func (n *Node) Patience() time.Duration {
	patience := n.Votes.Patience()
	if patience == 0 || n.Attentive() || !n.Chain.Ready() || n.Bulk.Busy() || n.Uplink.Backlog(wire.Live) > 0 {
		return 0
	}
	return patience
}
