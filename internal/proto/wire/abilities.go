package wire

// Features has a bit for each change that a sender must know its peer to follow, and that is not a
// message type of its own. A bit is never used twice.
type Features uint32

// SaltedPrints says that the node salts the fingerprints in a Digest, a List and their answers with the nonce. Every peer does.
const SaltedPrints Features = 1 << 0

// PassedBlocks says that the node knows of blocks that are passed by their headers: it reads Head.Passes, Entry.Passed and
// List.Bodies, and asks for the bodies that it needs.
const PassedBlocks Features = 1 << 1

// WideBlocks says that the node takes headers of version 3, and blocks of up to 32 MiB.
const WideBlocks Features = 1 << 2

// ServesSibling says that the node takes a handoff for SiblingMembers.
const ServesSibling Features = 1 << 3

// SharedTopics says that the node takes the links of all topics on one connection.
const SharedTopics Features = 1 << 7

// Abilities is what a node understands. Each side of a handshake sends its own. It grows as a message does.
type Abilities struct {
	// Types has bit t%8 of byte t/8 set if the node reads messages of type t.
	Types    [types / 8]byte
	Features Features
}

// AbilitiesSize is the length of this release's Abilities, and the least of any release's.
const AbilitiesSize = types/8 + 4

// OldestRelease names the oldest release with which this one shares a network.
const OldestRelease = "977975b4"

// Oldest returns the Abilities of OldestRelease. A peer that lacks one gets no session, so nothing else checks for them.
func Oldest() Abilities {
	return Abilities{
		Types:    [...]byte{0, 0, 0xff, 0x1f, 0x7f, 0, 0xff, 0x01, 0xff, 0x7f, 0xff, 0x03, 0x3f, 0, 0x07, 0x07},
		Features: SaltedPrints,
	}
}

// Own returns this release's Abilities.
func Own() Abilities {
	a := Abilities{Features: SaltedPrints | PassedBlocks | WideBlocks | ServesSibling | SharedTopics}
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
