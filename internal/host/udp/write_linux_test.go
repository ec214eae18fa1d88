package udp

import (
	"errors"
	"net/netip"
	"testing"

	"golang.org/x/sys/unix"
)

func TestARunThatTheKernelRefusesLeavesOneByOne(t *testing.T) {
	a, b := listen(t, "127.0.0.1:0", 0), listen(t, "127.0.0.1:0", DefaultBuffer)
	var refused error // without checksums the kernel does no segmentation
	err := a.(*socket).raw.Control(func(fd uintptr) {
		refused = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_NO_CHECK, 1)
	})
	if err := errors.Join(err, refused); err != nil {
		t.Skip(err)
	}
	batch := datagrams(b.Addr(), append(stripe(), stripe()...)...)
	a.Write(batch)
	expect(t, b, a.Addr(), batch)
	if stats := a.Stats(); stats.SendErrors+stats.SendDrops > 0 {
		t.Fatalf("%+v", stats)
	}

	w := &a.(*socket).out
	packets := func(to netip.AddrPort) int {
		w.pack(datagrams(to, stripe()...), plain{})
		return len(w.pending)
	}
	if packets(b.Addr()) != len(stripe()) || packets(netip.MustParseAddrPort("127.0.0.2:9")) == len(stripe()) {
		t.Error("runs must be spared that host, and no other")
	}
	w.refusedAt = w.refusedAt.Add(-refusalMemory)
	if a.Write(nil); packets(b.Addr()) == len(stripe()) {
		t.Error("runs are never tried again")
	}
}
