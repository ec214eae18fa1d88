package diskfaults

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/storage/durable"
)

// fileCalls are the system calls that are made to fail. Each architecture has only some of them.
const fileCalls = "?openat,?read,?write,?fsync,?newfstatat,?fstat,?renameat,?renameat2,?linkat,?unlinkat,?readlinkat,?flock"

// startCall marks where a workload starts in a trace.
const startCall = "getppid"

// workloadVariable names the workload that this process is to run in place of the tests.
const workloadVariable = "DISKFAULTS_WORKLOAD"

// outcome is what a workload's caller was told of one step.
type outcome string

const (
	done    outcome = "done"
	refused outcome = "refused"
	unknown outcome = "unknown"
	// wrong is an answer that no fault excuses.
	wrong outcome = "wrong"
)

func outcomeOf(err error) outcome {
	switch {
	case err == nil:
		return done
	case errors.Is(err, durable.ErrUnknown):
		return unknown
	}
	return refused
}

// workload changes the files in a folder. check then judges them, on a healed disk and in another process.
type workload struct {
	run   func(dir string) []outcome
	check func(t *testing.T, dir string, told []outcome)
}

var workloads = map[string]workload{
	"members": {changeMembers, checkMembers},
	"guard":   {signHeaders, checkGuard},
	"answers": {answerRequests, checkAnswers},
}

// A workload runs in init, because that keeps to the main thread, and strace counts each thread's calls apart.
func init() { //nolint:gochecknoinits // see above
	w, isChild := workloads[os.Getenv(workloadVariable)]
	if !isChild {
		return
	}
	// The runtime sets up its poller and a timer at these first uses, and dies if it cannot.
	report, err := os.Create(os.Args[2])
	_ = rand.Text()
	_ = os.Getppid()
	text, jsonErr := json.Marshal(w.run(os.Args[1]))
	_, writeErr := report.WriteAt(text, 0) // which is none of fileCalls
	if errors.Join(err, jsonErr, writeErr) != nil {
		os.Exit(1)
	}
	os.Exit(0)
}

// traced runs a workload with some options of strace, checks what it left, and returns its outcomes and its system calls.
func traced(t *testing.T, name string, options ...string) (told []outcome, calls []string) {
	dir, notes := t.TempDir(), t.TempDir()
	trace, report := filepath.Join(notes, "trace"), filepath.Join(notes, "report")
	options = append(options, "-qq", "-o", trace, "-e", "signal=none", "-e", "trace="+startCall+","+fileCalls, os.Args[0], dir, report)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	command := exec.CommandContext(ctx, "strace", options...)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }          // with the workload
	command.Env = append(os.Environ(), workloadVariable+"="+name, "GOGC=off", "GORACE=atexit_sleep_ms=0") // else each raced child sleeps for a second
	if out, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v: %v: %s", options, err, out)
	}
	text, err := os.ReadFile(report)
	must(t, errors.Join(err, json.Unmarshal(text, &told)))
	text, err = os.ReadFile(trace)
	must(t, err)
	for line := range strings.Lines(string(text)) {
		call, _, _ := strings.Cut(line, "(")
		calls = append(calls, call)
	}
	defer func() {
		if t.Failed() {
			_, own, _ := strings.Cut(string(text), startCall)
			t.Fatalf("the outcomes were %v, after %s%s", told, startCall, strings.ReplaceAll(own, dir, "."))
		}
	}()
	if slices.Contains(told, wrong) {
		t.Error("an answer was wrong")
	}
	workloads[name].check(t, dir, told)
	return told, calls
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Each file operation fails in turn: once, with all later ones of its kind, and with all later ones.
func TestEachSystemCallFailsInTurn(t *testing.T) {
	if exec.Command("strace", "-o", os.DevNull, "true").Run() != nil {
		t.Skip("it needs strace")
	}
	for name := range workloads {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			failEach(t, name)
		})
	}
}

func failEach(t *testing.T, name string) {
	sound, calls := traced(t, name)
	start := slices.Index(calls, startCall)
	made := map[string]int{} // of each call, so far
	for _, call := range calls[start+1:] {
		made[call] = 0
	}
	failing := func(call, onward string) string {
		return fmt.Sprintf("--inject=%s:error=EIO:when=%d%s", call, made[call]+1, onward)
	}
	felt := false
	for i, call := range calls {
		if i > start {
			told, _ := traced(t, name, failing(call, ""))
			if slices.Contains(told, unknown) {
				t.Errorf("%s alone gave the outcomes %v", failing(call, ""), told)
			}
			felt = felt || !slices.Equal(told, sound)
			traced(t, name, failing(call, "+"))
			var all []string
			for each := range maps.Keys(made) {
				all = append(all, failing(each, "+"))
			}
			traced(t, name, all...)
		}
		if call != startCall {
			made[call]++
		}
	}
	if !felt {
		t.Error("no fault changed an outcome")
	}
}
