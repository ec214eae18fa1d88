package gauge

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/env"
)

// arrivals returns the times of count datagrams that are read so many at once, a millisecond apart.
func arrivals(from env.Time, count, atOnce int) (times []env.Time) {
	for i := range count {
		times = append(times, from+time.Duration(i/atOnce)*time.Millisecond)
	}
	return times
}

func TestOnlyDatagramsThatThePathHeldBackAreCutFromATrain(t *testing.T) {
	const late = 90 * time.Millisecond
	for name, c := range map[string]struct {
		head, tail []env.Time
		cut        bool
	}{
		"no gap":                           {arrivals(0, 40, 1), nil, false},
		"a late tail":                      {arrivals(0, 32, 1), arrivals(late+10*time.Millisecond, 8, 1), true},
		"one late datagram":                {arrivals(0, 39, 2), arrivals(late, 1, 1), true},
		"a gap of twice the train so far":  {arrivals(0, 31, 1), arrivals(late, 9, 1), false},
		"a tail that trickles in":          {arrivals(0, 22, 1), []env.Time{late / 2, late * 2 / 3, late}, true},
		"a gap in the first half":          {arrivals(0, 19, 1), arrivals(late, 21, 1), false},
		"a train that was read in batches": {arrivals(0, 30, 10), arrivals(late, 10, 10), false},
	} {
		whole := slices.Concat(c.head, c.tail)
		want := whole
		if c.cut {
			want = c.head
		}
		if got := withoutStragglers(whole); !slices.Equal(got, want) {
			t.Errorf("%s: %d of %d were kept, want %d", name, len(got), len(whole), len(want))
		}
	}
}
