package httpapi

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestAClientThatVanishesLosesItsConnectionAndASlowOneDoesNot(t *testing.T) {
	t.Parallel()
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	check(err)
	l := &listener{Listener: socket, open: slots{limit: 10}, silenceLimit: 300 * time.Millisecond}
	defer l.Close()
	// stream writes to a new client that never reads, and tells when that has failed.
	stream := func(vanishes bool, after time.Duration) <-chan struct{} {
		client, err := net.Dial("tcp", socket.Addr().String())
		check(err)
		served, err := l.Accept()
		check(err)
		t.Cleanup(func() { client.Close(); served.Close() })
		ended := make(chan struct{})
		write := func() {
			defer close(ended)
			for err := error(nil); err == nil; {
				_, err = served.Write(make([]byte, 1<<16))
			}
		}
		if after > 0 { // so that its window is full by then
			go write()
			time.Sleep(after)
		}
		if vanishes {
			raw, err := client.(*net.TCPConn).SyscallConn()
			check(err)
			dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}}
			check(raw.Control(func(fd uintptr) {
				err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll)
			}))
			check(err)
		}
		if after == 0 {
			go write()
		}
		return ended
	}
	slow := stream(false, 0)
	for _, after := range []time.Duration{0, 0, 500 * time.Millisecond} {
		select {
		case <-stream(true, after):
		case <-slow:
			t.Fatal("the client that is only slow has lost its connection")
		case <-time.After(time.Minute):
			t.Fatal("the client that has vanished keeps its connection")
		}
	}
}
