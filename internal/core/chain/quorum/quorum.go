// Package quorum counts votes. Every majority, share and median of the chain is worked out here, so that
// the rules for ties and for silent voters stand in one place. It has no state, and knows nothing of nodes.
//
// A count is always out of an electorate that the caller names. A voter that has said nothing is part of
// the electorate, and so counts against.
package quorum

import (
	"cmp"
	"slices"
)

// Majority returns the fewest votes that are over half of an electorate. Any two majorities share a voter.
func Majority(electorate int) int { return electorate/2 + 1 }

// Share reports whether some votes are enough of an electorate. Exactly the share is never enough.
type Share func(votes, electorate int) bool

// OverAQuarter is a Share.
func OverAQuarter(votes, electorate int) bool { return 4*votes > electorate }

// OverAThird is a Share.
func OverAThird(votes, electorate int) bool { return 3*votes > electorate }

// OverHalf is the Share of a Majority.
func OverHalf(votes, electorate int) bool { return 2*votes > electorate }

// OverTwoThirds is a Share.
func OverTwoThirds(votes, electorate int) bool { return 3*votes > 2*electorate }

// OverThreeQuarters is a Share.
func OverThreeQuarters(votes, electorate int) bool { return 4*votes > 3*electorate }

// Tally is a vote that needs a Majority, and in which some have yet to answer.
type Tally struct{ Yes, No, Silent int }

// Won reports whether a majority has said yes.
func (t Tally) Won() bool { return OverHalf(t.Yes, t.Yes+t.No+t.Silent) }

// Lost reports whether no majority can say yes any more. A tie is lost.
func (t Tally) Lost() bool { return !OverHalf(t.Yes+t.Silent, t.Yes+t.No+t.Silent) }

// Pending reports whether the silent voters can still decide it.
func (t Tally) Pending() bool { return !t.Won() && !t.Lost() }

// Highest returns the highest value that at least n of the values reach. It sorts them.
// If there are fewer than n, it returns zero and false.
func Highest[T cmp.Ordered](values []T, n int) (T, bool) { return Lowest(values, len(values)-n+1) }

// Lowest returns the lowest value that at least n of the values do not exceed, and is otherwise like Highest.
func Lowest[T cmp.Ordered](values []T, n int) (_ T, ok bool) {
	if n < 1 || n > len(values) {
		return *new(T), false
	}
	slices.Sort(values)
	return values[n-1], true
}

// Median returns the highest value that a majority of an electorate reaches, given the values of those that have one.
// Of an even number that is the lower median, so no minority can raise it. It is otherwise like Highest.
func Median[T cmp.Ordered](values []T, electorate int) (T, bool) {
	return Highest(values, Majority(electorate))
}

// UpperMedian returns the lowest value that a majority does not exceed, so no minority can lower it. It is otherwise like Median.
func UpperMedian[T cmp.Ordered](values []T, electorate int) (T, bool) {
	return Lowest(values, Majority(electorate))
}
