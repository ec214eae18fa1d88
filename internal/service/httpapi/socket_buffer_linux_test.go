package httpapi

import (
	"net"
	"path/filepath"
	"syscall"
	"testing"
)

func TestADialedSocketTakesMoreThanAPlainOneInOneWrite(t *testing.T) {
	path := filepath.Join(t.TempDir(), "s")
	listener, err := net.Listen("unix", path)
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	takes := func(conn net.Conn, err error) (n int) {
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		raw, err := conn.(*net.UnixConn).SyscallConn()
		if err == nil {
			err = raw.Control(func(fd uintptr) { n, _ = syscall.Write(int(fd), make([]byte, 1_500_000)) })
		}
		if err != nil {
			t.Fatal(err)
		}
		return n
	}
	if dialed, plain := takes(DialSocket(t.Context(), path)), takes(net.Dial("unix", path)); dialed < min(1_500_000, 3*plain/2) {
		t.Errorf("it took %d bytes, and a plain one %d", dialed, plain)
	}
}
