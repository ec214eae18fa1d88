package main

import (
	"context"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

// step is a shell block of the tutorial, with the lines that the page says it prints.
type step struct{ commands, prints string }

func tutorialSteps(t *testing.T) (steps []step) {
	page, err := os.ReadFile("../../docs/tutorial.md")
	must(t, err)
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```(?:\n\n```text\n(.*?)```)?").FindAllStringSubmatch(string(page), -1) {
		steps = append(steps, step{block[1], block[2]})
	}
	return steps
}

// printed reports whether the output has the step's lines in order. "…" stands for any part of a line.
func (s step) printed(output string) bool {
	pattern := "(?m)"
	for line := range strings.Lines(s.prints) {
		pattern += "^" + strings.ReplaceAll(regexp.QuoteMeta(line), "…", ".*") + "(?s:.*)"
	}
	return regexp.MustCompile(pattern).MatchString(output)
}

// Only the ports are changed, to free ones. TestMain has put the command on the PATH, in place of `go install`.
func TestTheTutorialRunsAsPrinted(t *testing.T) {
	t.Parallel()
	for _, tool := range []string{"curl", "python3"} {
		if _, err := exec.LookPath(tool); err != nil {
			t.Skip(err)
		}
	}
	const done = "end of step\n"
	steps, script := tutorialSteps(t), "go() { :; }\ntrap 'kill $(jobs -p) 2>/dev/null || true; wait' EXIT\n"
	for _, s := range steps {
		script += s.commands + "echo " + done
	}
	for _, address := range []string{"127.0.0.1:7400", "127.0.0.1:7401", "127.0.0.1:7402"} {
		script = strings.ReplaceAll(script, address, nodetest.Address(t))
	}

	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	shell := exec.CommandContext(ctx, "bash", "-eo", "pipefail", "-c", script)
	var log strings.Builder
	shell.Dir, shell.Env, shell.Stderr = "../..", append(os.Environ(), "TMPDIR="+t.TempDir()), &log
	shell.Cancel, shell.WaitDelay = func() error { return shell.Process.Signal(syscall.SIGTERM) }, 10*time.Second // so that it stops its nodes
	out, err := shell.Output()
	outputs := strings.Split(string(out), done)
	if err != nil || len(steps) == 0 || len(outputs) != len(steps)+1 {
		t.Fatalf("%v in step %d of %d:\n%s\n%s", err, len(outputs), len(steps), out, &log)
	}
	for i, s := range steps {
		if !s.printed(outputs[i]) {
			t.Errorf("%s\nprinted\n%s\nand not\n%s", s.commands, outputs[i], s.prints)
		}
	}
}
