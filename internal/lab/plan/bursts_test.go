package plan_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
)

func TestVoteBurstsFillTheFirst400msOfEachSlot(t *testing.T) {
	s, err := scenario.Load("../../../scenarios/vote-bursts.toml")
	if err != nil {
		t.Fatal(err)
	}
	s.Nodes = 20
	p, err := plan.New(s)
	if err != nil {
		t.Fatal(err)
	}
	votes := p.Schedule()
	for _, slot := range p.Slots {
		within := func(d time.Duration) int { return votes.Before(slot.At+d) - votes.Before(slot.At) }
		if half, burst, all := within(200*time.Millisecond), within(400*time.Millisecond), within(3*time.Second); half != 500 || burst != 999 || all != burst {
			t.Errorf("the slot at %v has %d votes in 200 ms, %d in 400 ms and %d in all", slot.At, half, burst, all)
		}
	}
}
