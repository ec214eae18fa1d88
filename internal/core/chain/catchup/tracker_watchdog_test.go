package catchup

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/log"
)

func TestABlockThatIsNamedAgainGetsNoSecondWindowUntilSomethingIsServed(t *testing.T) {
	var s Watchdog
	s.Expect(0)
	s.allow(1, time.Second)
	s.allow(1, 4*time.Second)
	if got := s.Deadline(); got != time.Second+log.ServiceWindow {
		t.Errorf("after the same block was named again, the wait ends at %v", got)
	}
	s.allow(2, 4*time.Second)
	if got := s.Deadline(); got != 4*time.Second+log.ServiceWindow {
		t.Errorf("after another block was named, the wait ends at %v", got)
	}
	s.add(5*time.Second, log.LeastRate*int(log.ServiceWindow/time.Second))
	s.allow(1, 6*time.Second)
	if got := s.Deadline(); got != 6*time.Second+log.ServiceWindow {
		t.Errorf("after service, the wait ends at %v", got)
	}
}
