package clock

import (
	"net"
	"net/netip"
	"runtime"
	"testing"
	"time"
)

const ms = time.Millisecond

// machines returns one Sync on loopback for each error of a wall clock.
func machines(t *testing.T, skews ...time.Duration) []*Sync {
	zero, hosts := time.Now(), make([]netip.AddrPort, len(skews))
	var all []*Sync
	for i, skew := range skews {
		c := New(zero)
		c.wall = func() time.Time { return time.Now().Add(skew) }
		s, err := Listen(c, netip.MustParseAddrPort("127.0.0.1:0"), hosts, i)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { s.Close() })
		all, hosts[i] = append(all, s), s.conn.LocalAddr().(*net.UDPAddr).AddrPort()
	}
	return all
}

// ask repeats a question until the asker has taken the root that its reference has.
func ask(asker, reference *Sync) {
	for root := reference.Estimate().Root; asker.Estimate().Root != root; runtime.Gosched() {
		asker.send(probe{Kind: question, Asked: asker.clock.local()}, asker.hosts[reference.self])
	}
}

func wantOffset(t *testing.T, s *Sync, offset time.Duration) {
	t.Helper()
	if e := s.Estimate(); (e.Offset - offset).Abs() > e.Error {
		t.Errorf("machine %d has %+v, and the true offset is %v", s.self, e, offset)
	}
}

func TestMachinesAgreeWithoutTheFirstAndFollowItWhenItComes(t *testing.T) {
	m := machines(t, time.Hour, 2*time.Hour, -3*time.Hour)
	go m[1].Serve()
	go m[2].Serve()
	ask(m[2], m[1])
	wantOffset(t, m[2], 5*time.Hour)

	go m[0].Serve()
	ask(m[1], m[0])
	ask(m[2], m[1])
	wantOffset(t, m[1], -time.Hour)
	wantOffset(t, m[2], 4*time.Hour)
	if now := m[2].clock.Now(); now.Round(time.Hour) != time.Hour {
		t.Errorf("the last machine's clock reads %v, and the first's an hour", now)
	}
}

func TestErrorCoversUnequalDirections(t *testing.T) {
	const offset = 30 * ms
	e := measure(probe{Asked: 100 * ms, Answered: 119*ms + offset, Error: 2 * ms}, 120*ms) // 19 ms out, 1 ms back
	if e.Offset != offset+9*ms || e.Error != 12*ms {
		t.Errorf("got %+v", e)
	}
}

func TestWhichEstimateIsKept(t *testing.T) {
	old := Estimate{Root: 1, Offset: 10 * ms, Error: ms}
	for _, c := range []struct {
		name  string
		fresh Estimate
		want  bool
	}{
		{"a quicker exchange", Estimate{Root: 1, Offset: 10 * ms, Error: ms / 2}, true},
		{"an exchange that waited in a queue", Estimate{Root: 1, Offset: 14 * ms, Error: 5 * ms, taken: time.Second}, false},
		{"the same once the old one has aged", Estimate{Root: 1, Offset: 14 * ms, Error: 5 * ms, taken: 100 * time.Second}, true},
		{"a clock that was set", Estimate{Root: 1, Offset: time.Second, Error: 5 * ms}, true},
		{"an earlier root", Estimate{Root: 0, Error: time.Second}, true},
		{"a later root", Estimate{Root: 2}, false},
	} {
		if got := c.fresh.replaces(old); got != c.want {
			t.Errorf("%s: replaces = %v", c.name, got)
		}
	}
}
