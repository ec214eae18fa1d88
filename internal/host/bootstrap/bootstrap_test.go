package bootstrap

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"
)

func TestNamesAreRetriedAndKeepTheirLastAnswer(t *testing.T) { synctest.Test(t, testRetries) }

func testRetries(t *testing.T) {
	dns := map[string]string{"me": "127.0.0.1", "twin": "::ffff:192.0.2.1"}
	r := Resolver{
		Self:       netip.MustParseAddrPort("[::]:7400"),
		Interfaces: interfaces(),
		Lookup: func(_ context.Context, _, host string) ([]netip.Addr, error) {
			if ip, known := dns[host]; known {
				return []netip.Addr{netip.MustParseAddr(ip)}, nil
			}
			return nil, errors.New("no such host")
		},
	}
	expect := func(want string, fails, stranded bool, pause time.Duration) {
		t.Helper()
		got, err := r.Resolve(t.Context(), []string{"seed:1", "me:7400", "me:7401", "twin:2", "twin:2"})
		began := time.Now()
		for !r.Due(stranded) {
			time.Sleep(time.Second)
		}
		if fmt.Sprint(got) != want || (err != nil) != fails || time.Since(began) != pause {
			t.Fatalf("got %v, %v and a pause of %v", got, err, time.Since(began))
		}
	}
	const unresolved = "[{[127.0.0.1:7400] [] false} {[] [127.0.0.1:7401] false} {[] [] false} {[] [192.0.2.1:2] false}]"
	expect(unresolved, true, false, time.Second)
	expect(unresolved, true, false, 2*time.Second)
	dns["seed"] = "2001:db8::1"
	const all = "[{[127.0.0.1:7400] [] false} {[] [127.0.0.1:7401] false} {[] [[2001:db8::1]:1] false} {[] [192.0.2.1:2] false}]"
	expect(all, false, true, 4*time.Second) // the name resolves, but to no peer
	expect(all, false, false, refresh)
	delete(dns, "seed")
	expect(all, true, false, time.Second)
}

func interfaces(ips ...string) func() ([]net.Addr, error) {
	return func() (all []net.Addr, _ error) {
		for _, ip := range ips {
			all = append(all, &net.IPNet{IP: net.ParseIP(ip)})
		}
		return all, nil
	}
}

func TestANameIsMarkedIfTheNodeDoesNotUseItsFamily(t *testing.T) {
	for name, c := range map[string]struct {
		listen string
		local  []string
		v4, v6 bool
	}{
		"it listens on IPv4":        {"192.0.2.9:1", []string{"192.0.2.9", "2001:db8::9"}, false, true},
		"it listens on IPv6":        {"[2001:db8::9]:1", []string{"192.0.2.9", "2001:db8::9"}, true, false},
		"it has both":               {"[::]:1", []string{"10.0.0.9", "2001:db8::9"}, false, false},
		"it has no IPv6 to use":     {"[::]:1", []string{"10.0.0.9", "::1", "fe80::9"}, false, true},
		"it has no address yet":     {"[::]:1", []string{"127.0.0.1", "::1"}, false, false},
		"its addresses are unknown": {"[::]:1", nil, false, false},
	} {
		r := Resolver{Self: netip.MustParseAddrPort(c.listen), Lookup: net.DefaultResolver.LookupNetIP, Interfaces: interfaces(c.local...)}
		got, err := r.Resolve(t.Context(), []string{"192.0.2.1:2", "[2001:db8::1]:2"})
		if err != nil || got[0].OtherFamily != c.v4 || got[1].OtherFamily != c.v6 {
			t.Errorf("%s: got %v, %v", name, got, err)
		}
	}
}
