package streams

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/quic-go/quic-go"
)

// Each end tells the other how far its application has read, which QUIC does not. So a writer can keep to the reader's
// memory however small its frames are, and a node that stops knows what it would cut off.
const (
	// A Write waits while the stream's unread frames take streamMemory at the peer, and looks again after each writeStep.
	// So all of a connection's streams fit into originMemory, and full frames are held back by the window alone.
	streamMemory, writeStep = originMemory / MaxStreams * 5 / 6, 64 << 10
	// A reader tells whenever it has given back tellStep. An end that waits for that asks at every probeAfter, since probes can be lost.
	tellStep = streamMemory / 5
	// A probe lists up to maxListed streams, and an end follows maxFollowed. Beyond those the oldest count as read.
	maxListed, maxFollowed = 64, 256
	// flushWait is how long a node that stops waits for its peers to read, and flushPoll how often it looks.
	flushWait, flushPoll = 5 * time.Second, 5 * time.Millisecond
)

// ErrUnread stands for what Flush counts.
var ErrUnread = errors.New("closed streams that their peers may not have read whole")

// written is one stream's frames, as the peer's meter has them.
type written struct {
	unread
	framed int64         // where the last frame ends
	size   int64         // once writing has ended, and until then 0
	moved  chan struct{} // holds a token when a Write should look again
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// appendProgress appends the lowest stream that this end has not seen, and then each that it still reads, with how far it has.
func (m *meter) appendProgress(b []byte) []byte {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.untold = 0
	b = binary.AppendUvarint(b, uint64(m.unseen))
	ids := slices.DeleteFunc(slices.Sorted(maps.Keys(m.streams)), func(id quic.StreamID) bool { return m.streams[id].closed })
	for _, id := range ids[max(0, len(ids)-maxListed):] {
		b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(id)), uint64(m.streams[id].read))
	}
	return b
}

// onProgress takes what the peer's appendProgress made. An older one changes nothing.
func (m *meter) onProgress(b []byte) {
	var numbers []int64
	for len(b) > 0 {
		number, size := binary.Uvarint(b)
		if size <= 0 {
			return
		}
		numbers, b = append(numbers, int64(number)), b[size:]
	}
	if len(numbers)%2 == 0 {
		return
	}
	read := map[quic.StreamID]int64{}
	for pair := range slices.Chunk(numbers[1:], 2) {
		read[quic.StreamID(pair[0])] = pair[1]
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.peerTells = true
	for id, w := range m.written {
		if offset, listed := read[id]; listed {
			w.advance(min(offset, w.framed))
		} else if int64(id) < numbers[0] {
			delete(m.written, id)
		}
		signal(w.moved)
	}
}

// hasRoom reports whether the peer has memory for more of a stream.
func (m *meter) hasRoom(id quic.StreamID) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	w := m.written[id]
	if w != nil && !m.peerTells {
		w.advance(w.framed)
	}
	return w == nil || w.held < streamMemory
}

// finished notes that a stream's writing has ended at a size. With 0 the peer is owed nothing.
func (m *meter) finished(id quic.StreamID, size int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if size == 0 || m.written[id] == nil {
		delete(m.written, id)
		return
	}
	if m.written[id].size = size; len(m.written) > maxFollowed {
		delete(m.written, slices.Min(m.owed()))
	}
}

// owed returns the finished streams that the peer may still be reading. The caller holds mu.
func (m *meter) owed() []quic.StreamID {
	return slices.DeleteFunc(slices.Collect(maps.Keys(m.written)), func(id quic.StreamID) bool { return m.written[id].size == 0 })
}

// Flush gives the peers flushWait to read the streams whose writing has ended, since a connection's end takes their unread bytes with it.
// It returns how many may still have some. Services that are apart are left to their own receipts.
func (h *Host) Flush() (unread int) {
	h.mu.Lock()
	all := slices.DeleteFunc(slices.Collect(maps.Values(h.limits.open)), func(c *connection) bool { return c.pool != "" })
	h.mu.Unlock()
	counts := make(chan int)
	for _, c := range all {
		go func() { counts <- c.flush() }()
	}
	for range all {
		unread += <-counts
	}
	return unread
}

func (c *connection) flush() (unread int) {
	m, began := c.meter, time.Now()
	m.mu.Lock()
	defer m.mu.Unlock()
	owed := m.owed()
	for asked := (time.Time{}); len(owed) > 0 && time.Since(began) < flushWait; {
		m.mu.Unlock()
		if time.Since(asked) >= probeAfter {
			asked = time.Now()
			c.ask()
		}
		time.Sleep(flushPoll)
		m.mu.Lock()
		owed = slices.DeleteFunc(owed, func(id quic.StreamID) bool { return m.written[id] == nil || c.Context().Err() != nil })
	}
	for _, id := range owed {
		if w := m.written[id]; w.read < w.size {
			unread++
		}
	}
	return unread
}
