package session

import (
	"net/netip"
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

// carrierNAT is private in effect: providers and VPNs number their insides from it.
var carrierNAT = netip.MustParsePrefix("100.64.0.0/10")

// ScopeOf classifies an address.
func ScopeOf(addr netip.AddrPort) Scope {
	switch ip := addr.Addr(); {
	case addr.Port() == 0:
		return Unusable
	case ip.IsPrivate() || carrierNAT.Contains(ip):
		return Private
	case ip.IsGlobalUnicast():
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
	if addr.Addr().Is4() {
		prefix = ip[12:15]
	}
	s := Subnet(1)
	for _, b := range prefix {
		s = s<<8 | Subnet(b)
	}
	return s
}
