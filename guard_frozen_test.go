package larkcast_test

import (
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/gofrs/flock"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/proto/block"
)

// signsInTime is signHeader with a limit far beyond any wait that a guard may have.
func signsInTime(t *testing.T, guard *larkcast.Guard, h block.Header) error {
	signed := make(chan error, 1)
	go func() { signed <- signHeader(guard, "standby", h) }()
	select {
	case err := <-signed:
		return err
	case <-time.After(time.Minute):
		t.Fatal("the guard hangs")
		return nil
	}
}

func TestAFrozenProcessHoldsUpNoOtherGuard(t *testing.T) {
	const variable = "TEST_FROZEN_GUARD"
	if path := os.Getenv(variable); path != "" {
		guard, err := larkcast.OpenGuard(path, sharedPrivate)
		for seq := uint64(1); err == nil; seq++ {
			must(t, signHeader(guard, "primary", block.Header{Seq: seq}))
			_, err = os.Stdout.WriteString(".")
		}
		t.Fatal(err)
	}
	t.Parallel()
	guard, path := newGuard(t, sharedPrivate)
	primary := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	primary.Env = append(os.Environ(), variable+"="+path)
	progress, err := primary.StdoutPipe()
	must(t, err)
	must(t, primary.Start())
	t.Cleanup(func() { _ = primary.Wait() })
	for seq := range uint64(20) {
		_, err := progress.Read(make([]byte, 4096))
		must(t, err)
		time.Sleep(time.Duration(seq) * 100 * time.Microsecond)
		must(t, primary.Process.Signal(syscall.SIGSTOP))
		must(t, signsInTime(t, guard, block.Header{Seq: seq + 1}))
		must(t, primary.Process.Signal(syscall.SIGCONT))
		for range 2 {
			_, err = progress.Read(make([]byte, 4096))
			must(t, err)
		}
		if !isSigned(signsInTime(t, guard, block.Header{Seq: seq + 1, Size: 1})) {
			t.Fatal("the thawed process has undone what the other recorded")
		}
	}
}

func TestAGuardNamesALockThatAnEarlierReleaseKeeps(t *testing.T) {
	t.Parallel()
	guard, path := newGuard(t, sharedPrivate)
	held := flock.New(path + ".lock")
	must(t, held.Lock())
	if err := signsInTime(t, guard, block.Header{Seq: 1}); err == nil || !strings.Contains(err.Error(), "signed.lock") {
		t.Errorf("the error is %v", err)
	}
	must(t, held.Close())
	must(t, signsInTime(t, guard, block.Header{Seq: 1, Size: 1}))
}
