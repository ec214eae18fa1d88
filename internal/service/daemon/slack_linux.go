//go:build !cgo

package daemon

import (
	"syscall"
	"time"
)

// setTimerSlack sets that of every thread.
func setTimerSlack(slack time.Duration) {
	_, _, _ = syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(slack), 0)
}
