package wire

import "net/netip"

// The messages that keep the routing table.
const (
	TypePing Type = Type(FamilyOverlay)<<4 + iota
	TypePong
	TypeFind
	TypeNodes
	TypeBye
	TypeCheck
	TypeKnock
	TypeKnocked
)

func init() {
	register[Ping]()
	register[Pong]()
	register[Find]()
	register[Nodes]()
	register[Bye]()
	register[Check]()
	register[Knock]()
	register[Knocked]()
}

// ClaimFlags is the yes-or-no part of Claims.
type ClaimFlags uint8

// The flags. Unknown bits are ignored.
const (
	Reachable    ClaimFlags = 1 << iota // strangers can open a session with the sender
	Settled                             // it has finished joining
	Crowded                             // it is near its limit of sessions
	Keep                                // it has the receiver in its table
	Undecided                           // its network is too small to tell whether it is reachable, so try it
	WasReachable                        // it knew the receiver's last run, as reachable at the same address
	WasHidden                           // it knew that run, and not as reachable
)

// Has reports whether a flag is set.
func (f ClaimFlags) Has(flag ClaimFlags) bool { return f&flag != 0 }

// Claims is what a node says of itself.
type Claims struct {
	UpKbit, DownKbit uint32
	Depth            uint8
	Flags            ClaimFlags
	Run              uint16 // drawn anew each time that the node starts
	Digest           uint32 // of the reachable members of its neighbourhood
}

// Ping asks for a Pong.
type Ping struct {
	Nonce  uint16
	Claims Claims
}

// Pong answers a Ping.
type Pong struct {
	Nonce    uint16
	Claims   Claims
	Observed netip.AddrPort // where the Ping's sender is seen to be
}

// Order says which contacts a Find prefers.
type Order uint8

// The orders.
const (
	Closest Order = iota // to the target, by XOR
	Fast                 // a random sample, weighted towards fast uplinks
	Near                 // the same, weighted also towards short round trips from the answering node
)

// Find asks for reachable nodes whose IDs share at least Depth leading bits with Target.
type Find struct {
	Nonce  uint32
	Target uint64
	Depth  uint8
	Order  Order
	Limit  uint8
}

// Contact is hearsay about a node. Only a session with it proves any of this.
type Contact struct {
	Top       uint64 // the leading bits of its ID
	Addr      netip.AddrPort
	Run       uint16 // from its Claims
	UpKbit    uint32
	RTTMillis uint16 // from the node that tells of it
}

// MaxContacts is the most contacts in one Nodes message.
const MaxContacts = 30

// Nodes is one of Parts messages that answer a Find.
type Nodes struct {
	Nonce    uint32
	Parts    uint8
	Contacts []Contact
}

// Bye says that the sender has closed the session.
type Bye struct{}

// Check asks the receiver to have other nodes knock at the sender's address.
type Check struct{}

// Knock asks the receiver to knock at an address, if it has no session there.
type Knock struct{ Addr netip.AddrPort }

// Knocked reports a knock at an address: to the node that asked, and from it to the one being checked.
type Knocked struct{ Addr netip.AddrPort }

// Type implements Message.
func (*Ping) Type() Type { return TypePing }

// Type implements Message.
func (*Pong) Type() Type { return TypePong }

// Type implements Message.
func (*Find) Type() Type { return TypeFind }

// Type implements Message.
func (*Nodes) Type() Type { return TypeNodes }

// Type implements Message.
func (*Bye) Type() Type { return TypeBye }

// Type implements Message.
func (*Check) Type() Type { return TypeCheck }

// Type implements Message.
func (*Knock) Type() Type { return TypeKnock }

// Type implements Message.
func (*Knocked) Type() Type { return TypeKnocked }

func (m *Ping) code(c *coder) {
	u16(c, &m.Nonce)
	m.Claims.codeFields(c)
}

func (m *Pong) code(c *coder) {
	u16(c, &m.Nonce)
	m.Claims.codeFields(c)
	c.addr(&m.Observed)
}

func (m *Find) code(c *coder) {
	u32(c, &m.Nonce)
	u64(c, &m.Target)
	u8(c, &m.Depth)
	u8(c, &m.Order)
	u8(c, &m.Limit)
}

func (m *Nodes) code(c *coder) {
	u32(c, &m.Nonce)
	u8(c, &m.Parts)
	list(c, &m.Contacts, func(c *coder, n *Contact) {
		u64(c, &n.Top)
		c.addr(&n.Addr)
		u16(c, &n.Run)
		varint(c, &n.UpKbit)
		varint(c, &n.RTTMillis)
	})
}

func (*Bye) code(*coder)         {}
func (*Check) code(*coder)       {}
func (m *Knock) code(c *coder)   { c.addr(&m.Addr) }
func (m *Knocked) code(c *coder) { c.addr(&m.Addr) }

func (m *Claims) codeFields(c *coder) {
	varint(c, &m.UpKbit)
	varint(c, &m.DownKbit)
	u8(c, &m.Depth)
	u8(c, &m.Flags)
	u16(c, &m.Run)
	u32(c, &m.Digest)
}

// addr codes an IP address behind its length, then the port. IPv4 has only its four-byte form.
func (c *coder) addr(a *netip.AddrPort) {
	ip, port, length := a.Addr().As16(), a.Port(), uint8(16)
	if a.Addr().Unmap().Is4() {
		length = 4
	}
	u8(c, &length)
	if c.require(length == 4 || length == 16); c.failed {
		return
	}
	c.fixed(ip[16-length:])
	u16(c, &port)
	if c.direction == reading {
		parsed, _ := netip.AddrFromSlice(ip[16-length:])
		c.require(!parsed.Is4In6())
		*a = netip.AddrPortFrom(parsed, port)
	}
}
