package fetch_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
)

func TestWhatWaitsInTCPConnectionsIsNotAskedForAgain(t *testing.T) {
	r, b := newRig(t, 5), newSample(0, 1, 200_000)
	n, holders := r.nodes[0], r.nodes[1:]
	lag := peer.NewNeighbourLag(r.env, func() []*peer.Peer { return n.Contacts })
	for _, holder := range holders {
		holder.hold(b, 0)
		n.peers[holder.index].NeighbourLag = lag
	}
	n.backlog = time.Second
	lag.ObserveBacklog(n.backlog)
	r.env.Every(10*time.Millisecond, func() { lag.ObserveBacklog(n.backlog) })
	n.want(b, 0, holders...)
	n.await(10*time.Second, 1)
	sent := 0
	for _, holder := range holders {
		sent += holder.sent
	}
	if t.Log(sent); sent > len(b.body)*5/4 {
		t.Errorf("%d bytes were sent for a block of %d", sent, len(b.body))
	}
}
