package tcp

import (
	"encoding/binary"
	"io"
	"net"
	"time"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

// greeting begins each direction. Frames follow: a length of two bytes, and that much of a datagram.
const greeting = "larkcast tcp 1\r\n"

const (
	lengthSize = 2
	maxFrame   = lengthSize + wire.MaxDatagram
	// readSize is a connection's buffer.
	readSize = 8 << 10
	// A connection is not read while it has connMail waiting for Read, or has any and all together have allMail.
	// So TCP slows a flood at its source, and each of the others still gets its turn.
	connMail, allMail = 256 << 10, 4 << 20
	// mailOverhead is about what a datagram takes in the mail beside its bytes.
	mailOverhead = 256
)

// mail is the datagrams that wait for Read.
type mail struct {
	letters []letter
	bytes   []byte // of all, in order
}

type letter struct {
	wire.Datagram // without Bytes
	came          time.Time
}

func (m *mail) size() int { return len(m.bytes) + len(m.letters)*mailOverhead }

func (m *mail) emptied() mail { return mail{m.letters[:0], m.bytes[:0]} }

func (m *mail) appendTo(batch []wire.Datagram, now time.Time) []wire.Datagram {
	rest := m.bytes
	for _, l := range m.letters {
		l.Bytes, l.Waited, rest = rest[:l.Size:l.Size], now.Sub(l.came), rest[l.Size:]
		batch = append(batch, l.Datagram)
	}
	return batch
}

// post copies a datagram to the mail.
func (s *Socket) post(d wire.Datagram) {
	s.mail.bytes, d.Bytes = append(s.mail.bytes, d.Bytes...), nil
	s.mail.letters = append(s.mail.letters, letter{d, time.Now()})
	if !s.hasMail.Swap(true) && !s.deaf.Load() {
		s.Wake()
	}
}

// receive reads a connection until it ends.
func (s *Socket) receive(l *link, stream net.Conn) {
	defer stream.Close()
	var first [len(greeting)]byte
	if _, err := io.ReadFull(stream, first[:]); err != nil {
		return
	}
	wellFormed := string(first[:]) == greeting
	for buffer, have := make([]byte, readSize), 0; wellFormed; {
		n, err := stream.Read(buffer[have:])
		var rest []byte
		if rest, wellFormed = s.deliver(l, buffer[:have+n]); err != nil {
			return
		}
		have = copy(buffer, rest)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.table.stats.Malformed++
}

// deliver posts the whole frames of some bytes, and returns what follows them.
func (s *Socket) deliver(l *link, b []byte) (rest []byte, wellFormed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(b) >= lengthSize {
		size := int(binary.BigEndian.Uint16(b))
		if size == 0 || size > wire.MaxDatagram {
			return nil, false
		}
		if len(b) < lengthSize+size {
			break
		}
		if !s.awaitRoom(l) {
			return nil, true // the next read fails
		}
		s.post(wire.Datagram{Addr: l.conn.Addr, TCP: true, Size: size, Bytes: b[lengthSize:][:size]})
		s.table.Heard(time.Now(), l.conn)
		l.mailed, b = l.mailed+size+mailOverhead, b[lengthSize+size:]
	}
	return b, true
}

// awaitRoom returns once a connection may add to the mail, or false if it has ended.
func (s *Socket) awaitRoom(l *link) bool {
	for !l.conn.removed && l.mailedAt == s.reads && (l.mailed >= connMail || l.mailed > 0 && s.mail.size() >= allMail) {
		s.taken.Wait()
	}
	if l.mailedAt != s.reads {
		l.mailed, l.mailedAt = 0, s.reads
	}
	return !l.conn.removed
}
