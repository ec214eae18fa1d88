//go:build !linux

package main

import (
	"errors"
	"io"
	"os/exec"
)

func startIsolated(*exec.Cmd, kernel) (io.ReadWriteCloser, error) {
	return nil, errors.New("the comparison needs Linux's network namespaces")
}
