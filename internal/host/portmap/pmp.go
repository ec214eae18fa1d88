package portmap

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"time"

	natpmp "github.com/jackpal/go-nat-pmp"
)

// pmp speaks NAT-PMP (RFC 6886), which most PCP servers answer too.
type pmp struct{ gateway net.IP }

func (r pmp) client() *natpmp.Client { return natpmp.NewClientWithTimeout(r.gateway, patience/2) }

func (r pmp) forward(_ context.Context, inside uint16, earlier mapping) (mapping, error) {
	address, err := r.client().GetExternalAddress()
	if err != nil {
		return mapping{}, fmt.Errorf("NAT-PMP: %w", err)
	}
	granted, err := r.client().AddPortMappingWithDuration("udp", int(inside), int(cmp.Or(earlier.outside.Port(), inside)), lease)
	if err != nil {
		return mapping{}, fmt.Errorf("NAT-PMP: %w", err)
	}
	if granted.PortMappingLifetimeInSeconds == 0 {
		return mapping{}, errors.New("NAT-PMP: the mapping was granted for no time")
	}
	return mapping{
		router:   r,
		outside:  netip.AddrPortFrom(netip.AddrFrom4(address.ExternalIPAddress), granted.MappedExternalPort),
		lifetime: time.Duration(granted.PortMappingLifetimeInSeconds) * time.Second,
	}, nil
}

func (r pmp) remove(_ context.Context, inside, _ uint16) {
	_, _ = r.client().AddPortMappingWithDuration("udp", int(inside), 0, 0) // otherwise its lease ends it
}

func (r pmp) forwardTCP(ctx context.Context, inside uint16, like mapping, _ bool) error {
	granted, err := r.client().AddPortMappingWithDuration("tcp", int(inside), int(like.outside.Port()), lease)
	if err == nil && granted.MappedExternalPort != like.outside.Port() {
		r.removeTCP(ctx, inside, granted.MappedExternalPort)
		return errors.New("NAT-PMP: the port is taken")
	}
	return err
}

func (r pmp) removeTCP(_ context.Context, inside, _ uint16) {
	_, _ = r.client().AddPortMappingWithDuration("tcp", int(inside), 0, 0) // otherwise its lease ends it
}
