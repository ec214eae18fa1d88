package streams

import (
	"context"
	"sync"

	"github.com/quic-go/quic-go"
	"github.com/quic-go/quic-go/qlog"
	"github.com/quic-go/quic-go/qlogwriter"

	"github.com/larkcast/larkcast/internal/core/mesh/overlay"
)

// Windows count bytes, but quic-go keeps each frame by itself, and whatever a peer has not acknowledged. So a peer that
// sends tiny frames, or holds back its acknowledgements, could take a hundred times its window. A meter counts that from QUIC's events.
const (
	// The most memory for all connections, and for one origin's.
	allMemory, originMemory = 96 << 20, 24 << 20
	// What quic-go keeps for a frame: its bookkeeping, and from pooledFrame bytes on a whole buffer.
	frameOverhead, pooledFrame, frameBuffer = 176, 128, 1536
	// The memory of a stream's frames is given back in spans of this many bytes.
	span = 4 << 10
	// reviewStep is how much a connection's memory grows between two looks at the limits.
	reviewStep = 128 << 10
)

// meterKey is the key of a connection's *meter in its context.
type meterKey struct{}

// meter is the memory of one connection. It is the connection's trace.
type meter struct {
	review func() // is called without mu
	dialed bool   // by this end. A caller that aborts has given up its answer, so only a service's aborts are followed.

	mu       sync.Mutex
	streams  map[quic.StreamID]*unread
	unseen   quic.StreamID // the lowest that has not been opened or accepted
	held     int
	inFlight int
	reviewed int        // the least use since the last review
	untold   int        // what has been given back since the last probe
	aborted  []progress // the last maxAborted streams that this end has aborted

	written map[quic.StreamID]*written
}

// unread is the frames of one stream that the application has yet to read.
type unread struct {
	read   int64
	spans  map[int64]int // memory, by the span in which the frames end
	held   int           // in all spans
	closed bool          // or read to its end, so that no more are kept
	end    int64         // where the peer has closed it, and until then 0
	reset  bool          // by the peer, which voids that
}

// add counts a frame, and returns its memory.
func (u *unread) add(f *qlog.StreamFrame) int {
	size := frameOverhead + frameBuffer
	if f.Length < pooledFrame {
		size = frameOverhead + int(f.Length)
	}
	u.spans[(f.Offset+f.Length)/span] += size
	u.held += size
	return size
}

// advance notes that all before an offset has been read, and returns the memory that this gives back.
func (u *unread) advance(to int64) (freed int) {
	for i := u.read / span; i < to/span; i++ {
		freed += u.spans[i]
		delete(u.spans, i)
	}
	u.read, u.held = max(u.read, to), u.held-freed
	return freed
}

func (h *Host) metered(ctx context.Context) context.Context {
	return context.WithValue(ctx, meterKey{}, &meter{
		review: h.reviewMemory, streams: map[quic.StreamID]*unread{}, written: map[quic.StreamID]*written{},
	})
}

func meterOf(ctx context.Context) *meter { return ctx.Value(meterKey{}).(*meter) }

func (m *meter) AddProducer() qlogwriter.Recorder { return m }
func (*meter) Close() error                       { return nil }

// RecordEvent implements qlogwriter.Recorder.
func (m *meter) RecordEvent(event qlogwriter.Event) {
	m.mu.Lock()
	switch e := event.(type) {
	case qlog.PacketReceived:
		for _, f := range e.Frames {
			switch frame := f.Frame.(type) {
			case *qlog.StreamFrame:
				m.keep(frame)
			case *qlog.ResetStreamFrame:
				if u := m.incoming(frame.StreamID); u != nil {
					u.reset = true
				}
			case *qlog.StopSendingFrame:
				if w := m.written[frame.StreamID]; w != nil {
					w.aborted = m.dialed && frame.ErrorCode != codeClosed
				}
			}
		}
	case qlog.PacketSent:
		for _, f := range e.Frames {
			if frame, ok := f.Frame.(*qlog.StreamFrame); ok {
				if w := m.written[frame.StreamID]; w != nil {
					w.onSent(frame)
				}
			}
		}
	case qlog.MetricsUpdated:
		if e.PacketsInFlight > 0 { // zero also stands for no change
			m.inFlight = e.PacketsInFlight * (frameBuffer + frameOverhead)
		}
	}
	use := m.held + m.inFlight
	due := use > m.reviewed+reviewStep
	if due || use < m.reviewed {
		m.reviewed = use
	}
	m.mu.Unlock()
	if due {
		m.review()
	}
}

