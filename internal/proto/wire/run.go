package wire

// Run is datagrams for one peer whose counters are taken, and which the host has yet to seal. Any goroutine may do that.
type Run struct {
	Sealer Sealer
	// Counter is that of the first datagram. The others have the next ones.
	Counter uint32
	Lag     uint8
	// Messages has one for each datagram. The slice is valid as long as the Datagram's Bytes would be. The data of
	// its shreds is valid until the host lets that memory be used again: see shred.Stock.
	Messages []Message
}

// Sealer is the outgoing keys of one handshake. Several goroutines may use it at once.
type Sealer interface {
	// AppendSealed appends the datagram that carries m. A counter must never be used twice.
	AppendSealed(b []byte, counter uint32, lag uint8, m Message) []byte
}

// Count returns how many datagrams d stands for.
func (d *Datagram) Count() int {
	if d.Run != nil {
		return len(d.Run.Messages)
	}
	return 1
}
