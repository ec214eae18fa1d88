package wire

// The messages with which a node measures its own link.
const (
	TypeTrain Type = Type(FamilyLink)<<4 + iota
	TypeTrainAsk
	TypeTrainRate
	TypeMark
	TypeMarkSeen
)

func init() {
	register[Train]()
	register[TrainAsk]()
	register[TrainRate]()
	register[Mark]()
	register[MarkSeen]()
}

// Train is one of a run of full datagrams that are sent with no pause. How fast they arrive is the
// slower of the sender's uplink and the receiver's downlink.
type Train struct {
	Asked bool // the receiver asked for it, and owes no TrainRate
	Last  bool
	Fill  []byte
}

// TrainAsk asks for a train of Count datagrams.
type TrainAsk struct{ Count uint16 }

// TrainRate tells how fast a train arrived.
type TrainRate struct{ Kbit uint32 }

// Mark is sent amid bulk data, to see whether that is piling up on the way.
type Mark struct{ ID uint16 }

// MarkSeen tells when a Mark arrived, in microseconds of its receiver's clock, which wraps.
type MarkSeen struct {
	ID    uint16
	Clock uint32
}

// Type implements Message.
func (*Train) Type() Type { return TypeTrain }

// Type implements Message.
func (*TrainAsk) Type() Type { return TypeTrainAsk }

// Type implements Message.
func (*TrainRate) Type() Type { return TypeTrainRate }

// Type implements Message.
func (*Mark) Type() Type { return TypeMark }

// Type implements Message.
func (*MarkSeen) Type() Type { return TypeMarkSeen }

func (m *Train) code(c *coder) {
	c.flag(&m.Asked)
	c.flag(&m.Last)
	c.rest(&m.Fill)
}

func (m *TrainAsk) code(c *coder) { u16(c, &m.Count) }

func (m *TrainRate) code(c *coder) { u32(c, &m.Kbit) }

func (m *Mark) code(c *coder) { u16(c, &m.ID) }

func (m *MarkSeen) code(c *coder) {
	u16(c, &m.ID)
	u32(c, &m.Clock)
}
