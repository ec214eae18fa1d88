package clock

import "time"

// driftDivisor bounds how fast two clocks part: 1 in 20,000 is 50 parts in a million.
const driftDivisor = 20_000

// Estimate is what a machine knows of its clock.
type Estimate struct {
	// Root is the machine whose wall clock is the common time: the first reference that was heard of.
	Root int
	// Offset is what to add to this machine's wall clock, and Error how wrong that can be.
	Offset, Error time.Duration
	// taken is the local time of the exchange that gave the estimate.
	taken time.Duration
}

// measure turns one exchange into an estimate. The answer was stamped at some moment of the round
// trip, so taking the middle is wrong by at most half of it, however unequal the two directions are.
func measure(answer probe, received time.Duration) Estimate {
	half := (received - answer.Asked) / 2
	return Estimate{
		Root:   int(answer.Root),
		Offset: answer.Answered - (answer.Asked + half),
		Error:  half + answer.Error,
		taken:  received,
	}
}

// errorAt adds what the clocks may have drifted since the exchange.
func (e Estimate) errorAt(now time.Duration) time.Duration {
	return e.Error + (now-e.taken).Abs()/driftDivisor
}

// replaces reports whether a new estimate is better than the one in use. It is also taken when the
// two cannot both be true, which means that a clock was set.
func (e Estimate) replaces(old Estimate) bool {
	if e.Root != old.Root {
		return e.Root < old.Root
	}
	aged := old.errorAt(e.taken)
	return e.Error <= aged || (e.Offset-old.Offset).Abs() > e.Error+aged
}
