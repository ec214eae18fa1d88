package session

import (
	"encoding/binary"
	"slices"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Reserve takes the counters for n datagrams, and returns them as a run to which the caller adds the messages, with their
// envelopes counted in Size. It returns false if they have to go through Seal.
func (l *Layer) Reserve(s *Session, n int, run *wire.Run) (wire.Datagram, bool) {
	k := s.current
	if k == nil || k.counter >= rekeyAfter {
		return wire.Datagram{}, false
	}
	if k.sealer == nil {
		c, ok := k.cipher.(*noiseCipher)
		if !ok {
			return wire.Datagram{}, false
		}
		k.sealer = &sealer{cipher: c, index: k.remote}
	}
	run.Sealer, run.Counter, run.Lag = k.sealer, k.counter, uint8(l.env.Lag()/lagUnit)
	k.counter += uint32(n)
	s.Sealed = k.counter
	return wire.Datagram{Addr: k.addr, Local: k.source, Size: n * Envelope, Run: run}, true
}

// sealer implements wire.Sealer. It leaves the cipher's scratch alone.
type sealer struct {
	cipher *noiseCipher
	index  uint32
}

func (s *sealer) AppendSealed(b []byte, counter uint32, lag uint8, m wire.Message) []byte {
	const nonceSize = 12
	header := len(b)
	b = append(binary.BigEndian.AppendUint32(appendPrefix(b, kindData, s.index), counter), lag)
	text := len(b)
	b = slices.Grow(wire.Append(b, m), tagSize+nonceSize)
	end := len(b) + tagSize
	nonce := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(b[end:end], 0), counter) // a local would escape
	s.cipher.out.Seal(b[text:text], nonce, b[text:], b[header:text])
	return b[:end]
}
