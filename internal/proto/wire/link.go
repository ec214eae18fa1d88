package wire

// The messages with which a node measures its own link.
const (
	TypeTrain Type = Type(FamilyLink)<<4 + iota
	TypeTrainAsk
	TypeTrainReport
	TypeProbe
	TypeProbeAck
	TypeArrivals
	TypeArrivalsAsk
)

func init() {
	register[Train]()
	register[TrainAsk]()
	register[TrainReport]()
	register[Probe]()
	register[ProbeAck]()
	register[Arrivals]()
	register[ArrivalsAsk]()
}

// Train is one of Count full datagrams that are sent at a pace of Kbit. How fast they arrive is the
// least of that pace, the sender's uplink and the receiver's downlink. One with no Fill ends the train.
type Train struct {
	ID    uint16
	Asked bool // the receiver asked for it, and owes no TrainReport
	Count uint16
	Kbit  uint32
	Fill  []byte
}

// TrainAsk asks for a train of at most Count datagrams, at a pace of at most Kbit.
type TrainAsk struct {
	ID    uint16
	Count uint16
	Kbit  uint32
}

// TrainReport gives the bounds that a train put on its sender's uplink. An UpperKbit of zero is no bound.
type TrainReport struct {
	ID                   uint16
	LowerKbit, UpperKbit uint32
}

// Probe is sent amid bulk data, to see whether it gets through in time.
type Probe struct {
	ID   uint16
	Fill []byte
}

// ProbeAck answers a Probe.
type ProbeAck struct{ ID uint16 }

// MaxArrivalRuns is the most Runs in an Arrivals.
const MaxArrivalRuns = 63

// Arrivals tells a peer which of its latest datagrams came, by their session's counters.
type Arrivals struct {
	// Last is the highest counter that came.
	Last uint32
	// Crowded says that the receiver's own downlink or processor may have lost them.
	Crowded bool
	// Runs counts back from Last: so many came, so many before those are missing, and so on.
	Runs []uint16
}

// ArrivalsAsk asks for an Arrivals soon, even if no other message goes back.
type ArrivalsAsk struct{}

// Type implements Message.
func (*ArrivalsAsk) Type() Type { return TypeArrivalsAsk }

// Type implements Message.
func (*Arrivals) Type() Type { return TypeArrivals }

// Type implements Message.
func (*Train) Type() Type { return TypeTrain }

// Type implements Message.
func (*TrainAsk) Type() Type { return TypeTrainAsk }

// Type implements Message.
func (*TrainReport) Type() Type { return TypeTrainReport }

// Type implements Message.
func (*Probe) Type() Type { return TypeProbe }

// Type implements Message.
func (*ProbeAck) Type() Type { return TypeProbeAck }

func (m *Train) code(c *coder) {
	u16(c, &m.ID)
	c.flag(&m.Asked)
	u16(c, &m.Count)
	u32(c, &m.Kbit)
	c.bytes(&m.Fill)
}

func (m *TrainAsk) code(c *coder) {
	u16(c, &m.ID)
	u16(c, &m.Count)
	u32(c, &m.Kbit)
}

func (m *TrainReport) code(c *coder) {
	u16(c, &m.ID)
	u32(c, &m.LowerKbit)
	u32(c, &m.UpperKbit)
}

func (m *Probe) code(c *coder) {
	u16(c, &m.ID)
	c.bytes(&m.Fill)
}

func (m *ProbeAck) code(c *coder) { u16(c, &m.ID) }

func (m *Arrivals) code(c *coder) {
	varint(c, &m.Last)
	c.flag(&m.Crowded)
	list(c, &m.Runs, varint)
	c.require(len(m.Runs) <= MaxArrivalRuns)
}

func (*ArrivalsAsk) code(*coder) {}
