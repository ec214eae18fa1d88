// Package portmap asks the home router to forward a UDP port, and the TCP port of that number, by NAT-PMP or UPnP.
package portmap

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/jackpal/gateway"
	"github.com/larkcast/larkcast/internal/core/mesh/session"
	"github.com/larkcast/larkcast/internal/env"
)

const (
	// lease is asked for, so that a mapping does not long outlive a node that was killed. A router may grant less.
	lease = 10 * time.Minute
	// renewEvery is how long a router that has restarted goes without the mapping.
	renewEvery = time.Minute
	// patience is how long the router gets for one request.
	patience = 2 * time.Second
)

var (
	// natBackoff is when the host looks again whether it is behind NAT.
	natBackoff = env.Backoff{First: time.Second, Last: 10 * time.Second}
	// retryBackoff is when a router that maps nothing is asked again.
	retryBackoff = env.Backoff{First: 10 * time.Second, Last: 10 * time.Minute}
)

// router is one protocol's way to a gateway.
type router interface {
	// forward makes a mapping, or renews the earlier one, which may be the zero value.
	forward(ctx context.Context, inside uint16, earlier mapping) (mapping, error)
	remove(ctx context.Context, inside, outside uint16)
	// forwardTCP has the same outside port forwarded for TCP, or else none: peers know only one number. held says that this renews it.
	forwardTCP(ctx context.Context, inside uint16, like mapping, held bool) error
	removeTCP(ctx context.Context, inside, outside uint16)
}

// mapping is a port that a router has said it forwards.
type mapping struct {
	router   router
	outside  netip.AddrPort
	lifetime time.Duration // as granted, or 0 if it is permanent
}

// renewAfter leaves time for a second try before the mapping ends.
func (m mapping) renewAfter() time.Duration {
	if m.lifetime == 0 {
		return renewEvery
	}
	return min(renewEvery, m.lifetime/2)
}

// Mapper keeps one port forwarded while its host is behind NAT.
type Mapper struct {
	Port uint16
	// TCP asks for that port too. The node is reachable without it.
	TCP bool
	// Seen returns the address at which peers see the node, or the zero value.
	Seen func() netip.Addr
	// Mapped is told each new outside address, and the zero value when the mapping is lost.
	Mapped func(netip.AddrPort)
	Log    *slog.Logger

	// routers finds the ways to the gateway. With nil they are those to the host's default gateway.
	routers func() ([]router, error)
	// made is the latest mapping. It is kept while renewals fail, since the router may still have it.
	made    mapping
	told    netip.AddrPort // to Mapped
	madeTCP mapping        // likewise
}

// Run maps the port until ctx ends, and then gives it back. It sends nothing until peers see the
// node at a public IPv4 address that is not the host's own.
func (m *Mapper) Run(ctx context.Context) {
	defer m.release(ctx)
	for wait, retry := natBackoff.First, retryBackoff.First; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(wait):
		}
		if !m.told.IsValid() && !translated(m.Seen()) {
			wait = natBackoff.Next(wait)
		} else if err := m.renew(ctx); err != nil {
			m.Log.Debug("the router forwards no port", "error", err)
			wait, retry = retry, retryBackoff.Next(retry)
		} else {
			wait, retry = m.made.renewAfter(), retryBackoff.First
		}
	}
}

func translated(seen netip.Addr) bool {
	if !public(seen) {
		return false
	}
	own, err := net.InterfaceAddrs()
	return err == nil && !slices.ContainsFunc(own, func(a net.Addr) bool {
		prefix, ok := a.(*net.IPNet)
		return ok && prefix.IP.Equal(seen.AsSlice())
	})
}

func public(a netip.Addr) bool {
	return a.Is4() && session.ScopeOf(netip.AddrPortFrom(a, 1)) == session.Public
}

func (m *Mapper) renew(ctx context.Context) error {
	fresh, err := m.forward(ctx)
	if err == nil {
		m.made = fresh
	}
	if err == nil && !public(fresh.outside.Addr()) {
		m.release(ctx)
		fresh, err = mapping{}, errors.New("the router is itself behind NAT")
	}
	if ctx.Err() == nil && fresh.outside != m.told {
		m.Log.Info("the router's forwarding has changed", "outside", fresh.outside)
		m.told = fresh.outside
		m.Mapped(m.told)
	}
	if err == nil && m.TCP && ctx.Err() == nil {
		m.renewTCP(context.WithoutCancel(ctx)) // or the router may make a mapping that nobody knows of
	}
	return err
}

func (m *Mapper) renewTCP(ctx context.Context) {
	if m.madeTCP.outside.Port() != m.made.outside.Port() {
		m.releaseTCP(ctx)
	}
	if err := m.made.router.forwardTCP(ctx, m.Port, m.made, m.madeTCP.router != nil); err != nil {
		m.Log.Debug("the router forwards no TCP port", "error", err)
	} else {
		m.madeTCP = m.made
	}
}

func (m *Mapper) releaseTCP(ctx context.Context) {
	if m.madeTCP.router != nil {
		m.madeTCP.router.removeTCP(ctx, m.Port, m.madeTCP.outside.Port())
	}
	m.madeTCP = mapping{}
}

// forward looks for the gateway each time, since the host may have moved to another network.
func (m *Mapper) forward(ctx context.Context) (mapping, error) {
	find := m.routers
	if find == nil {
		find = defaultRouters
	}
	routers, err := find()
	for _, r := range routers {
		fresh, refused := r.forward(ctx, m.Port, m.made)
		if refused == nil {
			return fresh, nil
		}
		err = errors.Join(err, refused)
	}
	return mapping{}, err
}

func defaultRouters() ([]router, error) {
	ip, err := gateway.DiscoverGateway()
	if err != nil {
		return nil, err
	}
	return []router{pmp{ip}, &upnp{gateway: ip}}, nil
}

// release removes the mapping, also when the node is stopping.
func (m *Mapper) release(ctx context.Context) {
	if m.made.router != nil {
		m.made.router.remove(context.WithoutCancel(ctx), m.Port, m.made.outside.Port())
	}
	m.made = mapping{}
	m.releaseTCP(context.WithoutCancel(ctx))
}
