package portmap

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"net/url"
	"strings"
	"time"

	"github.com/huin/goupnp"
	igd "github.com/huin/goupnp/dcps/internetgateway2"
	"github.com/huin/goupnp/httpu"
	"github.com/huin/goupnp/soap"
	"github.com/huin/goupnp/ssdp"
	"github.com/jackpal/gateway"
)

// The error codes of AddPortMapping that another request can get around.
const (
	invalidArguments    = 402 // which some routers say for onlyPermanentLeases
	portTaken           = 718
	onlyPermanentLeases = 725
)

// connection is what a gateway's WANIPConnection and WANPPPConnection services have in common.
type connection interface {
	GetExternalIPAddressCtx(ctx context.Context) (string, error)
	AddPortMappingCtx(ctx context.Context, remote string, outside uint16, protocol string, inside uint16, client string, enabled bool, description string, seconds uint32) error
	GetSpecificPortMappingEntryCtx(ctx context.Context, remote string, outside uint16, protocol string) (inside uint16, client string, enabled bool, description string, seconds uint32, err error)
	DeletePortMappingCtx(ctx context.Context, remote string, outside uint16, protocol string) error
}

// upnp speaks to an Internet Gateway Device.
type upnp struct {
	gateway net.IP
	local   net.IP // this host, as of the last forward
	connection
}

func (r *upnp) forward(ctx context.Context, inside uint16, earlier mapping) (mapping, error) {
	ctx, cancel := context.WithTimeout(ctx, 3*patience)
	defer cancel()
	local, err := gateway.DiscoverInterface()
	if err != nil {
		return mapping{}, err
	}
	r.local = local
	address, err := r.discover(ctx, local)
	if err != nil {
		return mapping{}, fmt.Errorf("UPnP: %w", err)
	}
	// A stop must not cut this short: the router may make a mapping that nobody knows of.
	adding, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*patience)
	defer cancel()
	port, lifetime, err := r.add(adding, local, inside, earlier.outside.Port())
	if err != nil {
		return mapping{}, fmt.Errorf("UPnP: %w", err)
	}
	return mapping{router: r, outside: netip.AddrPortFrom(address, port), lifetime: lifetime}, nil
}

// add maps an outside port, if it can the one that this node has held, which is 0 for none.
func (r *upnp) add(ctx context.Context, local net.IP, inside, held uint16) (outside uint16, lifetime time.Duration, err error) {
	outside, lifetime = cmp.Or(held, inside), lease
	cleared := false
	for range 5 {
		err = r.AddPortMappingCtx(ctx, "", outside, "UDP", inside, local.String(), true, "larkcast", uint32(lifetime/time.Second))
		if err == nil {
			return outside, lifetime, nil
		}
		fault, answered := errors.AsType[*soap.SOAPFaultError](err)
		if !answered {
			continue
		}
		switch code := fault.Detail.UPnPError.Errorcode; {
		case code == onlyPermanentLeases || code == invalidArguments:
			lifetime = 0
		case code == portTaken && !cleared && r.leadsHere(ctx, "UDP", outside, local, inside, outside == held):
			// Some routers take a renewal for a conflict.
			cleared = true
			r.remove(ctx, inside, outside)
		case code == portTaken:
			outside = 1024 + rand.N[uint16](64512)
		}
	}
	return 0, 0, err
}

// leadsHere reports whether an outside port is mapped to this node. If the router does not say, it returns presumed.
func (r *upnp) leadsHere(ctx context.Context, protocol string, outside uint16, local net.IP, inside uint16, presumed bool) bool {
	port, client, _, _, _, err := r.GetSpecificPortMappingEntryCtx(ctx, "", outside, protocol)
	if err != nil {
		return presumed
	}
	return port == inside && local.Equal(net.ParseIP(client))
}

// discover finds the gateway's connected service, and returns its outside address. Any device on the
// LAN can answer a search, so only URLs at the gateway's own address are followed.
func (r *upnp) discover(ctx context.Context, local net.IP) (netip.Addr, error) {
	client, err := httpu.NewHTTPUClientAddr(local.String())
	if err != nil {
		return netip.Addr{}, err
	}
	defer client.Close()
	searching, cancel := context.WithTimeout(ctx, patience+100*time.Millisecond)
	defer cancel()
	answers, err := ssdp.RawSearch(searching, client, ssdp.UPNPRootDevice, 2)
	if err != nil {
		return netip.Addr{}, err
	}
	for _, answer := range answers {
		location, err := answer.Location()
		if err != nil || !r.hosts(location) {
			continue
		}
		root, err := goupnp.DeviceByURLCtx(ctx, location)
		if err != nil {
			continue
		}
		for _, r.connection = range r.connections(root) {
			text, _ := r.GetExternalIPAddressCtx(ctx)
			if address, err := netip.ParseAddr(strings.TrimSpace(text)); err == nil && !address.IsUnspecified() {
				return address, nil
			}
		}
	}
	return netip.Addr{}, errors.New("the gateway offers no connection")
}

func (r *upnp) hosts(u *url.URL) bool { return r.gateway.Equal(net.ParseIP(u.Hostname())) }

func (r *upnp) connections(root *goupnp.RootDevice) (found []connection) {
	root.Device.VisitServices(func(s *goupnp.Service) {
		if !r.hosts(&s.ControlURL.URL) {
			return
		}
		switch client := (goupnp.ServiceClient{SOAPClient: s.NewSOAPClient(), RootDevice: root, Service: s}); s.ServiceType {
		case igd.URN_WANIPConnection_2:
			found = append(found, &igd.WANIPConnection2{ServiceClient: client})
		case igd.URN_WANIPConnection_1:
			found = append(found, &igd.WANIPConnection1{ServiceClient: client})
		case igd.URN_WANPPPConnection_1:
			found = append(found, &igd.WANPPPConnection1{ServiceClient: client})
		}
	})
	return found
}

func (r *upnp) forwardTCP(ctx context.Context, inside uint16, like mapping, held bool) error {
	ctx, cancel := context.WithTimeout(ctx, 2*patience)
	defer cancel()
	outside := like.outside.Port()
	add := func() error {
		return r.AddPortMappingCtx(ctx, "", outside, "TCP", inside, r.local.String(), true, "larkcast", uint32(like.lifetime/time.Second))
	}
	err := add()
	fault, answered := errors.AsType[*soap.SOAPFaultError](err)
	if answered && fault.Detail.UPnPError.Errorcode == portTaken && r.leadsHere(ctx, "TCP", outside, r.local, inside, held) {
		r.removeTCP(ctx, inside, outside)
		return add()
	}
	return err
}

func (r *upnp) remove(ctx context.Context, _, outside uint16)    { r.delete(ctx, "UDP", outside) }
func (r *upnp) removeTCP(ctx context.Context, _, outside uint16) { r.delete(ctx, "TCP", outside) }

func (r *upnp) delete(ctx context.Context, protocol string, outside uint16) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	_ = r.DeletePortMappingCtx(ctx, "", outside, protocol) // otherwise its lease ends it
}
