package daemon

/*
#include <sys/prctl.h>

// The slack is one millisecond, as in slack_linux.go.
__attribute__((constructor)) static void relax_timers(void) { prctl(PR_SET_TIMERSLACK, 1000000UL); }
*/
import "C"

// RelaxTimers has nothing left to do. A program with cgo cannot make a system call on the runtime's threads,
// so the constructor above runs before there are any, and they inherit its setting.
func RelaxTimers() {}
