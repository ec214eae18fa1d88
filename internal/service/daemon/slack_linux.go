//go:build !cgo

package daemon

import (
	"syscall"
	"time"
)

// timerSlack is how late the kernel may end a thread's sleep. The core's own timer is not subject to it.
const timerSlack = time.Millisecond

// RelaxTimers is for the Go runtime's monitor thread, which after every system call that may block
// takes up to fifty naps of 20 µs.
func RelaxTimers() {
	_, _, _ = syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(timerSlack), 0)
}
