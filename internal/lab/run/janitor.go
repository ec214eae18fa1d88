package run

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

// scratchPrefix begins the name of every folder that a janitor may remove.
const scratchPrefix = "larklab-"

// janitor is a process that outlives the lab by a moment, to clear up when the lab had no chance to.
// It leads the process group of every child, so it needs no list of them, and it learns of the lab's
// end from a pipe that the kernel closes.
type janitor struct {
	cmd      *exec.Cmd
	lifeline io.Closer
	scratch  string
}

// startJanitor starts the janitor of a scratch folder, which after a crash is kept until the given time.
func startJanitor(self, scratch string, keepUntil time.Time) (*janitor, error) {
	cmd := exec.Command(self, SweepCommand, "--keep-until", keepUntil.Format(time.RFC3339), scratch)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	lifeline, err := cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	if err := cmd.Start(); err != nil {
		return nil, fmt.Errorf("starting the janitor: %w", err)
	}
	return &janitor{cmd: cmd, lifeline: lifeline, scratch: scratch}, nil
}

// group returns the attributes that put a child in the janitor's care.
func (j *janitor) group() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pgid: j.cmd.Process.Pid}
}

// finish is the orderly end: it removes the scratch folder and waits for the janitor to go.
func (j *janitor) finish() error {
	err := os.RemoveAll(j.scratch)
	_ = syscall.Kill(-j.cmd.Process.Pid, syscall.SIGKILL) // not yet waited for, so the number is still its own
	j.lifeline.Close()
	_ = j.cmd.Wait() // it was killed
	return err
}

// Sweep is the janitor's program. When lifeline ends it stops the rest of its process group, and
// removes the scratch folder once keepUntil has passed.
func Sweep(lifeline io.Reader, scratch string, keepUntil time.Time) error {
	if syscall.Getpgrp() != os.Getpid() || !strings.HasPrefix(filepath.Base(scratch), scratchPrefix) {
		return errors.New("only the lab starts this command")
	}
	signal.Ignore(syscall.SIGTERM, syscall.SIGHUP, syscall.SIGINT)
	_, _ = io.Copy(io.Discard, lifeline) // an error is an end too
	const ownGroup = 0
	_ = syscall.Kill(ownGroup, syscall.SIGTERM)
	_ = syscall.Kill(ownGroup, syscall.SIGCONT) // a paused node cannot act on the first
	for time.Now().Before(keepUntil) {
		if _, err := os.Stat(scratch); errors.Is(err, fs.ErrNotExist) {
			break // the lab was started again, and has finished
		}
		time.Sleep(time.Second)
	}
	// A node that is still on its way out may add a file behind the removal.
	for range 5 {
		time.Sleep(200 * time.Millisecond)
		_ = os.RemoveAll(scratch) // nobody is left to tell
	}
	return syscall.Kill(ownGroup, syscall.SIGKILL)
}
