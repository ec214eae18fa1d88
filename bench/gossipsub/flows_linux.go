package main

import (
	"errors"
	"fmt"
	"math"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

func limitPacing(socket net.Conn, bytesPerSecond int) error {
	c, ok := socket.(syscall.Conn)
	if !ok {
		return fmt.Errorf("a %T has no socket to limit", socket)
	}
	raw, err := c.SyscallConn()
	if err != nil {
		return err
	}
	var errSet error
	err = raw.Control(func(fd uintptr) {
		errSet = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, min(bytesPerSecond, math.MaxInt32))
	})
	return errors.Join(err, errSet)
}
