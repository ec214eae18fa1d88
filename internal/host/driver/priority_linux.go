package driver

import "golang.org/x/sys/unix"

// backgroundNice gives a thread a tenth of the weight of others. The garbage collector must stop that thread too,
// so at 19 or under SCHED_IDLE the whole process stalls for as long as the machine is busy.
const backgroundNice = 10

// lowerPriority lowers that of the calling thread, from wherever its process was started. If the system refuses,
// the thread works at the usual priority.
func lowerPriority() {
	thread := unix.Gettid()
	inverse, err := unix.Getpriority(unix.PRIO_PROCESS, thread) // the kernel answers with 20 less the nice value
	if err == nil {
		_ = unix.Setpriority(unix.PRIO_PROCESS, thread, 20-inverse+backgroundNice)
	}
}
