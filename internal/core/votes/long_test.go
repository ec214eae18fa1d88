package votes

import (
	"flag"
	"testing"
)

var long = flag.Bool("long", false, "also run the tests that take about 10 s of CPU or more")

// SkipUnlessLong skips a test unless -long is given.
func SkipUnlessLong(t *testing.T) {
	t.Helper()
	if !*long {
		t.Skip("needs -long")
	}
}
