package session

import (
	"hash/crc32"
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

const acquaintanceBits = 1 << 15

// acquaintances is the addresses that a NAT in front of either end may still have a mapping for.
// It may mistake a stranger for an acquaintance, never the reverse.
type acquaintances struct{ young, old [acquaintanceBits / 64]uint64 }

func acquaintanceBit(addr netip.AddrPort) (word int, mask uint64) {
	port := uint32(addr.Port())
	if ScopeOf(addr) == Public {
		port = 0 // many NATs let in every port of a host that was sent to
	}
	ip := addr.Addr().As16()
	n := crc32.Update(port, crc32.IEEETable, ip[:]) % acquaintanceBits
	return int(n / 64), 1 << (n % 64)
}

func (a *acquaintances) add(addr netip.AddrPort) {
	word, mask := acquaintanceBit(addr)
	a.young[word] |= mask
}

func (a *acquaintances) has(addr netip.AddrPort) bool {
	word, mask := acquaintanceBit(addr)
	return (a.young[word]|a.old[word])&mask != 0
}

// age forgets the addresses that were not added since the last call.
func (a *acquaintances) age() { *a = acquaintances{old: a.young} }
