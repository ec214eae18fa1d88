package session

import (
	"hash/crc32"
	"net/netip"
)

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
