package nodetest

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"syscall"
	"testing"
)

// Tests get their ports in lots, from a range below both the kernel's own and that of the labs, which begins at EndPort.
// They keep each other off a lot by holding its first port.
const (
	EndPort = 16384
	// LotSize is how many ports a test can use, from the one that [Port] returns.
	LotSize = 15
	lots    = 500
)

// Port returns the first of some UDP and TCP ports on loopback that stay the test's while nothing has them open.
// One that the kernel had chosen could go to any other process meanwhile.
func Port(t testing.TB) int {
	t.Helper()
	if w := worldOf(t); w != nil {
		return int(w.reserve(LotSize))
	}
	for _, lot := range rand.Perm(lots) {
		guard := EndPort - (lot+1)*(LotSize+1)
		claim, err := net.Listen("tcp", loopback(guard))
		if err != nil {
			continue
		}
		t.Cleanup(func() { Must(t, claim.Close()) })
		if probe(guard+1) == nil {
			return guard + 1
		}
	}
	t.Fatal("no port is free")
	return 0
}

// Address returns the address of such a port.
func Address(t testing.TB) string { return loopback(Port(t)) }

func loopback(port int) string { return fmt.Sprint("127.0.0.1:", port) }

// probe finds the ports of programs that are no tests.
func probe(first int) error {
	syscall.ForkLock.RLock() // a process that started meanwhile would keep the ports for a moment
	defer syscall.ForkLock.RUnlock()
	for port := first; port < first+LotSize; port++ {
		udp, err := net.ListenPacket("udp", loopback(port))
		if err != nil {
			return err
		}
		tcp, err := net.Listen("tcp", loopback(port))
		if err = errors.Join(err, udp.Close()); err != nil {
			return err
		}
		tcp.Close()
	}
	return nil
}
