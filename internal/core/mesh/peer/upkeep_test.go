package peer

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/env/envtest"
)

// pausedTenths has neighbours with some lags hear of two blocks a period apart, and work on later ones while busy says so.
// It returns the tenths of a second after the second block in which upkeep is paused.
func pausedTenths(period, length time.Duration, busy func(time.Duration) bool, lags ...time.Duration) (paused []int) {
	clock := envtest.NewClock(time.Hour)
	c := telling(clock, lags...)[0].NeighbourLag
	c.NotePublished(clock.Now() - period)
	c.NotePublished(clock.Now())
	for at := time.Duration(0); at < length; at += 100 * ms {
		if busy(at) {
			c.NoteBlockWork()
		}
		if c.UpkeepPaused() {
			paused = append(paused, int(at/(100*ms)))
		}
		clock.Run(100 * ms)
	}
	return paused
}

func always(time.Duration) bool { return true }
func never(time.Duration) bool  { return false }

func TestUpkeepPausesDuringABlockAndWhenTheNextIsDue(t *testing.T) {
	got := pausedTenths(3*time.Second, 5*time.Second, func(at time.Duration) bool { return at <= 200*ms }, 50*ms, 50*ms)
	if want := []int{0, 1, 2, 3, 4, 26, 27, 28, 29, 30, 31, 32, 33, 34, 35}; !slices.Equal(got, want) {
		t.Errorf("it paused in the tenths %v", got)
	}
}

func TestUpkeepNeverPausesForAMinoritysLagOrOnAFastChain(t *testing.T) {
	if got := pausedTenths(3*time.Second, 5*time.Second, always, 0, 0, time.Second, time.Second); got != nil {
		t.Errorf("a minority paused it in the tenths %v", got)
	}
	if got := pausedTenths(800*ms, 5*time.Second, always, 50*ms, 50*ms); got != nil {
		t.Errorf("a fast chain paused it in the tenths %v", got)
	}
}

func TestUpkeepKeepsAThirdOfTheTimeWhateverIsPushed(t *testing.T) {
	if got := pausedTenths(3*time.Second, 27*time.Second, always, time.Second, time.Second); len(got) != 180 {
		t.Errorf("it paused for %d tenths of 270", len(got))
	}
}

func TestUpkeepStopsPausingForAChainThatHasStopped(t *testing.T) {
	if got := pausedTenths(3*time.Second, time.Minute, never, time.Second, time.Second); len(got) != 10*missedSlots {
		t.Errorf("it paused in the tenths %v", got)
	}
}
