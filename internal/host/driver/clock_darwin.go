package driver

import (
	"time"

	"golang.org/x/sys/unix"
)

// Uptime reads a monotonic clock that, unlike Go's, keeps running while macOS sleeps.
func Uptime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &t) // cannot fail
	return time.Duration(t.Nano())
}
