package duration

import (
	"testing"
	"time"
)

func TestDaysAreReadBesideGosUnits(t *testing.T) {
	for text, want := range map[string]time.Duration{
		"1d": 24 * time.Hour, "0.5d": 12 * time.Hour, "2d1h30m": 49*time.Hour + 30*time.Minute, "90m\n": 90 * time.Minute, "0": 0, "-1s": -time.Second,
	} {
		if got, err := Parse(text); got != want || err != nil {
			t.Errorf("%q gives %v, %v", text, got, err)
		}
	}
	for _, text := range []string{"", "d", "1", "1d2", "1d-1h", "-1d", "1h1d", "1d1d", "1,5d", "999999d"} {
		if got, err := Parse(text); err == nil {
			t.Errorf("%q gives %v", text, got)
		}
	}
}
