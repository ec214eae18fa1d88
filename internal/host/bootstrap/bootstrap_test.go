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
	const unresolved = "[{[127.0.0.1:7400] []} {[] [127.0.0.1:7401]} {[] []} {[] [192.0.2.1:2]}]"
	expect(unresolved, true, false, time.Second)
	expect(unresolved, true, false, 2*time.Second)
	dns["seed"] = "2001:db8::1"
	const all = "[{[127.0.0.1:7400] []} {[] [127.0.0.1:7401]} {[] [[2001:db8::1]:1]} {[] [192.0.2.1:2]}]"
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

func TestDeadNameServersDelayNoStartAndStopNoLaterRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := Resolver{Interfaces: interfaces(), Lookup: func(ctx context.Context, _, _ string) ([]netip.Addr, error) {
			select {
			case <-time.After(10*time.Second + time.Millisecond): // the third server answers
				return []netip.Addr{netip.MustParseAddr("192.0.2.1")}, nil
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}}
		for round, fails := range []bool{true, false} {
			if _, err := r.Resolve(t.Context(), []string{"seed:1"}); (err != nil) != fails {
				t.Errorf("round %d gave %v", round, err)
			}
		}
	})
}
