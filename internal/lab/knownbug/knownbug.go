// Package knownbug marks a test as expected to fail, because it shows a bug that is still open, or a run that an assumption
// leaves out. docs/known-issues.md lists the first kind, and docs/guarantees.md the second.
package knownbug

import (
	"errors"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// Show is the environment variable that makes marked tests run as ordinary ones, and so fail.
const Show = "SHOW_KNOWN_BUGS"

// Expect must be a test's first call. It runs the test in a child process, and skips it here if it fails
// there with symptom in its output. If it passes, or fails in another way, it fails here.
func Expect(t *testing.T, symptom string) {
	t.Helper()
	if os.Getenv(Show) != "" {
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run="+only(t.Name()))
	child.Env = append(os.Environ(), Show+"=1")
	output, err := child.CombinedOutput()
	var failed *exec.ExitError
	switch {
	case err == nil:
		t.Fatal("this known bug has gone: remove the mark, and its line in docs/known-issues.md or docs/guarantees.md")
	case !errors.As(err, &failed):
		t.Fatalf("cannot run the test: %v", err)
	case !strings.Contains(string(output), symptom):
		t.Fatalf("the test failed, but not with %q:\n%s", symptom, output)
	}
	t.Skipf("known bug, still there: %s", symptom)
}

// only returns the pattern that selects one test or subtest.
func only(name string) string {
	levels := strings.Split(name, "/")
	for i, level := range levels {
		levels[i] = "^" + regexp.QuoteMeta(level) + "$"
	}
	return strings.Join(levels, "/")
}
