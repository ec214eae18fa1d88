package portmap

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/huin/goupnp/soap"
)

// These tests send nothing: their routers are values in memory.

var outsideIP = netip.MustParseAddr("203.0.113.7")

// lender grants mappings for a short time.
type lender struct {
	address  netip.Addr
	lifetime time.Duration
	mute     atomic.Bool
	ends     time.Time // of the mapping, or zero with none
	lapses   int
	tcpEnds  atomic.Int64 // likewise, in Unix seconds
	noTCP    bool
}

func (l *lender) forward(_ context.Context, inside uint16, _ mapping) (mapping, error) {
	if l.mute.Load() {
		return mapping{}, errors.New("no answer")
	}
	if !l.ends.IsZero() && !time.Now().Before(l.ends) {
		l.lapses++
	}
	l.ends = time.Now().Add(l.lifetime)
	return mapping{l, netip.AddrPortFrom(l.address, inside), l.lifetime}, nil
}

func (l *lender) remove(context.Context, uint16, uint16) { l.ends = time.Time{} }

func (l *lender) forwardTCP(context.Context, uint16, mapping, bool) error {
	if l.noTCP {
		return errors.New("taken")
	}
	l.tcpEnds.Store(time.Now().Add(l.lifetime).Unix())
	return nil
}

func (l *lender) removeTCP(context.Context, uint16, uint16) { l.tcpEnds.Store(0) }

// run has a node keep its port mapped during a function, and returns what the node was last told.
func (l *lender) run(t *testing.T, during func()) (told netip.AddrPort) {
	m := Mapper{
		Port: 7400, TCP: true, Log: slog.New(slog.DiscardHandler),
		Seen:    func() netip.Addr { return outsideIP },
		Mapped:  func(outside netip.AddrPort) { told = outside },
		routers: func() ([]router, error) { return []router{l}, nil },
	}
	ctx, stop := context.WithCancel(t.Context())
	go m.Run(ctx)
	during()
	stop()
	synctest.Wait()
	return told
}

func TestAShortMappingIsRenewedBeforeItEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		router := &lender{address: outsideIP, lifetime: 30 * time.Second}
		told := router.run(t, func() { time.Sleep(time.Hour) })
		if router.lapses > 0 || told.Addr() != outsideIP {
			t.Fatalf("%d lapses, at %v", router.lapses, told)
		}
	})
}

func TestTheTCPPortIsMappedTooIfItCanBe(t *testing.T) {
	for _, refused := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			router, mapped := &lender{address: outsideIP, lifetime: lease, noTCP: refused}, false
			told := router.run(t, func() {
				time.Sleep(time.Hour)
				mapped = router.tcpEnds.Load() > time.Now().Unix()
			})
			if mapped == refused || !told.IsValid() || router.tcpEnds.Load() != 0 {
				t.Errorf("refused %v: mapped %v at %v, and until %d after the stop", refused, mapped, told, router.tcpEnds.Load())
			}
		})
	}
}

func TestAMappingWhoseRenewalFailedIsRemovedAtTheStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		router := &lender{address: outsideIP, lifetime: lease}
		told := router.run(t, func() {
			time.Sleep(30 * time.Second)
			router.mute.Store(true)
			time.Sleep(time.Minute)
		})
		if told.IsValid() || !router.ends.IsZero() {
			t.Fatalf("the node counts on %v, and the mapping ends at %v", told, router.ends)
		}
	})
}

func TestARouterBehindACarriersNATIsNotCountedOn(t *testing.T) {
	for _, address := range []string{"100.64.0.9", "192.0.0.2"} {
		synctest.Test(t, func(t *testing.T) {
			router := &lender{address: netip.MustParseAddr(address), lifetime: lease}
			if told := router.run(t, func() { time.Sleep(time.Minute) }); told.IsValid() {
				t.Errorf("the node counts on %v", told)
			}
		})
	}
}

// device is a UPnP service that takes any request for a mapped port for a conflict.
type device struct {
	connection
	clients    map[uint16]string // by outside port
	timedFault int               // its error for a lease that is not permanent, if any
	tells      bool              // whose a mapping is
}

func fault(code int) error {
	f := new(soap.SOAPFaultError)
	f.Detail.UPnPError.Errorcode = code
	return f
}

func (d *device) AddPortMappingCtx(_ context.Context, _ string, outside uint16, _ string, _ uint16, client string, _ bool, _ string, seconds uint32) error {
	switch {
	case d.timedFault != 0 && seconds != 0:
		return fault(d.timedFault)
	case d.clients[outside] != "":
		return fault(718)
	}
	d.clients[outside] = client
	return nil
}

func (d *device) GetSpecificPortMappingEntryCtx(_ context.Context, _ string, outside uint16, _ string) (uint16, string, bool, string, uint32, error) {
	if !d.tells {
		return 0, "", false, "", 0, fault(401)
	}
	return 7400, d.clients[outside], true, "", 0, nil
}

func (d *device) DeletePortMappingCtx(_ context.Context, _ string, outside uint16, _ string) error {
	delete(d.clients, outside)
	return nil
}

func TestUPnPKeepsOneMappingAndSparesANeighbours(t *testing.T) {
	const neighbour = "192.168.1.9"
	for _, d := range []device{{}, {tells: true}, {timedFault: 725}, {timedFault: 402}} {
		d.clients = map[uint16]string{7400: neighbour}
		r := upnp{connection: &d}
		var held uint16
		for range 3 {
			port, _, err := r.add(t.Context(), net.IPv4(192, 168, 1, 2), 7400, held)
			if err != nil || held != 0 && port != held || len(d.clients) != 2 || d.clients[7400] != neighbour {
				t.Fatalf("port %d after %d: %v, from %+v", port, held, err, d)
			}
			held = port
		}
	}
}

func TestUPnPRenewsItsTCPMappingAndSparesANeighbours(t *testing.T) {
	like := mapping{outside: netip.AddrPortFrom(outsideIP, 7400), lifetime: lease}
	for _, tells := range []bool{false, true} {
		for holder, renewed := range map[string]bool{"192.168.1.2": true, "192.168.1.9": false} {
			d := device{clients: map[uint16]string{7400: holder}, tells: tells}
			r := upnp{connection: &d, local: net.IPv4(192, 168, 1, 2)}
			if err := r.forwardTCP(t.Context(), 7400, like, renewed); (err == nil) != renewed || d.clients[7400] != holder {
				t.Errorf("beside the mapping of %s: %v, from %+v", holder, err, d)
			}
		}
	}
}
