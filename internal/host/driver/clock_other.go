//go:build !linux && !darwin

package driver

import "time"

var loaded = time.Now()

// Uptime reads Go's monotonic clock, which on Windows keeps running while the host sleeps.
func Uptime() time.Duration { return time.Since(loaded) }
