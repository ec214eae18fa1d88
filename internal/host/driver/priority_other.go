//go:build !linux

package driver

// lowerPriority does nothing: only on Linux does a nice value belong to one thread.
func lowerPriority() {}
