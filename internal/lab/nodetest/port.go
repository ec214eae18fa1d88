package nodetest

import (
	"fmt"
	"math/rand/v2"
	"net"
	"testing"
)

// The kernel hands out no port of this range by itself.
const firstPort, ports = 10_000, 10_000

// Address returns a UDP address on loopback that stays the test's while no node has it open. One that the kernel
// had chosen could go to any other process during a restart. Tests keep each other off it by holding its TCP port.
func Address(t testing.TB) string {
	t.Helper()
	for range 100 {
		address := fmt.Sprint("127.0.0.1:", firstPort+rand.IntN(ports))
		claim, err := net.Listen("tcp", address)
		if err != nil {
			continue
		}
		t.Cleanup(func() { Must(t, claim.Close()) })
		if probe, err := net.ListenPacket("udp", address); err == nil {
			Must(t, probe.Close())
			return address
		}
	}
	t.Fatal("no port is free")
	return ""
}
