//go:build !linux

package daemon

func useHugePages() {}
