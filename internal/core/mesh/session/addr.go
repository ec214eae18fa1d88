package session

import (
	"net/netip"
	"slices"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Scope is how widely an address has meaning.
type Scope uint8

// The scopes, narrowest first.
const (
	Unusable Scope = iota // no node can be there
	Loopback
	Link
	Private
	Public
)

// inside has the ranges that the internet does not route, besides the private ones. Providers, VPNs and clusters number
// their insides from them. The ranges for documentation and benchmarks stand for public ones in test networks.
var inside = [...]netip.Prefix{
	netip.MustParsePrefix("0.0.0.0/8"),
	netip.MustParsePrefix("100.64.0.0/10"),  // carriers' NAT
	netip.MustParsePrefix("192.0.0.0/24"),   // DS-Lite and 464XLAT
	netip.MustParsePrefix("240.0.0.0/4"),    // reserved
	netip.MustParsePrefix("64:ff9b:1::/48"), // local NAT64
	netip.MustParsePrefix("fec0::/10"),      // site-local
}

func isInside(ip netip.Addr) bool {
	return ip.IsPrivate() || slices.ContainsFunc(inside[:], func(p netip.Prefix) bool { return p.Contains(ip) })
}

// ScopeOf classifies an address.
func ScopeOf(addr netip.AddrPort) Scope {
	switch ip := wire.Plain(addr).Addr(); {
	case addr.Port() == 0:
		return Unusable
	case ip.IsGlobalUnicast():
		if isInside(ip) {
			return Private
		}
		return Public
	case ip.IsLoopback():
		return Loopback
	case ip.IsLinkLocalUnicast():
		return Link
	}
	return Unusable
}

// Subnet names a public /24 or /48: what one party gets cheaply. It is zero for all other
// addresses, which no limit applies to.
type Subnet uint64

// SubnetOf returns the subnet of an address.
func SubnetOf(addr netip.AddrPort) Subnet {
	if ScopeOf(addr) != Public {
		return 0
	}
	return AnySubnetOf(addr)
}

// AnySubnetOf returns the /24 or /48 of an address, public or not.
func AnySubnetOf(addr netip.AddrPort) Subnet {
	ip := addr.Addr().As16()
	prefix := ip[:6]
	if addr.Addr().Unmap().Is4() {
		prefix = ip[12:15]
	}
	s := Subnet(1)
	for _, b := range prefix {
		s = s<<8 | Subnet(b)
	}
	return s
}
