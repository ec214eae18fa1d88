package health

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/bulk/latency"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

const (
	// A sample is taken every sampleEvery and the last samplesKept stay, so that "lately" in a note
	// is about the last minute.
	sampleEvery = 10 * time.Second
	samplesKept = 6
	// Up to lateLogBurst late blocks are logged at once, and lateLogRate a second after that.
	lateLogBurst = 50
	lateLogRate  = 1
)

// latencyBounds ends at the retention window, so that a quantile of very late blocks is not cut short.
var latencyBounds = []float64{0.025, 0.05, 0.1, 0.2, 0.3, 0.4, 0.5, 0.75, 1, 1.5, 2, 2.5, 3, 4, 5, 7.5, 10, 20, 30, 60, 120, 300, 900, 3600}

// lateBecause explains the cause that took most of a late block's time.
var lateBecause = [latency.Causes]string{
	latency.Unheard:  "no word of it reached this node: its producer was slow, the network was slow or cut, or this machine slept",
	latency.Limited:  "its producer was over its rate or its share of the disk",
	latency.Paused:   "this node was paused, and did not read its socket",
	latency.Deferred: "the application deferred it",
	latency.Transfer: "its body was slow to arrive",
	latency.Disk:     "the disk was slow, full or failing",
	latency.CPU:      "this node waited for a processor: its machine is busy, or its CPU quota is too small",
}

// Monitor measures for operators what the protocol has no need to. It belongs to the driver's owner.
type Monitor struct {
	key     ident.Key
	observe func() Node
	env     *env.Env

	latency Histogram
	late    [latency.Causes]uint64
	lateLog env.Bucket
	// unlogged counts the late blocks that had no line of their own, and summed those of them that a line has summed up.
	unlogged, summed uint64

	savedBlocks, savedBytes uint64
	fetchedBefore           uint64 // blocks fetched before the node last fell behind
	samples                 []*Report

	twinUntil env.Time // until when the status says that the node's key has signed elsewhere
}

// NewMonitor begins to sample the node with a key. It calls observe for each report.
func NewMonitor(e *env.Env, key ident.Key, observe func() Node) *Monitor {
	m := &Monitor{env: e, key: key, observe: observe, latency: Histogram{Within: make([]uint64, len(latencyBounds))}}
	e.Every(sampleEvery, m.sample)
	return m
}

// Saved counts a block that is on disk, however it came.
func (m *Monitor) Saved(h *block.Header) {
	m.savedBlocks++
	m.savedBytes += uint64(h.Size)
}

// Timed counts a live block, and logs it if it is late.
func (m *Monitor) Timed(t latency.Timing) {
	h, took := t.Header, t.Took.Seconds()
	m.noteTwin(t)
	m.latency.Count++
	m.latency.SumSeconds += took
	for i, bound := range latencyBounds {
		if took <= bound {
			m.latency.Within[i]++
		}
	}
	if took <= lateBlock {
		m.env.Log.Debug("block saved", "producer", h.Producer, "seq", h.Seq, "size", h.Size, "seconds", took)
		return
	}
	cause := t.Cause()
	m.late[cause]++
	if !m.lateLog.Take(m.env.Now(), 1, lateLogRate, lateLogBurst) {
		m.unlogged++
		return
	}
	rounded := func(d time.Duration) float64 { return float64(d.Milliseconds()) / 1000 }
	m.env.Log.Warn("late block", "producer", h.Producer, "seq", h.Seq, "size", h.Size, "seconds", rounded(t.Took),
		"cause", cause.String(), "cause_seconds", rounded(t.Spent[cause]), "why", lateBecause[cause],
		"via", string(t.Via), "witnesses", t.Witnesses)
}

func (m *Monitor) lateBlocks() LateBlocks {
	late := LateBlocks{ByCause: map[string]uint64{}, NotLogged: m.unlogged}
	for cause := range latency.Causes {
		late.ByCause[cause.String()] = m.late[cause]
	}
	return late
}

// sumUpUnlogged logs how many late blocks have had no line since its last call.
func (m *Monitor) sumUpUnlogged() {
	if m.unlogged > m.summed {
		m.env.Log.Warn("more blocks were late than are logged", "not_logged", m.unlogged-m.summed)
		m.summed = m.unlogged
	}
}

func (m *Monitor) sample() {
	m.sumUpUnlogged()
	now := m.Report()
	m.logNewNotes(now)
	m.samples = env.AppendLatest(m.samples, samplesKept, now)
}

// logNewNotes warns of each finding that two samples in a row have and the one before them lacks.
// One that comes and goes, as at every start, is not worth a warning.
func (m *Monitor) logNewNotes(now *Report) {
	had := func(samplesAgo int, note Note) bool {
		i := len(m.samples) - samplesAgo
		return i >= 0 && slices.ContainsFunc(m.samples[i].Notes, func(n Note) bool { return n.Code == note.Code })
	}
	for _, note := range now.Notes {
		if had(1, note) && !had(2, note) {
			m.env.Log.Warn(note.Text, "note", note.Code)
		}
	}
}

// earlier returns the status of about a minute ago, which for a young node is all zeros.
func (m *Monitor) earlier() *Report {
	if len(m.samples) < samplesKept {
		return new(Report)
	}
	return m.samples[0]
}
