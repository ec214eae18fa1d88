package udp

import (
	"context"
	"encoding/json"
	"net/netip"
	"os/exec"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

// isolate moves the test, and the commands that it runs, to a network namespace with only a loopback interface.
func isolate(t *testing.T) {
	t.Helper()
	for _, tool := range []string{"ip", "tc"} {
		if _, err := exec.LookPath(tool); err != nil {
			t.Skip("needs iproute2:", err)
		}
	}
	runtime.LockOSThread() // for good, so that the thread ends with the test
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		t.Skip("needs root, for a network namespace:", err)
	}
	command(t, "ip link set lo up")
	// What waits in a slow queue would keep the namespace for minutes, and fill the kernel's buffer for ICMP,
	// which all namespaces share.
	t.Cleanup(func() { command(t, "ip link set lo down") })
}

func command(t *testing.T, line string) []byte {
	t.Helper()
	words := strings.Fields(line)
	out, err := exec.CommandContext(context.WithoutCancel(t.Context()), words[0], words[1:]...).CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v: %s", line, err, out)
	}
	return out
}

// addAddress gives the loopback interface an address that is preferred for some lifetime, and returns once the host
// receives on it. The kernel adds an IPv6 address's local route in the background, even with nodad.
func addAddress(t *testing.T, prefix, preferred string) {
	t.Helper()
	command(t, "ip addr add "+prefix+" dev lo nodad preferred_lft "+preferred)
	for end := time.Now().Add(time.Minute); len(command(t, "ip route show table all type local exact "+prefix)) == 0; {
		if time.Now().After(end) {
			t.Fatalf("%s got no local route", prefix)
		}
		time.Sleep(time.Millisecond)
	}
}

func next(t *testing.T, s Socket) wire.Datagram {
	t.Helper()
	for range 100 {
		if got, _ := s.Read(); len(got) > 0 {
			return got[0]
		}
		s.Wait(50*time.Millisecond, 0)
	}
	t.Fatal("nothing arrived")
	return wire.Datagram{}
}

func TestAWaitInTheBufferOfOverASecondIsToldInFull(t *testing.T) {
	t.Parallel()
	const pause = stampLead + 500*time.Millisecond
	s, err := Listen("127.0.0.1:0", DefaultBuffer)
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	time.Sleep(100 * time.Millisecond) // the kernel switches time stamps on in the background
	s.Write(datagrams(s.Addr(), 10))
	time.Sleep(pause)
	waited := next(t, s).Waited
	if waited <= stampLead {
		t.Errorf("the datagram waited %v of %v", waited, pause)
	}
}

// answer calls every at an address, has it answer with a stripe after between, and returns where that came from.
func answer(t *testing.T, every, caller Socket, at netip.Addr, between func()) netip.Addr {
	t.Helper()
	caller.Write(datagrams(netip.AddrPortFrom(at, every.Addr().Port()), 10))
	call := next(t, every)
	between()
	back := datagrams(call.Addr, stripe()...)
	for i := range back {
		back[i].Local = call.Local
	}
	every.Write(back[:1])
	from := next(t, caller).Addr
	every.Write(back)
	expect(t, caller, from, back)
	return from.Addr()
}

func TestAPortOnEveryAddressAnswersFromTheOneThatWasCalled(t *testing.T) {
	second := netip.MustParseAddr("127.0.0.2")
	if from := answer(t, listen(t, ":0", 0), listen(t, "127.0.0.1:0", 0), second, func() {}); from != second {
		t.Errorf("the answer came from %v", from)
	}
}

// IPv6 privacy addresses come, are deprecated in favour of the next, and go.
func TestAnAddressIsAnsweredFromForAsLongAsTheHostHasIt(t *testing.T) {
	for _, c := range [][3]string{{"2001:db8::1", "2001:db8::2", "/128"}, {"198.18.0.1", "198.18.0.2", "/32"}} {
		t.Run(c[0], func(t *testing.T) {
			isolate(t)
			lasting, passing := netip.MustParseAddr(c[0]), netip.MustParseAddr(c[1])
			addAddress(t, c[0]+c[2], "forever")
			addAddress(t, c[1]+c[2], "0")
			every, caller := listen(t, ":0", 0), listen(t, netip.AddrPortFrom(lasting, 0).String(), 0)
			if from := answer(t, every, caller, passing, func() {}); from != passing {
				t.Errorf("the answer came from %v", from)
			}
			from := answer(t, every, caller, passing, func() { command(t, "ip addr del "+c[1]+c[2]+" dev lo") })
			if from != lasting || every.Stats().SendErrors > 0 {
				t.Errorf("with the address gone, the answer came from %v: %+v", from, every.Stats())
			}
		})
	}
}

