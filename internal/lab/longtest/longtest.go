// Package longtest keeps the slow tests out of a plain "go test". CI runs them in every package whose tests import it.
package longtest

import (
	"flag"
	"os"
	"testing"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
)

var (
	long = flag.Bool("long", false, "also run the tests that take seconds of CPU, and the further seeds")
	huge = flag.Bool("huge", false, "run those and more at sizes that take minutes")
)

// Enabled reports whether the slow tests run. LONG_TESTS stands for -long where some packages lack that flag.
// The child process of a known bug gets no flags, so they always run there.
func Enabled() bool {
	return *long || *huge || os.Getenv("LONG_TESTS") != "" || os.Getenv(knownbug.Show) != ""
}

// Huge reports whether tests take the sizes that are too slow even for CI.
func Huge() bool { return *huge }

// Only skips a slow test. It goes before knownbug.Expect.
func Only(t *testing.T) {
	t.Helper()
	if !Enabled() {
		t.Skip("it runs with -long")
	}
}
