package streams

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/quic-go/quic-go"
	"github.com/quic-go/quic-go/qlog"
)

// Each end tells the other how far its application has read, which QUIC does not. So a writer can keep to the reader's
// memory however small its frames are, and a node that stops knows what it would cut off.
const (
	// A Write waits while the stream's unread frames take streamMemory at the peer, and looks again after each writeStep.
	// So all of a connection's streams fit into originMemory, and full frames are held back by the window alone.
	streamMemory, writeStep = originMemory / MaxStreams * 5 / 6, 64 << 10
	// A reader tells whenever it has given back tellStep. An end that waits for that asks at every probeAfter, since probes can be lost.
	tellStep = streamMemory / 5
	// A probe lists up to maxListed streams, and an end follows maxFollowed. Beyond those the empty ones count as read, and then the oldest.
	maxListed, maxFollowed = 64, 256
	// It also lists the last maxAborted that this end has aborted, so that their writers know whether anything was unread.
	maxAborted = MaxStreams
	// flushWait is how long a node that stops waits for its peers to read, and flushPoll how often it looks.
	// The node's own readers are away meanwhile, so it leaves most of the votes' window for a restart.
	flushWait, flushPoll = 2 * time.Second, 5 * time.Millisecond
)

// ErrUnread stands for what Flush counts.
var ErrUnread = errors.New("closed streams that their peers may not have read whole")

// written is one stream's frames, as the peer's meter has them.
type written struct {
	unread
	framed  int64         // where the last frame ends
	sent    time.Time     // when that left, or writing ended
	size    int64         // once writing has ended, and until then 0
	moved   chan struct{} // holds a token when a Write should look again
	aborted bool          // by the peer. One that closes a stream has taken what it wanted.
	ended   bool          // the peer has said that it has all, and the end too
}

// onSent takes a frame that has left.
func (w *written) onSent(f *qlog.StreamFrame) {
	if end := f.Offset + f.Length; end > w.framed {
		w.framed = end
		w.add(f)
	}
	w.sent = time.Now()
}

// progress is how far a stream has been read.
type progress struct {
	id   quic.StreamID
	read int64
}

func (p progress) appendTo(b []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(b, uint64(p.id)), uint64(p.read))
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// progressOf counts an end that is read, or is all that is left to read, as one byte more. The caller holds mu.
func (m *meter) progressOf(id quic.StreamID) progress {
	u := m.stream(id)
	if u.endsAt(max(u.read, greetingSize)) {
		return progress{id, u.end + 1}
	}
	return progress{id, u.read}
}

// appendProgress appends the lowest stream that this end has not seen, and then each that it still reads or has aborted, with how far it has read.
func (m *meter) appendProgress(b []byte) []byte {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.untold = 0
	b = binary.AppendUvarint(b, uint64(m.unseen))
	ids := slices.DeleteFunc(slices.Sorted(maps.Keys(m.streams)), func(id quic.StreamID) bool { return m.streams[id].closed })
	for _, id := range ids[max(0, len(ids)-maxListed):] {
		b = m.progressOf(id).appendTo(b)
	}
	for _, p := range m.aborted {
		b = p.appendTo(b)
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
	for id, w := range m.written {
		if offset, listed := read[id]; listed {
			w.advance(min(offset, w.framed))
			w.ended = w.ended || offset > w.framed
		} else if int64(id) < numbers[0] && (!w.aborted || w.size > 0 && !w.lacksBytes()) {
			delete(m.written, id)
		}
		signal(w.moved)
	}
}

// farewellText begins the reason with which a connection is closed. The progress follows there, since a last probe would not leave.
const farewellText = "it was unused, a node has stopped, or their session has ended; read: "

func (m *meter) farewell() string {
	const room = 1000 // in one packet
	read := base64.RawStdEncoding.EncodeToString(m.appendProgress(nil))
	if len(read) > room {
		return farewellText
	}
	return farewellText + read
}

func (m *meter) onFarewell(reason string) {
	text, ok := strings.CutPrefix(reason, farewellText)
	if read, err := base64.RawStdEncoding.DecodeString(text); ok && err == nil {
		m.onProgress(read)
	}
}

// hasRoom reports whether the peer has memory for more of a stream.
func (m *meter) hasRoom(id quic.StreamID) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	w := m.written[id]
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
	if m.written[id].size, m.written[id].sent = size, time.Now(); len(m.written) > maxFollowed {
		owed := slices.Sorted(slices.Values(m.owed()))
		delete(m.written, owed[max(0, slices.IndexFunc(owed, func(id quic.StreamID) bool { return m.written[id].size == greetingSize }))])
	}
}

