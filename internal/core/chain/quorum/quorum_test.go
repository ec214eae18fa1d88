package quorum_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/larkcast/larkcast/internal/core/chain/quorum"
)

func TestAMajorityIsTheFewestOfWhichAnyTwoMeet(t *testing.T) {
	for electorate := range 20 {
		most := quorum.Majority(electorate)
		if 2*most <= electorate || 2*(most-1) > electorate {
			t.Errorf("%d of %d", most, electorate)
		}
		if !quorum.OverHalf(most, electorate) || quorum.OverHalf(most-1, electorate) {
			t.Errorf("OverHalf does not begin at %d of %d", most, electorate)
		}
	}
}

func TestExactlyAShareIsNotEnough(t *testing.T) {
	for votes, enough := range map[int]quorum.Share{
		3: quorum.OverAQuarter, 4: quorum.OverAThird, 6: quorum.OverHalf, 8: quorum.OverTwoThirds, 9: quorum.OverThreeQuarters,
	} {
		if enough(votes, 12) || !enough(votes+1, 12) || enough(0, 0) {
			t.Errorf("the share that is %d of 12", votes)
		}
	}
}

func TestATallyIsPendingWhileTheSilentCanDecideIt(t *testing.T) {
	for tally, want := range map[quorum.Tally][3]bool{
		{Yes: 3, Silent: 2}:        {true, false, false},
		{Yes: 2, No: 2, Silent: 1}: {false, false, true},
		{Yes: 2, Silent: 2}:        {false, false, true},
		{Yes: 1, No: 2, Silent: 1}: {false, true, false},
		{Yes: 2, No: 2}:            {false, true, false},
		{}:                         {false, true, false},
	} {
		if got := [3]bool{tally.Won(), tally.Lost(), tally.Pending()}; got != want {
			t.Errorf("%+v is won, lost, pending: %v", tally, got)
		}
	}
}

func TestMediansMatchTheirDefinitions(t *testing.T) {
	const limit = 6
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		values := make([]int, random.IntN(8))
		for i := range values {
			values[i] = 1 + random.IntN(limit)
		}
		electorate := len(values) + random.IntN(4)
		most := func(match func(int) bool) bool {
			return 2*len(slices.DeleteFunc(slices.Clone(values), func(v int) bool { return !match(v) })) > electorate
		}
		var lower, upper int
		for x := 1; x <= limit; x++ {
			if most(func(v int) bool { return v >= x }) {
				lower = x
			}
			if upper == 0 && most(func(v int) bool { return v <= x }) {
				upper = x
			}
		}
		if got, ok := quorum.Median(slices.Clone(values), electorate); got != lower || ok != (lower != 0) {
			t.Fatalf("the median of %v among %d is %d, %v; want %d", values, electorate, got, ok, lower)
		}
		if got, ok := quorum.UpperMedian(slices.Clone(values), electorate); got != upper || ok != (upper != 0) {
			t.Fatalf("the upper median of %v among %d is %d, %v; want %d", values, electorate, got, ok, upper)
		}
	}
}
