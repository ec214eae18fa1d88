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
		defer r.Close()
		began := time.Now()
		if _, err := r.Resolve(t.Context(), []string{"seed:1"}); err == nil || time.Since(began) > 2*time.Second {
			t.Errorf("the first round gave %v after %v", err, time.Since(began))
		}
		if took := untilFound(t, &r, "seed:1"); took > 10*time.Second || r.Failed() {
			t.Errorf("the answer took %v more, and the round failed: %v", took, r.Failed())
		}
	})
}

// untilFound goes on as a node with no peer does, and returns how long the last of some names took to get an address.
func untilFound(t *testing.T, r *Resolver, names ...string) time.Duration {
	for began := time.Now(); ; time.Sleep(time.Second) {
		if !r.Due(true) {
			continue
		}
		if all, _ := r.Resolve(t.Context(), names); len(all[len(all)-1].Others) > 0 || time.Since(began) > time.Hour {
			return time.Since(began)
		}
	}
}

func TestANameThatHangsDelaysNoOther(t *testing.T) {
	for appears := time.Second; appears < 3*time.Minute; appears += 7 * time.Second {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			r := Resolver{Interfaces: interfaces(), Lookup: func(ctx context.Context, _, host string) ([]netip.Addr, error) {
				if host == "dead" {
					<-ctx.Done()
				} else if time.Since(began) >= appears {
					return []netip.Addr{netip.MustParseAddr("192.0.2.1")}, nil
				}
				return nil, errors.New("no such host")
			}}
			defer r.Close()
			if took := untilFound(t, &r, "dead:1", "seed:1") - appears; took > min(appears+5*time.Second, 32*time.Second) {
				t.Errorf("a name that appeared after %v was found %v later", appears, took)
			}
		})
	}
}

func TestSlowNamesComeToRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := Resolver{Interfaces: interfaces(), Lookup: func(_ context.Context, _, host string) ([]netip.Addr, error) {
			time.Sleep(time.Duration(len(host)) * 5 * time.Second)
			return []netip.Addr{netip.MustParseAddr("192.0.2.1")}, nil
		}}
		defer r.Close()
		rounds := 0
		for range 300 {
			if time.Sleep(time.Second); r.Due(false) {
				_, _ = r.Resolve(t.Context(), []string{"a:1", "bb:1", "cccc:1"})
				rounds++
			}
		}
		if r.Failed() || rounds > 20 {
			t.Errorf("after %d rounds, the last has failed: %v", rounds, r.Failed())
		}
	})
}
