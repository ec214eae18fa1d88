package main

import (
	"context"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"
)

// The example must start with no operator. TestMain has put the command on the PATH, in place of `go install`.
func TestTheReadmesNodeRunsAsWritten(t *testing.T) {
	readme, err := os.ReadFile("../../README.md")
	must(t, err)
	example := regexp.MustCompile("(?s)```sh\ngo install [^\n]*\n(.*?)```").FindSubmatch(readme)
	if example == nil {
		t.Fatal("the README has no such example")
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	shell := exec.CommandContext(ctx, "bash", "-ec", "trap 'kill $! 2>/dev/null || true; wait' EXIT\n"+string(example[1]))
	shell.Dir, shell.Env, shell.WaitDelay = t.TempDir(), append(os.Environ(), "LARKCAST_PORT_MAPPING=false"), time.Second
	out, err := shell.CombinedOutput()
	if err != nil || !strings.Contains(string(out), `"event":"block"`) {
		t.Errorf("%v:\n%s", err, out)
	}
}
