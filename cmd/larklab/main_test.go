package main

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
)

// TestMain makes the test's program serve as larklab, as the lab's children and as an application.
func TestMain(m *testing.M) {
	switch {
	case len(os.Args) < 2 || strings.HasPrefix(os.Args[1], "-"):
		// The checker holds a lab to the wall clock, and under -race its processes need several cores at their peaks.
		_ = flag.Set("test.parallel", fmt.Sprint(max(1, runtime.GOMAXPROCS(0)/4))) // as a default
		os.Exit(m.Run())
	case os.Args[1] == consumeCommand:
		consume(os.Args[2], os.Args[3])
	default:
		main()
	}
}

// program is a process of the test's own program.
type program struct {
	*exec.Cmd
	stdout, stderr bytes.Buffer
}

func newProgram(t *testing.T, args ...string) *program {
	t.Helper()
	self, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	p := &program{Cmd: exec.CommandContext(t.Context(), self, args...)}
	p.Stdout, p.Stderr = &p.stdout, &p.stderr
	return p
}

func (p *program) start(t *testing.T) *program {
	t.Helper()
	if err := p.Start(); err != nil {
		t.Fatal(err)
	}
	return p
}

func (p *program) wantExit(t *testing.T, code int) {
	t.Helper()
	if err := p.Wait(); p.ProcessState.ExitCode() != code {
		t.Fatalf("%v: %v, want exit code %d\n%s\n%s", p.Args[1:], err, code, &p.stderr, &p.stdout)
	}
}

func (p *program) kill(t *testing.T) {
	t.Helper()
	err := p.Process.Kill()
	if _ = p.Wait(); err != nil || p.ProcessState.Exited() {
		t.Fatalf("%v ended before it was killed: %s", p.Args[1:], &p.stderr)
	}
}

// untilARoundHas repeats a run that a busy machine can leave without the evidence that its test is for.
// Such a round is held to every promise too, and any failure ends the test.
func untilARoundHas(t *testing.T, evidence string, run func(*testing.T) bool) {
	t.Helper()
	const mostRounds = 5
	for round := 1; !run(t) && !t.Failed(); round++ {
		if round == mostRounds {
			t.Fatalf("none of %d rounds had %s", round, evidence)
		}
	}
}

// quickLinks completes a scenario whose nodes are 10 ms apart.
const quickLinks = `
[[link]]
name = "any"
share = 1
up_mbit = 200
down_mbit = 200
access_ms = 2
jitter_ms = 1
loss = 0.002
queue_ms = 50

[[region]]
name = "here"
share = 1
rtt_ms = [12]
`

func writeScenario(t *testing.T, text string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "test.toml")
	if err := os.WriteFile(path, []byte(text+quickLinks), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// shortTempDir leaves room in a Unix socket's path, which t.TempDir may not.
func shortTempDir(t *testing.T) string {
	t.Helper()
	dir, err := os.MkdirTemp("", "lab")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { os.RemoveAll(dir) })
	return dir
}

func isEmpty(t *testing.T, dir string) bool {
	t.Helper()
	left, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		t.Fatal(err)
	}
	return len(left) == 0
}
