package bandwidth

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func TestATrainRatesAFastLinkAsCloselyAsASlowOneAndNoneTooHigh(t *testing.T) {
	for _, mbit := range []float64{100, 1000, 2500, 10_000} {
		for _, gathered := range []time.Duration{1, resolution / 4, resolution / 2, resolution} { // by the receiver's host
			for phase := range time.Duration(20) {
				rate := mbit * wire.Mbit
				times := make([]env.Time, trainLength(rate, minSpan))
				for i := range times {
					times[i] = (phase*gathered/20 + uplink.Duration(i*fullDatagram, rate)).Truncate(gathered)
				}
				b := trainBounds(times, len(times), gain*rate, 0)
				if b.lower > tolerance*rate || b.upper < rate || gathered == 1 && b.lower < 0.94*rate {
					t.Errorf("%v Mbit/s, gathered for %v: the bounds are %.0f and %.0f", mbit, gathered, b.lower/wire.Mbit, b.upper/wire.Mbit)
				}
			}
		}
	}
}
