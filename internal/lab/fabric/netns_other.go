//go:build !linux

package fabric

import (
	"errors"
	"io"
	"os/exec"
)

// StartIsolated works only on Linux.
func StartIsolated(*exec.Cmd, Kernel) (io.ReadWriteCloser, error) {
	return nil, errors.New("the comparison needs Linux's network namespaces")
}
