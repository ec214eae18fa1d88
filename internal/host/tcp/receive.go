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
func (s *Socket) receive(c *conn, link net.Conn) {
	defer link.Close()
	var first [len(greeting)]byte
	if _, err := io.ReadFull(link, first[:]); err != nil {
		return
	}
	wellFormed := string(first[:]) == greeting
	for buffer, have := make([]byte, readSize), 0; wellFormed; {
		n, err := link.Read(buffer[have:])
		var rest []byte
		if rest, wellFormed = s.deliver(c, buffer[:have+n]); err != nil {
			return
		}
		have = copy(buffer, rest)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stats.Malformed++
}

// deliver posts the whole frames of some bytes, and returns what follows them.
func (s *Socket) deliver(c *conn, b []byte) (rest []byte, wellFormed bool) {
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
		if !s.awaitRoom(c) {
			return nil, true // the next read fails
		}
		s.post(wire.Datagram{Addr: c.addr, TCP: true, Size: size, Bytes: b[lengthSize:][:size]})
		c.heard, c.asked, c.patience = time.Now(), time.Time{}, helloPatience
		c.mailed, b = c.mailed+size+mailOverhead, b[lengthSize+size:]
	}
	return b, true
}

// awaitRoom returns once a connection may add to the mail, or false if it has ended.
func (s *Socket) awaitRoom(c *conn) bool {
	for !c.removed && c.mailedAt == s.reads && (c.mailed >= connMail || c.mailed > 0 && s.mail.size() >= allMail) {
		s.taken.Wait()
	}
	if c.mailedAt != s.reads {
		c.mailed, c.mailedAt = 0, s.reads
	}
	return !c.removed
}
