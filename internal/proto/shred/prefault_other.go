//go:build !linux

package shred

func prefault([]byte) {}
