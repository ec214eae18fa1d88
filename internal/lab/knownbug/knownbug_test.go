package knownbug_test

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
)

const failure = "MARKED_TEST_FAILS_WITH"

// TestMarked is the marked test that TestExpect runs.
func TestMarked(t *testing.T) {
	text, chosen := os.LookupEnv(failure)
	if !chosen {
		t.Skip("only TestExpect runs this")
	}
	t.Run("a (sub)test", func(t *testing.T) {
		knownbug.Expect(t, "a block is lost")
		if text != "" {
			t.Fatal(text)
		}
	})
}

func TestExpect(t *testing.T) {
	for _, c := range []struct {
		failsWith, says string
		passes          bool
	}{
		{"a block is lost", "known bug, still there", true},
		{"", "this known bug has gone", false},
		{"the set-up broke", "the set-up broke", false},
	} {
		marked := exec.Command(os.Args[0], "-test.run=^TestMarked$", "-test.v")
		marked.Env = append(os.Environ(), failure+"="+c.failsWith, knownbug.Show+"=")
		output, err := marked.CombinedOutput()
		if (err == nil) != c.passes || !strings.Contains(string(output), c.says) {
			t.Errorf("a marked test that fails with %q gave %v:\n%s", c.failsWith, err, output)
		}
	}
}
