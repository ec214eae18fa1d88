package env_test

import (
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/env"
)

func TestTimersFireByTimeThenByOrderOfSetting(t *testing.T) {
	e := env.New([32]byte{}, 0, time.Time{}, nil, nil)
	var fired []string
	note := func(name string) func() { return func() { fired = append(fired, name) } }
	e.After(2, note("second"))
	e.After(2, note("third"))
	e.After(1, note("stopped")).Stop()
	moved := e.After(9, note("first"))
	moved.Within(1)
	moved.Within(5)
	e.After(3, note("not yet"))
	e.SetClock(2, time.Time{})
	e.FireTimers()
	if want := []string{"first", "second", "third"}; !slices.Equal(fired, want) || e.Deadline() != 3 {
		t.Fatalf("fired %v with %v next, want %v with 3ns", fired, e.Deadline(), want)
	}
}

func TestTimersOfOnePeriodFireInOneTurn(t *testing.T) {
	e := env.New([32]byte{}, 0, time.Time{}, nil, nil)
	fired := 0
	e.Every(time.Second, func() { fired++ })
	e.Every(time.Second, func() { fired++ })
	for turn := 1; turn <= 3; turn++ {
		e.SetClock(e.Deadline()+time.Millisecond, time.Time{})
		e.FireTimers()
		if fired != 2*turn {
			t.Fatalf("%d firings in %d turns", fired, turn)
		}
	}
}

func TestBucketAllowsItsBurstAndThenItsRate(t *testing.T) {
	var b env.Bucket
	taken := 0
	for now := env.Time(0); now <= 10*time.Second; now += time.Millisecond {
		if b.Take(now, 1, 8, 20) {
			taken++
		}
	}
	if taken < 99 || taken > 100 {
		t.Fatalf("took %d in 10 s, want a burst of 20 and 8 a second", taken)
	}
}

func TestTimersThatSetEachOtherForNowLetTheClockMove(t *testing.T) {
	for name, again := range map[string]func(e *env.Env, own *env.Timer, fire func()){
		"itself":    func(_ *env.Env, own *env.Timer, _ func()) { own.Reset(0) },
		"a new one": func(e *env.Env, _ *env.Timer, fire func()) { e.After(-time.Second, fire) },
	} {
		t.Run(name, func(t *testing.T) {
			var log strings.Builder
			e := env.New([32]byte{}, 0, time.Time{}, slog.New(slog.NewTextHandler(&log, nil)), nil)
			var own *env.Timer
			var fire func()
			fired := 0
			fire = func() {
				if fired++; fired > 1e6 {
					t.Fatal("the timers never end")
				}
				again(e, own, fire)
			}
			own = e.After(0, fire)
			for range 3 {
				before := fired
				if e.FireTimers(); fired == before || e.Deadline() != e.Now()+time.Millisecond {
					t.Fatalf("at %v, %d timers fired and the next is due at %v", e.Now(), fired-before, e.Deadline())
				}
				e.SetClock(e.Deadline(), time.Time{})
			}
			if e.Counts()["timer_loops"] != 3 || strings.Count(log.String(), "TestTimersThatSetEachOther") != 1 {
				t.Errorf("counted %v, and logged %q", e.Counts(), log.String())
			}
		})
	}
}

func TestATimerThatIsSetToNeverDoesNotFire(t *testing.T) {
	e := env.New([32]byte{}, time.Hour, time.Time{}, nil, nil)
	e.After(env.Never, func() { t.Error("it fired") })
	e.After(time.Second, func() {}).Within(env.Never)
	if e.FireTimers(); e.Deadline() != time.Hour+time.Second {
		t.Errorf("the next timer is due at %v", e.Deadline())
	}
}

func TestManyTimersThatALateTurnFindsDueAreNoLoop(t *testing.T) {
	e := env.New([32]byte{}, 0, time.Time{}, slog.New(slog.DiscardHandler), nil)
	const timers = 10_000
	fired := 0
	for i := range timers {
		e.After(time.Duration(1+i), func() { fired++ })
	}
	e.SetClock(time.Second, time.Time{})
	if e.FireTimers(); fired != timers || e.Counts()["timer_loops"] != 0 {
		t.Errorf("%d timers fired, and it counted %v", fired, e.Counts())
	}
}

// A relay's timers for the stripes of a wide block do that when its members' downlinks turn out faster.
func TestManyTimersThatAreEachBroughtForwardOnceAreNoLoop(t *testing.T) {
	e := env.New([32]byte{}, 0, time.Time{}, slog.New(slog.DiscardHandler), nil)
	const timers = 10_000
	fired := 0
	for range timers {
		e.After(time.Second, func() { e.After(0, func() { fired++ }) })
	}
	e.SetClock(time.Second, time.Time{})
	if e.FireTimers(); fired != timers || e.Counts()["timer_loops"] != 0 {
		t.Errorf("%d timers fired, and it counted %v", fired, e.Counts())
	}
}
