package stream_test

import (
	"slices"
	"testing"

	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

func TestAReplayTakesTheBranchOnWhichTheKeyWentOn(t *testing.T) {
	s := storeWith(t, slices.Concat(alice[:1], fork[:2], alice[1:5])...)
	expect(t, stream.Follow(s, nil), "a1 conflict(a2) a2 +a2' conflict(a3) a3 +a3' a4 a5")
}

func TestOfTwoBranchesOfOneLengthAReplayTakesTheFirstSaved(t *testing.T) {
	replacements := st.Extend(st.After(alice[0]), "fork", 2)
	for _, item := range replacements {
		item.Header.Replaces = true
	}
	s := storeWith(t, slices.Concat(alice[:3], replacements)...)
	expect(t, stream.Follow(s, nil), "a1 conflict(a2) a2 +a2' conflict(a3) a3 +a3'")
}
