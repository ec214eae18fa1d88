package larkcast_test

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"github.com/larkcast/larkcast"
)

func TestAGuardDoesNotOpenInAReadOnlyFolder(t *testing.T) {
	_, path := newGuard(t, sharedPrivate)
	dir := filepath.Dir(path)
	must(t, errors.Join(os.Chmod(filepath.Dir(dir), 0o755), os.Chmod(path, 0o644), os.Chmod(dir, 0o555)))
	defer func() { must(t, os.Chmod(dir, 0o700)) }()
	opened := make(chan error)
	go func() {
		runtime.LockOSThread() // so the thread, whose real user is no longer root, ends with this goroutine
		const nobody = 65534
		_, _, _ = syscall.RawSyscall(syscall.SYS_SETRESUID, nobody, 0, 0)
		_, err := larkcast.OpenGuard(path, sharedPrivate)
		opened <- err
	}()
	if err := <-opened; !errors.Is(err, os.ErrPermission) {
		t.Errorf("opening it gave %v", err)
	}
}
