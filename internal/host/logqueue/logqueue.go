// Package logqueue keeps a log that is slow or broken from holding up the goroutines that write to it.
package logqueue

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxWaiting is how many records may wait for the log, at about half a kilobyte each. Later ones are dropped.
	maxWaiting = 4096
	// flushPatience is how long Flush waits for a log that has stalled.
	flushPatience = time.Second
)

// Handler passes records to another handler in order, on a goroutine that runs only while some wait.
// The values in a record must not change after it is logged.
type Handler struct {
	next  slog.Handler
	queue *queue
}

type queue struct {
	dropped atomic.Uint64

	mu      sync.Mutex
	waiting []entry
	// skipped counts the records that found the queue full, until the log is told of them.
	skipped uint64
	// drained is closed when the goroutine ends. It is nil while none runs.
	drained chan struct{}
}

type entry struct {
	handler slog.Handler
	record  slog.Record
}

// New puts a queue in front of next, unless it has one.
func New(next slog.Handler) *Handler {
	if queued, ok := next.(*Handler); ok {
		return queued
	}
	return &Handler{next: next, queue: new(queue)}
}

// Enabled implements [slog.Handler].
func (h *Handler) Enabled(ctx context.Context, level slog.Level) bool {
	return h.next.Enabled(ctx, level)
}

// WithAttrs implements [slog.Handler].
func (h *Handler) WithAttrs(attrs []slog.Attr) slog.Handler {
	return &Handler{next: h.next.WithAttrs(attrs), queue: h.queue}
}

// WithGroup implements [slog.Handler].
func (h *Handler) WithGroup(name string) slog.Handler {
	return &Handler{next: h.next.WithGroup(name), queue: h.queue}
}

// Handle implements [slog.Handler]. It never waits for the log.
func (h *Handler) Handle(_ context.Context, record slog.Record) error {
	q := h.queue
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.waiting) == maxWaiting {
		q.skipped++
		q.dropped.Add(1)
		return nil
	}
	q.waiting = append(q.waiting, entry{h.next, record.Clone()})
	if q.drained == nil {
		q.drained = make(chan struct{})
		go q.drain(h.next)
	}
	return nil
}

// Dropped counts the records that found the queue full, or that the log failed to write.
func (h *Handler) Dropped() uint64 { return h.queue.dropped.Load() }

// Flush waits until no record waits, or for a second if the log has stalled.
func (h *Handler) Flush() {
	h.queue.mu.Lock()
	drained := h.queue.drained
	h.queue.mu.Unlock()
	if drained == nil {
		return
	}
	select {
	case <-drained:
	case <-time.After(flushPatience):
	}
}

// drain writes records until none waits. It tells log of those that were skipped.
func (q *queue) drain(log slog.Handler) {
	for {
		next, ok := q.take(log)
		if !ok {
			return
		}
		if next.handler.Handle(context.Background(), next.record) != nil {
			q.dropped.Add(1)
		}
	}
}

// take returns the next record to write. With none left, it marks the goroutine as ended.
func (q *queue) take(log slog.Handler) (entry, bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	switch {
	case len(q.waiting) > 0:
		next := q.waiting[0]
		q.waiting = q.waiting[1:]
		return next, true
	case q.skipped > 0:
		record := slog.NewRecord(time.Now(), slog.LevelWarn, "the log was too slow, so lines were dropped", 0)
		record.AddAttrs(slog.Uint64("lines", q.skipped))
		q.skipped = 0
		return entry{log, record}, true
	}
	close(q.drained)
	q.waiting = nil
	q.drained = nil
	return entry{}, false
}
