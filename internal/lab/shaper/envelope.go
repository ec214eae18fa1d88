package shaper

import (
	"encoding/binary"
	"iter"
	"time"

	"github.com/larkcast/larkcast/internal/lab/link"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// A real packet is an envelope: a header, then one or more frames.
//
//	header: run (4 bytes), sending node (4), serial number on this path (4)
//	frame:  modelled arrival in nanoseconds (8), transport and length (2: 2 and 14 bits), the node's datagram
const (
	headerSize = 12
	stampSize  = 10
	lengthBits = 14
	// MinPacket is the real packet that the largest datagram needs.
	MinPacket = headerSize + stampSize + wire.MaxDatagram
)

type header struct{ run, from, serial uint32 }

func (h header) append(b []byte) []byte {
	b = binary.BigEndian.AppendUint32(b, h.run)
	b = binary.BigEndian.AppendUint32(b, h.from)
	return binary.BigEndian.AppendUint32(b, h.serial)
}

// stamp is when and how a datagram arrives.
type stamp struct {
	at time.Duration
	by link.Transport
}

func appendFrame(b []byte, s stamp, datagram []byte) []byte {
	b = binary.BigEndian.AppendUint64(b, uint64(s.at))
	b = binary.BigEndian.AppendUint16(b, uint16(s.by)<<lengthBits|uint16(len(datagram)))
	return append(b, datagram...)
}

// cutHeader splits an envelope into its header and its frames.
func cutHeader(b []byte) (h header, rest []byte, ok bool) {
	if len(b) < headerSize {
		return h, nil, false
	}
	h = header{binary.BigEndian.Uint32(b), binary.BigEndian.Uint32(b[4:]), binary.BigEndian.Uint32(b[8:])}
	return h, b[headerSize:], true
}

// frames yields each frame's stamp and datagram, up to the first that is malformed.
func frames(b []byte) iter.Seq2[stamp, []byte] {
	return func(yield func(stamp, []byte) bool) {
		for len(b) >= stampSize {
			word := binary.BigEndian.Uint16(b[8:])
			s, size := stamp{time.Duration(binary.BigEndian.Uint64(b)), link.Transport(word >> lengthBits)}, int(word&(1<<lengthBits-1))
			if b = b[stampSize:]; size > min(len(b), wire.MaxDatagram) || !yield(s, b[:size]) {
				return
			}
			b = b[size:]
		}
	}
}
