package httpapi

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast"
)

func TestAVoteEventCostsNoAllocation(t *testing.T) {
	var times timeWriter
	signed := make([]byte, 185)
	vote, text := larkcast.Vote{Data: signed[57:], Signed: signed, Signature: make([]byte, 64)}, make([]byte, 0, 1024)
	allocations := testing.AllocsPerRun(10, func() { appendVote(text, &vote, true, &times) })
	if allocations > 0 {
		t.Fatal(allocations)
	}
}

func TestTimesAreWrittenAsTheLibraryDoes(t *testing.T) {
	var times timeWriter
	for _, micros := range []int64{0, 1, 10, 999_999, 1_000_000, 1_500_000, 1_893_456_000_120_030, 1_893_456_000_000_000, 7} {
		at := time.UnixMicro(micros).UTC()
		if got, want := string(times.append([]byte("0"), at)), "0"+at.Format(time.RFC3339Nano); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}
