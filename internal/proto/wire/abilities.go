package wire

// Features has a bit for each change that a sender must know its peer to follow, and that is not a
// message type of its own. A bit is never used twice.
type Features uint32

// released has the features of OldestRelease: salted prints, passed blocks, wide blocks, handoffs for a sibling, and shared topics.
const released Features = 0x8f

// Abilities is what a node understands. Each side of a handshake sends its own. It grows as a message does.
type Abilities struct {
	// Types has bit t%8 of byte t/8 set if the node reads messages of type t.
	Types    [types / 8]byte
	Features Features
}

// AbilitiesSize is the length of this release's Abilities, and the least of any release's.
const AbilitiesSize = types/8 + 4

// OldestRelease names the oldest release with which this one shares a network.
const OldestRelease = "dfdd41a6"

// Oldest returns the Abilities of OldestRelease. A peer that lacks one gets no session, so nothing else checks for them.
func Oldest() Abilities {
	return Abilities{
		Types:    [...]byte{0x1e, 0, 0xff, 0x3f, 0x7f, 0, 0xff, 0xc1, 0xff, 0xff, 0xff, 0x7f, 0x3f, 0, 0x07, 0x0f},
		Features: released,
	}
}

// Own returns this release's Abilities.
func Own() Abilities {
	a := Abilities{Features: released}
	for t, known := range blank {
		if known != nil {
			a.Types[t/8] |= 1 << (t % 8)
		}
	}
	return a
}

// Reads reports whether the node understands messages of a type. It would skip any other.
func (a *Abilities) Reads(t Type) bool { return t < types && a.Types[t/8]>>(t%8)&1 == 1 }

// Has reports whether the node has all of some features.
func (a *Abilities) Has(f Features) bool { return a.Features&f == f }

// Covers reports whether the node understands all that another does.
func (a *Abilities) Covers(other *Abilities) bool {
	for i, bits := range other.Types {
		if bits&^a.Types[i] != 0 {
			return false
		}
	}
	return a.Has(other.Features)
}

// Append appends the encoding of a to b.
func (a *Abilities) Append(b []byte) []byte {
	c := coder{direction: writing, buf: b}
	a.code(&c)
	return c.buf
}

// ParseAbilities decodes Abilities, and passes over the fields of later releases.
func ParseAbilities(b []byte) (Abilities, error) {
	var a Abilities
	c := coder{direction: reading, buf: b}
	a.code(&c)
	if c.failed {
		return Abilities{}, ErrMalformed
	}
	return a, nil
}

func (a *Abilities) code(c *coder) {
	c.fixed(a.Types[:])
	u32(c, &a.Features)
}
