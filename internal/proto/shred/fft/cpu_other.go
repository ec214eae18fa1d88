//go:build !amd64 || purego

package fft

func usable() []*loops { return nil }
