package wire

import "github.com/larkcast/larkcast/internal/proto/block"

// TypeVolunteer is the message by which a few replicas are picked to save the bodies of rejected blocks.
const TypeVolunteer Type = Type(FamilyChain)<<4 + 0xf

func init() { register[Volunteer]() }

// Volunteer answers a Confirm. The sender would give the receipt if it had the bodies of some blocks that it has
// passed, and offers to fetch them. It repeats that each second.
type Volunteer struct {
	Producer Producer
	Block    block.Ref // of the Confirm
	First    uint64    // the lowest number of those blocks
	// Fetched is how many bytes of that producer's passed blocks the replica has fetched in this run.
	Fetched uint64
	// Picked marks the answer to an offer that is taken up. Others get none.
	Picked bool
}

// Type implements Message.
func (*Volunteer) Type() Type { return TypeVolunteer }

func (m *Volunteer) code(c *coder) {
	u64(c, &m.Producer)
	u64(c, &m.Block)
	varint(c, &m.First)
	varint(c, &m.Fetched)
	c.flag(&m.Picked)
}