// overflow writes stripes, with a pause after each, to an interface of some rate whose queue cuts runs into datagrams.
// It returns the writer, and how many datagrams were dropped. inner may name a queue to put inside that one.
func overflow(t *testing.T, address, rate, inner string, pause time.Duration) (Socket, int) {
	command(t, "tc qdisc add dev lo root handle 1: tbf rate "+rate+" burst 4kb limit 32kb")
	if inner != "" {
		command(t, "tc qdisc add dev lo parent 1:1 "+inner)
	}
	a, b := listen(t, ":0", DefaultBuffer), listen(t, address, DefaultBuffer)
	const stripes = 200
	for range stripes {
		a.Write(datagrams(b.Addr(), stripe()...))
		time.Sleep(pause)
	}
	var queues []struct{ Packets, Qlen int }
	if err := json.Unmarshal(command(t, "tc -j -s qdisc show dev lo"), &queues); err != nil {
		t.Fatal(err)
	}
	return a, stripes*len(stripe()) - queues[0].Packets - queues[0].Qlen
}

// The queue drains so slowly that it stays full however the writer is scheduled.
func TestWhatTheInterfacesQueueDropsIsCounted(t *testing.T) {
	for _, address := range []string{"127.0.0.1:0", "[::1]:0"} {
		t.Run(address, func(t *testing.T) {
			isolate(t)
			s, lost := overflow(t, address, "1kbit", "", 0)
			if counted := int(s.Stats().QueueDrops); counted == 0 || counted > lost || counted < lost-len(stripe()) {
				t.Errorf("%d datagrams were dropped, and %d counted", lost, counted)
			}
		})
	}
}

// Between two writes the queue gets room for a part of the next run.
func TestWhatAQueueCutsOffARunIsCounted(t *testing.T) {
	for name, inner := range map[string]string{"at the tail": "", "at the head": "pfifo_head_drop limit 25"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			isolate(t)
			s, lost := overflow(t, "127.0.0.1:0", "10mbit", inner, 3*time.Millisecond)
			later := listen(t, "127.0.0.1:0", 0)
			time.Sleep(queuePeriod * 3 / 2)
			for end := time.Now().Add(10 * queuePeriod); int(s.Stats().HostQueueDrops) < lost && time.Now().Before(end); {
				time.Sleep(queuePeriod / 10)
			}
			// A datagram that is refused in the middle of a call is tried once more, so the queue can drop it twice.
			if counted := int(s.Stats().HostQueueDrops); counted == 0 || counted < lost || counted > lost+int(s.Stats().QueueDrops) {
				t.Errorf("%d datagrams were dropped, and %d counted", lost, counted)
			}
			if counted := later.Stats().HostQueueDrops; counted > 0 {
				t.Errorf("a socket counts %d drops from before it was opened", counted)
			}
			t.Logf("the sender was told of %d of %d drops", s.Stats().QueueDrops, lost)
		})
	}
}

func TestAClosedPortIsCountedAndCostsNoOtherDatagram(t *testing.T) {
	a, b, closed := listen(t, ":0", 0), listen(t, "127.0.0.1:0", DefaultBuffer), listen(t, "127.0.0.1:0", 0)
	closed.Close()
	self := netip.AddrPortFrom(b.Addr().Addr(), a.Addr().Port())
	for range 50 {
		good := datagrams(b.Addr(), stripe()...)
		a.Write(append(datagrams(closed.Addr(), 100), good...))
		expect(t, b, self, good)
		a.Write(datagrams(closed.Addr(), 100))
		back := datagrams(self, 100)
		b.Write(back)
		expect(t, a, b.Addr(), back)
	}
	a.Wait(time.Millisecond, 0)
	if stats := a.Stats(); stats.Unreachable != 100 || stats.SendErrors > 0 {
		t.Errorf("%+v, want 100 unreachable", stats)
	}
}
