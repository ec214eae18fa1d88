package env

import (
	"math"
	"testing"
	"time"
)

func TestAMeterFindsASteadyRateAndForgetsIt(t *testing.T) {
	const memory, end = 2 * time.Second, time.Minute
	var m Meter
	for now := Time(0); now <= end; now += time.Millisecond {
		m.Add(now, 5, memory)
	}
	for after, want := range map[time.Duration]float64{0: 5000, memory: 5000 / math.E} {
		if got := m.Rate(end+after, memory); math.Abs(got-want) > want/100 {
			t.Errorf("%v after the last amount the rate is %.0f, want %.0f", after, got, want)
		}
	}
}
