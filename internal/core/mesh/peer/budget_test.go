package peer

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/env/envtest"
)

// sentInAMinute counts the requests of a node that always has more to ask, when one in every so many is lost.
func sentInAMinute(lostEvery int) (sent int) {
	clock := envtest.NewClock(time.Hour)
	p := &Peer{Budget: NewBudget(clock.Env)}
	for range 60_000 {
		clock.Run(time.Millisecond)
		if !p.Spend(Routine) {
			continue
		}
		if sent++; sent%lostEvery != 0 {
			p.Repay()
		}
	}
	return sent
}

func TestRequestsShrinkAsLossRises(t *testing.T) {
	for _, lostEvery := range []int{1, 2, 10} {
		want := (60*unansweredPerSecond + int(Routine)) * lostEvery
		if sent := sentInAMinute(lostEvery); sent > want || sent < want*9/10 {
			t.Errorf("with one in %d lost, %d requests left; want about %d", lostEvery, sent, want)
		}
	}
	if sent := sentInAMinute(1000); sent != 60_000 {
		t.Errorf("a sound path carried %d of 60,000 requests", sent)
	}
}

func TestRoutineRequestsLeaveRoomForUrgentOnes(t *testing.T) {
	clock := envtest.NewClock(time.Hour)
	p := &Peer{Budget: NewBudget(clock.Env)}
	for p.Spend(Routine) {
	}
	if !p.Spend(Useful) || !p.Spend(Urgent) {
		t.Error("routine requests took the whole budget")
	}
}

func TestAPeerRepaysOnlyWhatWasSpentOnIt(t *testing.T) {
	clock := envtest.NewClock(time.Hour)
	budget := NewBudget(clock.Env)
	lossy, eager := &Peer{Budget: budget}, &Peer{Budget: budget}
	for lossy.Spend(Urgent) {
	}
	eager.Repay()
	if eager.Spend(Urgent) {
		t.Error("an answer that nobody asked for made room")
	}
}
