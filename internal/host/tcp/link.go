package tcp

import (
	"context"
	"encoding/binary"
	"net"
	"sync"
	"time"
)

const (
	// StallLimit is how long a connection may take none of what is written to it.
	StallLimit = 10 * time.Second
	// DialLimit allows for two lost SYNs.
	DialLimit = 4 * time.Second
	// farewell is how long Close waits for the queues.
	farewell = 100 * time.Millisecond
)

// link is the Link of a Socket: a net.Conn and its goroutines. The Socket's lock guards it.
type link struct {
	socket  *Socket
	conn    *Conn
	stream  net.Conn // nil until it is made
	cancel  context.CancelFunc
	expiry  *time.Timer
	greeted bool // the greeting has been written

	// mailed is the bytes that it has added to the mail since read number mailedAt.
	mailed   int
	mailedAt uint64
}

// newLink begins a connection's life, and runs its work until that returns.
func (s *Socket) newLink(c *Conn, stream net.Conn, work func(context.Context, *link)) *link {
	ctx, cancel := context.WithCancel(s.life)
	l := &link{socket: s, conn: c, stream: stream, cancel: cancel}
	l.expiry = time.AfterFunc(0, l.expire)
	s.routines.Go(func() {
		work(ctx, l)
		s.mu.Lock()
		rest := c.Rest(time.Now())
		s.mu.Unlock()
		select {
		case <-ctx.Done():
		case <-time.After(rest):
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		s.table.Remove(c)
	})
	return l
}

func (s *Socket) accept(stream net.Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	source, known := stream.RemoteAddr().(*net.TCPAddr)
	if !known || s.life.Err() != nil {
		s.closeLater(stream)
		return
	}
	s.table.Accept(time.Now(), source.AddrPort(), func(c *Conn) Link {
		return s.newLink(c, stream, func(_ context.Context, l *link) { s.receive(l, stream) })
	})
}

func (s *Socket) dial(c *Conn) Link {
	return s.newLink(c, nil, func(ctx context.Context, l *link) {
		limited, cancel := context.WithTimeout(ctx, DialLimit)
		stream, err := s.network.Dial(limited, s.Addr().Addr(), c.Addr)
		if cancel(); err == nil {
			l.connected(stream)
			s.receive(l, stream)
		}
	})
}

func (l *link) connected(stream net.Conn) {
	s := l.socket
	s.mu.Lock()
	defer s.mu.Unlock()
	if l.stream = stream; l.conn.removed {
		s.closeLater(stream)
		return
	}
	s.table.Connected(l.conn)
}

func (l *link) expire() {
	s := l.socket
	s.mu.Lock()
	defer s.mu.Unlock()
	if left, kept := s.table.Expire(time.Now(), l.conn); kept {
		l.expiry.Reset(left)
	}
}

// Close implements Link.
func (l *link) Close() {
	l.expiry.Stop()
	l.cancel()
	l.socket.taken.Broadcast()
	if l.stream != nil {
		l.socket.closeLater(l.stream)
	}
}

// closeLater keeps a Close, which waits for the reader and the writer, from holding the lock.
func (s *Socket) closeLater(stream net.Conn) { s.routines.Go(func() { stream.Close() }) }

// Write implements Link.
func (l *link) Write() { l.socket.routines.Go(l.write) }

type writeRoom [len(greeting) + WriteSize + maxFrame]byte

var rooms = sync.Pool{New: func() any { return new(writeRoom) }}

// write empties the connection's queue.
func (l *link) write() {
	room := rooms.Get().(*writeRoom)
	defer rooms.Put(room)
	for {
		frames := l.takeFrames(room[:0])
		if len(frames) == 0 {
			return
		}
		_ = l.stream.SetWriteDeadline(time.Now().Add(StallLimit)) // fails only once closed, as will the write
		if _, err := l.stream.Write(frames); err != nil {
			l.stream.Close() // which ends the reader
			return
		}
	}
}

// takeFrames appends what is to be written next. If that is nothing, the writer must end.
func (l *link) takeFrames(frames []byte) []byte {
	s, now := l.socket, time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.table.Take(now, l.conn, func(f Frame) {
		if !l.greeted {
			l.greeted, frames = true, append(frames, greeting...)
		}
		frames = append(binary.BigEndian.AppendUint16(frames, uint16(f.Size)), f.Bytes...)
	})
	return frames
}
