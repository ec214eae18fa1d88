package wire

import "github.com/larkcast/larkcast/internal/proto/ident"

// The messages with which nodes find who offers a service. A service is named by 64 bits of its name's hash.
const (
	TypeProvide Type = Type(FamilyStreams)<<4 + 8 + iota
	TypeFindProviders
	TypeProviders
	TypeWithdraw
)

// MaxProviders is the most keys in one answer.
const MaxProviders = 16

func init() {
	register[Provide]()
	register[FindProviders]()
	register[Providers]()
	register[Withdraw]()
}

// Provide asks its receiver to name the sender as a provider of a service.
type Provide struct{ Service uint64 }

// Withdraw takes a Provide back.
type Withdraw struct{ Service uint64 }

// FindProviders asks for providers of a service.
type FindProviders struct {
	Nonce   uint32
	Service uint64
}

// Providers answers FindProviders.
type Providers struct {
	Nonce uint32
	Self  bool // the sender offers the service
	Keys  []ident.Key
}

// Type implements Message.
func (*Provide) Type() Type { return TypeProvide }

// Type implements Message.
func (*FindProviders) Type() Type { return TypeFindProviders }

// Type implements Message.
func (*Providers) Type() Type { return TypeProviders }

// Type implements Message.
func (*Withdraw) Type() Type { return TypeWithdraw }

func (m *Withdraw) code(c *coder) { u64(c, &m.Service) }

func (m *Provide) code(c *coder) { u64(c, &m.Service) }

func (m *FindProviders) code(c *coder) {
	u32(c, &m.Nonce)
	u64(c, &m.Service)
}

func (m *Providers) code(c *coder) {
	u32(c, &m.Nonce)
	c.flag(&m.Self)
	list(c, &m.Keys, func(c *coder, key *ident.Key) { c.fixed(key[:]) })
}
