package env

import (
	"testing"
	"time"
)

func TestLatenessFollowsTimersAndFades(t *testing.T) {
	e := New([32]byte{}, 0, time.Time{}, nil, nil)
	for _, step := range []struct{ after, late, want time.Duration }{
		{time.Second, punctual, 0},
		{0, time.Hour, 0}, // one stall says nothing of the load
		{0, punctual + 80*time.Millisecond, 80 * time.Millisecond},
		{3 * time.Second, 0, 80 * time.Millisecond},
		{time.Second, 0, 0},
	} {
		e.After(step.after, func() {})
		e.SetClock(e.Now()+step.after+step.late, time.Time{})
		if e.FireTimers(); e.Lag() != step.want {
			t.Errorf("%+v: got %v", step, e.Lag())
		}
	}
}

func TestATimerThatIsSetForThePastIsNotLate(t *testing.T) {
	e, fired := New([32]byte{}, time.Minute, time.Time{}, nil, nil), 0
	for range 3 {
		e.After(-time.Second, func() { fired++ })
		e.FireTimers()
	}
	if fired != 3 || e.Lag() != 0 {
		t.Errorf("%d of 3 fired, and the node is %v late", fired, e.Lag())
	}
}
