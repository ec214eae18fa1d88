package daemon

/*
#include <signal.h>
#include <sys/prctl.h>

// The slack begins at usualSlack. The constructor runs before the runtime has threads, so they inherit it.
static _Atomic unsigned long slack = 1000000;

static void take_slack(int number) { prctl(PR_SET_TIMERSLACK, (unsigned long)slack); }

__attribute__((constructor)) static void relax_timers(void) { take_slack(0); }

// offer_slack returns the signal that makes a thread take the slack.
static int offer_slack(unsigned long nanoseconds) {
	struct sigaction action = {.sa_handler = take_slack, .sa_flags = SA_ONSTACK | SA_RESTART};
	sigfillset(&action.sa_mask);
	slack = nanoseconds;
	sigaction(SIGRTMAX - 2, &action, 0);
	return SIGRTMAX - 2;
}
*/
import "C"

import (
	"os"
	"strconv"
	"syscall"
	"time"
)

// setTimerSlack sets that of every thread. Each can set only its own, and a program with cgo cannot make a system
// call on the runtime's threads, so they do it in a signal handler. One that is missed keeps the slack that it had.
func setTimerSlack(slack time.Duration) {
	signal := syscall.Signal(C.offer_slack(C.ulong(slack)))
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		_ = syscall.Tgkill(os.Getpid(), id, signal) // it may have ended
	}
}
