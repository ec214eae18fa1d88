package fetch

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/block"
	"github.com/larkcast/larkcast/internal/peer"
	"github.com/larkcast/larkcast/internal/spread"
)

func TestAChunkThatWaitedOutAPauseDoesNotPutOffLaterTimeouts(t *testing.T) {
	tr := newTransfer(&Target{Header: &block.Header{Size: 1 << 20, Beta: 3}}, spread.Collection{})
	s := newSource(new(peer.Peer), 0)
	s.requests = []*request{{transfer: tr, indexes: []uint16{0, 1}, clean: true}}
	s.arrived(time.Hour, tr, 0, false)
	if wait := s.due(&request{transfer: tr, sent: time.Hour}) - time.Hour; wait > liveFor/2 {
		t.Errorf("an unanswered request keeps its chunks from other peers for %v", wait)
	}
}
