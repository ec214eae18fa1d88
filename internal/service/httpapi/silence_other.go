//go:build !linux

package httpapi

import (
	"net"
	"time"
)

// unacknowledgedFor is zero where the kernel does not tell, so it alone ends a dead connection.
func unacknowledgedFor(*net.TCPConn) time.Duration { return 0 }
