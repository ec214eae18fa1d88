package driver

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Uptime reads a monotonic clock that, unlike Go's, keeps running while the host is suspended.
// The call is raw because one that Go's scheduler knows of wakes its monitor thread.
func Uptime() time.Duration {
	var t unix.Timespec
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&t)), 0) // cannot fail
	return time.Duration(t.Nano())
}
