package env

import (
	"testing"
	"time"
)

func TestABackoffGrowsFromFirstAndStaysAtLast(t *testing.T) {
	for backoff, pauses := range map[Backoff][]time.Duration{
		{First: 3, Last: 20}:            {3, 6, 12, 20, 20},
		{First: 2, Last: 60, Factor: 3}: {2, 6, 18, 54, 60, 60},
	} {
		var pause time.Duration
		for i, want := range pauses {
			if pause = backoff.Next(pause); pause != want {
				t.Errorf("pause %d of %+v is %v, want %v", i, backoff, pause, want)
			}
		}
	}
}
