package fabric

import "net/netip"

const deviceName = "lark0"

// Kernel is the set-up of one node's namespace.
type Kernel struct {
	Address       netip.Addr
	MTU           int
	Sysctls       map[string]string // under net.ipv4
	InitialWindow int               // TCP's, in segments
	PaceMbit      float64           // if not zero, the node's own queue lets packets out at this rate
}
