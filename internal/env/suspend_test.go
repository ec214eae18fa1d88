package env

import (
	"testing"
	"time"
)

func TestASuspendShowsOnEitherClock(t *testing.T) {
	const s = time.Second
	for name, c := range map[string]struct {
		monotonic, wall time.Duration
		want            Suspend
	}{
		"a long turn":              {3*s - 1, 3*s - 1, Suspend{}},
		"a pause":                  {3 * s, 3 * s, Suspend{Number: 1, Length: 3 * s}},
		"a clock that slept too":   {s, 60 * s, Suspend{Number: 1, Length: 60 * s, Unclocked: 59 * s}},
		"a wall clock set back":    {s, -s, Suspend{Number: 1, Length: s}},
		"a small step of the wall": {s, 2 * s, Suspend{}},
	} {
		wall := time.Unix(1e9, 0)
		e := New([32]byte{}, 0, wall, nil, nil)
		e.SetClock(c.monotonic, wall.Add(c.wall))
		e.SetClock(c.monotonic+s, wall.Add(c.wall+s))
		if got := e.LastSuspend(); got != c.want {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}
