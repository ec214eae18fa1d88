package wire

import "github.com/larkcast/larkcast/internal/proto/block"

// ParitySig is the producer's signature of the root over some parity stripes, for a header that leaves those out.
// The root itself does not travel: it is where the proof of any of the stripes leads.
type ParitySig struct {
	First, End uint16 // the stripes: First up to, but without, End
	Sig        block.Signature
}

// ParitySigSize is the most that one adds to a message.
const ParitySigSize = 3 + 4 + len(block.Signature{})

func optionalParitySig(c *coder, s **ParitySig) {
	present := *s != nil
	if c.flag(&present); !present {
		return
	}
	if c.direction == reading {
		*s = new(ParitySig)
	}
	u16(c, &(*s).First)
	u16(c, &(*s).End)
	c.fixed((*s).Sig[:])
}

func optionalMidstate(c *coder, m *block.Midstate) {
	present := *m != block.Midstate{}
	if c.flag(&present); present {
		c.fixed(m[:])
		c.require(*m != block.Midstate{})
	}
}