// owed returns the finished streams that the peer may still be reading. The caller holds mu.
func (m *meter) owed() []quic.StreamID {
	return slices.DeleteFunc(slices.Collect(maps.Keys(m.written)), func(id quic.StreamID) bool { return m.written[id].size == 0 })
}

// owedNow is owed for a caller that does not hold mu.
func (m *meter) owedNow() []quic.StreamID {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.owed()
}

// Flush gives the peers flushWait to read the streams whose writing has ended, since a connection's end takes their unread bytes with it.
// It returns how many may still have some, with those whose connections ended within lingerFor.
// Services that are apart are left to their own receipts.
func (h *Host) Flush() (unread int) {
	h.mu.Lock()
	all := slices.DeleteFunc(slices.Collect(maps.Values(h.limits.open)), func(c *connection) bool { return c.pool != ordinary })
	h.mu.Unlock()
	var waits sync.WaitGroup
	for _, c := range all {
		waits.Go(c.flush)
	}
	waits.Wait()
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, c := range h.limits.open {
		unread += c.unread()
	}
	return unread + h.cutOff.add(0)
}

// flush waits for the streams that are owed now.
func (c *connection) flush() {
	m, began := c.meter, time.Now()
	owed := m.owedNow()
	var asked time.Time
	for slices.ContainsFunc(owed, m.worthWaiting) && c.Context().Err() == nil && time.Since(began) < flushWait {
		if time.Since(asked) >= probeAfter {
			asked = time.Now()
			c.ask()
		}
		time.Sleep(flushPoll)
	}
}

func (m *meter) worthWaiting(id quic.StreamID) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	w := m.written[id]
	return w != nil && !w.aborted && !w.ended
}

// lacksBytes reports whether the peer has yet to say that it has read all of a finished stream.
func (w *written) lacksBytes() bool { return w.size > greetingSize && w.read < w.size }

// lacksEnd is lacksBytes for the stream's end.
func (w *written) lacksEnd() bool { return w.size > 0 && !w.aborted && !w.ended }

// unread counts the streams for which Flush answers, and of which the peer lacks bytes or awaits the end.
func (c *connection) unread() (count int) {
	closed, ok := errors.AsType[*quic.ApplicationError](context.Cause(c.Context()))
	peerLeft := ok && closed.Remote
	if peerLeft {
		c.meter.onFarewell(closed.ErrorMessage)
	}
	c.meter.mu.Lock()
	defer c.meter.mu.Unlock()
	for _, w := range c.meter.written {
		awaitsEnd := w.lacksEnd() && !peerLeft
		if c.pool == ordinary && (w.lacksBytes() || awaitsEnd) && (!w.aborted || time.Since(w.sent) < lingerFor) {
			count++
		}
	}
	return count
}

// writeOff moves the finished streams of a connection that is gone into the host's count. The caller holds the host's mutex.
func (c *connection) writeOff() {
	c.host.cutOff.add(c.unread())
	c.meter.mu.Lock()
	defer c.meter.mu.Unlock()
	for _, id := range c.meter.owed() {
		delete(c.meter.written, id)
	}
}

// recent is a sum that is forgotten once nothing has been added for lingerFor.
type recent struct {
	sum int
	at  time.Time
}

func (r *recent) add(n int) int {
	if time.Since(r.at) > lingerFor {
		r.sum = 0
	}
	if n > 0 {
		r.sum, r.at = r.sum+n, time.Now()
	}
	return r.sum
}
