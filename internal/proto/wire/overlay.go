package wire

import (
	"net/netip"
	"slices"
)

// The messages that keep the routing table.
const (
	TypePing Type = Type(FamilyOverlay)<<4 + iota
	TypePong
	TypeFind
	TypeNodes
	TypeBye
	TypeCheck
	TypeDialBack
	TypeDialedBack
	TypeChallenge
	TypeResponse
	TypeIntroduce
	TypeIntroduction
	TypeKeepalive
	TypeStopping
)

func init() {
	register[Ping]()
	register[Pong]()
	register[Find]()
	register[Nodes]()
	register[Bye]()
	register[Check]()
	register[DialBack]()
	register[DialedBack]()
	register[Challenge]()
	register[Response]()
	register[Introduce]()
	register[Introduction]()
	register[Keepalive]()
	register[Stopping]()
}

// ClaimFlags is the yes-or-no part of Claims.
type ClaimFlags uint16

// The flags. Unknown bits are ignored.
const (
	Reachable      ClaimFlags = 1 << iota // strangers can open a session with the sender
	Settled                               // it has finished joining
	Crowded                               // it has many sessions, and asks the receiver to prefer others
	Keep                                  // it has the receiver in its table
	Undecided                             // its network is too small to tell whether it is reachable, so try it
	WasReachable                          // it knew the receiver's last run, as reachable at the same address
	WasUnreachable                        // it knew that run, and not as reachable
	Punchable                             // it is behind a NAT that shows every peer the same address
	Private                               // it is behind sentries, and wants to be in no table
	Sentry                                // it is a sentry for the receiver
	Twin                                  // it has seen two runs of the receiver's key take turns
	NewPorts                              // a dial-back from a new port has reached it
	Filtered                              // a flood filter has barred its downlink, so it wants short bursts
	firstUnknownFlag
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
	// Addr is where to dial the sender, if that is not where the receiver sees it.
	Addr netip.AddrPort
	// Links is the sorted tags of the members behind NAT with which a sender behind NAT has a session.
	Links []uint32
	// Silent is the leading ID bits of some peers that have lately stopped answering the sender.
	Silent []uint64
}

// MaxSilent is the most peers in Claims.Silent.
const MaxSilent = 8

// GroupSize is the most members of a group, and MaxLinks the most Links in one Claims. A larger group lets one
// handoff serve more members, and costs each of their routers more flows.
const GroupSize, MaxLinks = 22, 32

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

// Keepalive holds the mapping of its sender's NAT open, and shows that the sender lives. It has no answer.
type Keepalive struct{}

// Order says which contacts a Find prefers. One that is unknown is read as Closest.
type Order uint8

// The orders.
const (
	Closest    Order = iota // to the target, by XOR
	Fast                    // a random sample, weighted towards fast uplinks
	Near                    // the same, weighted also towards short round trips from the answering node
	Punchables              // like Closest, but of Punchable nodes instead of reachable ones
	Missing                 // the dialable nodes that the answering node has lost touch with, whatever the target
	Newcomers               // like Closest, but of peers that have just called, and may not know their reach yet
)

// Find asks for reachable nodes whose IDs share at least Depth leading bits with Target.
type Find struct {
	Nonce  uint32
	Target uint64
	Depth  uint8
	Order  Order
	Limit  uint8
}

// Contact is a referral: what a peer says of another node. Only a session with it proves any of this.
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

// Stopping says that the sender is shutting down, so its silence from now on is no sign of a partition.
type Stopping struct{}

// Check asks the receiver to have other nodes dial back at the sender's address, on another port if Port is not zero.
type Check struct{ Port uint16 }

// DialBack asks the receiver to dial back at a node's address, if it has no session with that node.
type DialBack struct {
	Top  uint64
	Addr netip.AddrPort
}

// DialedBack reports a dial-back: to the node that asked, and from it to the one being checked.
type DialedBack struct{ Top uint64 }

// Challenge is sent to the address that a peer advertises, to see whether the peer is there.
type Challenge struct{ Token uint64 }

// Response answers a Challenge.
type Response struct{ Token uint64 }

// Introduce asks a reachable neighbour to invite a member to punch a hole, or to tell it that its invitation is accepted.
type Introduce struct {
	Top      uint64
	Accepted bool
}

// Introduction passes an Introduce on. Top is now that of the member that sent it.
type Introduction Introduce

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
func (*DialBack) Type() Type { return TypeDialBack }

// Type implements Message.
func (*DialedBack) Type() Type { return TypeDialedBack }

// Type implements Message.
func (*Challenge) Type() Type { return TypeChallenge }

// Type implements Message.
func (*Response) Type() Type { return TypeResponse }

// Type implements Message.
func (*Introduce) Type() Type { return TypeIntroduce }

// Type implements Message.
func (*Introduction) Type() Type { return TypeIntroduction }

// Type implements Message.
func (*Keepalive) Type() Type { return TypeKeepalive }

// Type implements Message.
func (*Stopping) Type() Type { return TypeStopping }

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
	enum(c, &m.Order, Newcomers, Closest)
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

func (*Bye) code(*coder)              {}
func (*Keepalive) code(*coder)        {}
func (*Stopping) code(*coder)         {}
func (m *Check) code(c *coder)        { u16(c, &m.Port) }
func (m *DialedBack) code(c *coder)   { u64(c, &m.Top) }
func (m *Challenge) code(c *coder)    { u64(c, &m.Token) }
func (m *Response) code(c *coder)     { u64(c, &m.Token) }
func (m *Introduction) code(c *coder) { (*Introduce)(m).code(c) }

func (m *DialBack) code(c *coder) {
	u64(c, &m.Top)
	c.addr(&m.Addr)
}

func (m *Introduce) code(c *coder) {
	u64(c, &m.Top)
	c.flag(&m.Accepted)
}

func (m *Claims) codeFields(c *coder) {
	varint(c, &m.UpKbit)
	varint(c, &m.DownKbit)
	u8(c, &m.Depth)
	u16(c, &m.Flags)
	c.ignored = c.ignored || m.Flags >= firstUnknownFlag
	u16(c, &m.Run)
	u32(c, &m.Digest)
	advertised := m.Addr.IsValid()
	c.flag(&advertised)
	if advertised {
		c.addr(&m.Addr)
	}
	list(c, &m.Links, u32[uint32])
	c.require(len(m.Links) <= MaxLinks && slices.IsSorted(m.Links))
	list(c, &m.Silent, u64[uint64])
	c.require(len(m.Silent) <= MaxSilent)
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
