package wire

// Header is the clear part of a data datagram.
type Header struct {
	Index   uint32 // the receiver's name for the keys
	Counter uint32 // never repeated under those keys
	Lag     uint8  // the sender's, in the session's units
}

// Run is datagrams for one peer whose counters are taken, and which the host has yet to seal. Any goroutine may do that.
type Run struct {
	Sealer Sealer
	// First is the header of the first datagram. The others have the next counters.
	First Header
	// Messages has one for each datagram. The slice is valid as long as the Datagram's Bytes would be. The data of
	// its shreds is valid until the host lets that memory be used again: see shred.Stock.
	Messages []Message
	// Lead is by how many datagrams its manifest may leave ahead of its place, among the runs before it.
	Lead int
}

// Sealer is the outgoing keys of one handshake. Several goroutines may use it at once.
type Sealer interface {
	// AppendSealed appends the datagram that carries m. A counter must never be used twice.
	AppendSealed(b []byte, h Header, m Message) []byte
}

// Count returns how many datagrams d stands for.
func (d *Datagram) Count() int {
	if d.Run != nil {
		return len(d.Run.Messages)
	}
	return 1
}

// Opened is what has been found in a datagram ahead of its turn.
type Opened struct {
	By     any // the keys under which it is authentic
	Header Header
	Text   []byte
	// Shred has Data only if Text is one shred of the greatest length, and nothing else.
	Shred Shred
}

// Set fills in o, and reads a full shred.
func (o *Opened) Set(by any, h Header, text []byte) {
	if o.By, o.Header, o.Text = by, h, text; !o.Shred.readFull(text) {
		o.Shred = Shred{}
	}
}
