package peers

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
)

// Slow answers stay the median of the latest five while the first two prompt ones come.
func TestDelayIsNotRenewedByPromptAnswers(t *testing.T) {
	const slow, began = 2 * time.Second, time.Minute
	var tb Table
	answer := func(at env.Time, waited time.Duration) { tb.delays.note(new(peer.Peer), at-waited, at) }
	for range delayPeers {
		answer(began, slow)
	}
	for since := time.Second; since <= log.LateAfter; since += time.Second {
		if answer(began+since, 0); tb.Delay() != slow {
			t.Fatalf("%v after the slow answers the delay is %v", since, tb.Delay())
		}
	}
	if answer(began+log.LateAfter+time.Second, 0); tb.Delay() > 0 {
		t.Errorf("the delay is still %v", tb.Delay())
	}
}
