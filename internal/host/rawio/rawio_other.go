//go:build !linux

package rawio

import (
	"io"
	"net"
	"os"
)

// Conn returns c.
func Conn(c net.Conn) net.Conn { return c }

// Pipe returns f.
func Pipe(f *os.File) io.ReadWriter { return f }

// OwnStdout returns the standard output.
func OwnStdout() io.Writer { return os.Stdout }

// WakeMonitor does nothing, since every read wakes it here.
func WakeMonitor() {}