func (m *meter) keep(f *qlog.StreamFrame) {
	u, end := m.incoming(f.StreamID), f.Offset+f.Length
	if u == nil || u.closed {
		return
	}
	if f.Length > 0 && end > u.read {
		m.held += u.add(f)
	}
	if f.Fin {
		u.end = end
	}
}

// incoming returns a stream that the peer has named, or nil if this end has forgotten it.
func (m *meter) incoming(id quic.StreamID) *unread {
	if id >= m.unseen {
		return m.stream(id)
	}
	return m.streams[id]
}

// atEnd reports whether the peer has closed a stream, and a Read of some more bytes has left nothing of it.
// quic-go no longer says so once the connection has ended.
func (m *meter) atEnd(id quic.StreamID, more int) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	u := m.streams[id]
	return u != nil && u.endsAt(u.read+int64(more))
}

func (u *unread) endsAt(offset int64) bool { return !u.reset && u.end > 0 && offset == u.end }

func (m *meter) stream(id quic.StreamID) *unread {
	if m.streams[id] == nil {
		m.streams[id] = &unread{spans: map[int64]int{}}
	}
	return m.streams[id]
}

func (m *meter) opened(id quic.StreamID, moved chan struct{}) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.stream(id)
	m.written[id] = &written{unread: unread{spans: map[int64]int{}}, moved: moved}
	m.unseen = max(m.unseen, id+1)
}

// read notes what a Read has returned, and reports whether the peer should now be told.
func (m *meter) read(id quic.StreamID, bytes int, ended bool) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	u := m.streams[id]
	if u == nil {
		return false
	}
	freed := u.advance(u.read + int64(bytes))
	m.held, m.untold, u.closed = m.held-freed, m.untold+freed, u.closed || ended
	return m.untold >= tellStep && m.untold-freed < tellStep
}

// closed notes that the application reads no more. quic-go keeps the frames until the peer has ended the stream too.
func (m *meter) closed(s *quic.Stream, aborted bool) {
	id := s.StreamID()
	m.mu.Lock()
	m.stream(id).closed = true
	if aborted && !m.dialed {
		m.aborted = append(m.aborted[max(0, len(m.aborted)+1-maxAborted):], m.progressOf(id))
	}
	m.mu.Unlock()
	s.SetReceiveFinalSizeCallback(func(int64) {
		m.mu.Lock()
		defer m.mu.Unlock()
		for _, size := range m.stream(id).spans {
			m.held -= size
		}
		delete(m.streams, id)
	})
}

func (m *meter) use() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.held + m.inFlight
}

// reviewMemory closes the largest connection of the largest origin, if that origin or all together are over their limit.
func (h *Host) reviewMemory() {
	h.mu.Lock()
	defer h.mu.Unlock()
	all, ofOrigin, of := 0, map[overlay.Origin]int{}, map[*connection]int{}
	for _, c := range h.limits.open {
		if !c.ending {
			of[c] = c.meter.use()
			all += of[c]
			ofOrigin[c.remote.Origin] += of[c]
		}
	}
	var worst *connection
	for c := range of {
		if worst == nil || ofOrigin[c.remote.Origin] > ofOrigin[worst.remote.Origin] || c.remote.Origin == worst.remote.Origin && of[c] > of[worst] {
			worst = c
		}
	}
	if worst != nil && (all > allMemory || ofOrigin[worst.remote.Origin] > originMemory) {
		h.packetConn.count("drop_stream_memory")
		h.evict(worst)
	}
}
