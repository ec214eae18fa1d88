//go:build !linux

package tcp

// tune leaves the kernel's defaults.
func tune(int) {}
