package udp

import (
	"os"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAPrivilegedSocketGetsItsBufferAboveTheHostsCap(t *testing.T) {
	text, err := os.ReadFile("/proc/sys/net/core/rmem_max")
	if err != nil {
		t.Skip(err)
	}
	limit, err := strconv.Atoi(strings.TrimSpace(string(text)))
	if err != nil {
		t.Fatal(err)
	}
	want := min(limit, 256<<20) + 1<<20
	s := listen(t, "127.0.0.1:0", want).(*socket)
	got := s.Stats().ReceiveBuffer
	_ = s.raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, want) })
	if err != nil {
		t.Skip("needs CAP_NET_ADMIN:", err)
	}
	if got != 2*want {
		t.Errorf("asked for %d bytes, and got %d", want, got/2)
	}
}
