package processors

import (
	"syscall"
	"time"
)

// busySlack is the timer slack of a thread that has worked under load.
const busySlack = 20 * time.Microsecond

// Hurry takes the daemon's long timer slack from the calling thread. Before an idle thread takes a goroutine that another has
// just woken, the runtime has it nap for 3 µs, and wakes no other meanwhile. With that slack the nap lasts a millisecond.
// The runtime's monitor, for which the slack is meant, runs no goroutines and so keeps it.
func Hurry() {
	if most.Load() > 0 {
		_, _, _ = syscall.RawSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(busySlack), 0)
	}
}
