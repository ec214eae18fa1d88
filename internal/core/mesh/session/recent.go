package session

import (
	"hash/crc32"
	"net/netip"
)

const recentBits = 1 << 15

// recentAddrs is the addresses that a NAT in front of either end may still have a mapping for.
// It may mistake a stranger for one of them, never the reverse.
type recentAddrs struct{ young, old [recentBits / 64]uint64 }

// widened returns the address without its port, if it is public. Many NATs let in every port of a host that was sent to.
func widened(addr netip.AddrPort) netip.AddrPort {
	if ScopeOf(addr) == Public {
		return netip.AddrPortFrom(addr.Addr(), 0)
	}
	return addr
}

func recentBit(addr netip.AddrPort) (word int, mask uint64) {
	ip := addr.Addr().As16()
	n := crc32.Update(uint32(addr.Port()), crc32.IEEETable, ip[:]) % recentBits
	return int(n / 64), 1 << (n % 64)
}

func (a *recentAddrs) add(addr netip.AddrPort) {
	for _, form := range [...]netip.AddrPort{addr, widened(addr)} {
		word, mask := recentBit(form)
		a.young[word] |= mask
	}
}

func (a *recentAddrs) has(addr netip.AddrPort) bool { return a.hasPort(widened(addr)) }

// hasPort is has for a NAT that tells all ports apart.
func (a *recentAddrs) hasPort(addr netip.AddrPort) bool {
	word, mask := recentBit(addr)
	return (a.young[word]|a.old[word])&mask != 0
}

// age forgets the addresses that were not added since the last call.
func (a *recentAddrs) age() { *a = recentAddrs{old: a.young} }
