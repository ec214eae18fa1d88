package cometbft

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAPeersClockGoesByTheFastestOfItsLastReadings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c peerClock
		started, then := time.Now().Add(-time.Hour), time.Now()
		for i := range clockSamples + 1 {
			time.Sleep(time.Second)
			delay, best := time.Minute, time.Millisecond
			switch i {
			case 0:
				delay = best
			case clockSamples:
				best = delay
			}
			c = c.with(time.Since(started) - delay)
			if got, want := c.at(then), time.Hour-best-time.Since(then)/clockDrift; got != want {
				t.Errorf("after %d readings it is %v, want %v", i+1, got, want)
			}
		}
	})
}

func TestATimelineIsBoundedAndKnowsNothingBeforeItsStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var past timeline
		start := time.Since(clockStart)
		for height := range int64(maxTimeline + 11) {
			past.reach(height)
			past.reach(height - 1)
			time.Sleep(time.Second)
		}
		for seconds, want := range map[time.Duration]int64{-1: 0, 11: 0, 12: 11, 100: 99, 2 * maxTimeline: maxTimeline + 10} {
			if got := past.at(start + seconds*time.Second); got != want {
				t.Errorf("before second %d the height was %d, want %d", seconds, got, want)
			}
		}
	})
}
