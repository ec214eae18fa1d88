package latency

import (
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// maxRemembered bounds the saved blocks whose time of publishing is kept, to tell peers.
	maxRemembered = 4096
	// outvoting is the number of witnesses from which on the others outvote one lie.
	outvoting = 3
	// margin allows for the error of two estimates, where one is checked against the other.
	margin = 250 * time.Millisecond
	// minPause is the wait in the socket from which on the node counts as not having run.
	minPause = 250 * time.Millisecond
	// On a node that lags, a wait of over minStarved is for a processor, and a pause is longer by lagsInWait lags.
	minStarved, lagsInWait = 10 * time.Millisecond, 4
	// maxStarved bounds the waits for a processor that are kept. Under a quota they cover about a minute.
	maxStarved = 512
	// lagsInWrite is about how often a write and its sync block, and then need a processor again. More
	// overlooks a slower disk on a node that lags.
	lagsInWrite = 4
)

// Meter is what one node knows for timing all its blocks.
type Meter struct {
	env     *env.Env
	started env.Time
	zeroMs  uint32 // of the clock in this run's stamps
	paths   peer.Slot[path]

	published map[block.Ref]Estimate
	order     []block.Ref // of published, oldest first

	// The latest times in which the node did not run, and in which its disk refused blocks.
	paused, diskFailed interval
	// starved is the latest times in which datagrams waited for a processor, oldest first.
	starved []interval
}

// NewMeter returns the meter of a node that is starting.
func NewMeter(e *env.Env) *Meter {
	return &Meter{
		env: e, started: e.Now(),
		zeroMs:    uint32(e.Wall().UnixNano()), // any number that differs from run to run
		published: map[block.Ref]Estimate{},
	}
}

func (m *Meter) clockMs(t env.Time) uint32 { return m.zeroMs + uint32(t.Milliseconds()) }

// Stamp returns the stamp of a message that leaves now, about a block whose time of publishing may be known.
func (m *Meter) Stamp(published env.Time, known bool) wire.Stamp {
	now := m.env.Now()
	stamp := wire.Stamp{SentMs: m.clockMs(now), AgeMs: wire.NoAge}
	if known {
		age := (now - published).Round(time.Millisecond)
		stamp.AgeMs = uint32(min(age.Milliseconds(), wire.NoAge-1))
	}
	return stamp
}

// Hear takes the stamp of a message that has waited in the socket, for the trace of its block. The
// trace is nil if the block is not awaited: the stamp still tells of the path. It returns how long the message stood in queues.
func (m *Meter) Hear(from *peer.Peer, stamp wire.Stamp, waited time.Duration, t *Trace) (queued time.Duration) {
	arrived := m.env.Now() - waited
	offset := m.clockMs(arrived) - stamp.SentMs
	if m.paths.Find(from) == nil {
		*m.paths.Of(from) = newPath(arrived, offset)
	}
	queued = m.paths.Of(from).queued(arrived, offset)
	sent := arrived - from.RTT/2 - queued
	if t != nil && stamp.AgeMs != wire.NoAge {
		published := sent - time.Duration(stamp.AgeMs)*time.Millisecond
		// A path that is as new as the block may never have been seen empty. Its queue then makes the block seem younger.
		if m.paths.Of(from).opened >= t.Heard-margin {
			queued += t.behindEarliest(published)
		}
		t.add(report{from, published})
	}
	return queued
}

// Live reports whether a block was published while this node was running.
func (m *Meter) Live(published env.Time) bool { return published >= m.started }

// Remember keeps the time at which a saved block was published, under the names that peers and its successor use.
func (m *Meter) Remember(h *block.Header, published Estimate) {
	names := [...]block.Ref{h.Ref(), h.Lineage()}
	for _, name := range names {
		if len(m.order) == maxRemembered*len(names) {
			delete(m.published, m.order[0])
			m.order = m.order[1:]
		}
		m.published[name] = published
		m.order = append(m.order, name)
	}
}

// Recall returns what Remember was told of a block.
func (m *Meter) Recall(ref block.Ref) (published env.Time, known bool) {
	estimate, known := m.published[ref]
	return estimate.At, known
}

// Earliest returns the time before which a block cannot have been published: that of its predecessor.
// It sets no bound that a single peer could have chosen, or one lie would pass on to every later block.
func (m *Meter) Earliest(h *block.Header) env.Time {
	before := m.published[h.Parent]
	if before.Witnesses < outvoting {
		return -env.Never
	}
	return before.At - margin
}

// Waited notes how long any datagram has waited in the socket.
func (m *Meter) Waited(waited time.Duration) {
	if waited <= minStarved {
		return
	}
	now, lag := m.env.Now(), m.env.Lag()
	last := len(m.starved) - 1
	switch {
	case waited >= minPause+lagsInWait*lag:
		m.paused.extend(now-waited, now)
	case lag == 0:
	case last >= 0 && now-waited <= m.starved[last].to:
		m.starved[last].to = now
	default:
		m.starved = env.AppendLatest(m.starved, maxStarved, interval{now - waited, now})
	}
}

// starvedIn returns how much of a span the node waited for a processor.
func (m *Meter) starvedIn(span interval) (total time.Duration) {
	for _, wait := range m.starved {
		total += span.overlap(wait)
	}
	return total
}

// WriteWait returns how much of a write's time is put down to the processor, on a node with some lag.
func WriteWait(lag time.Duration) time.Duration { return lagsInWrite * lag }

// DiskFailing notes that the disk has been refusing blocks since the given time.
func (m *Meter) DiskFailing(since env.Time) { m.diskFailed.extend(since, m.env.Now()) }
