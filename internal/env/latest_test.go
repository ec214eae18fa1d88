package env_test

import (
	"slices"
	"testing"

	"github.com/larkcast/larkcast/internal/env"
)

func TestAppendLatestForgetsTheEarliest(t *testing.T) {
	var list []int
	for i, want := range [][]int{{0}, {0, 1}, {1, 2}, {2, 3}} {
		if list = env.AppendLatest(list, 2, i); !slices.Equal(list, want) {
			t.Fatalf("got %v, want %v", list, want)
		}
	}
}
