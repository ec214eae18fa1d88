//go:build !linux

package main

import (
	"errors"
	"net"
)

func limitPacing(net.Conn, int) error { return errors.New("the setting flow needs Linux") }
