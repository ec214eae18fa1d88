//go:build !linux

package processors

// Hurry does nothing, since only Linux has timer slack.
func Hurry() {}
