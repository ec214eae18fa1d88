package httpapi

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"
)

// heartbeat is how often a stream gets a comment, by which each end notices that the other has gone.
const heartbeat = 15 * time.Second

// maxGathered is the longest text that is worth a second copy, to save system calls.
const maxGathered = 64 << 10

// events gathers server-sent events for one write.
type events struct{ text []byte }

// reset empties the text. It lets go of a large event's memory, which the stream would otherwise keep until it ends.
func (e *events) reset() {
	e.text = e.text[:0]
	if cap(e.text) > 2*maxGathered {
		e.text = nil
	}
}

// add appends an event. The name and the ID hold no line break.
func (e *events) add(name, id string, data any) {
	line, err := json.Marshal(data)
	if err != nil {
		panic(err) // the API's own types always encode
	}
	e.text = fmt.Appendf(e.text, "event: %s\n", name)
	if id != "" {
		e.text = fmt.Appendf(e.text, "id: %s\n", id)
	}
	e.text = fmt.Appendf(e.text, "data: %s\n\n", line)
}

// serveEvents streams what next gathers, until next fails or the client goes. A slow client holds
// up only this goroutine.
func serveEvents(w http.ResponseWriter, r *http.Request, next func(context.Context, *events) error) error {
	w.Header().Set("Content-Type", "text/event-stream")
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("X-Accel-Buffering", "no") // or nginx holds events back until its buffer is full
	var out events
	control := http.NewResponseController(w)
	write := func() error {
		_, err := w.Write(out.text)
		return errors.Join(err, control.Flush())
	}
	send := func() error {
		defer out.reset()
		if len(out.text) > maxGathered {
			return write()
		}
		return inOneWrite(r, write)
	}
	for send() == nil && r.Method != http.MethodHead {
		ctx, cancel := context.WithTimeout(r.Context(), heartbeat)
		var err error
		for err == nil {
			err = next(ctx, &out)
			if len(out.text) > 0 && send() != nil {
				err = context.Canceled
			}
		}
		cancel()
		if !errors.Is(err, context.DeadlineExceeded) {
			break
		}
		out.text = append(out.text, ":\n\n"...)
	}
	return nil
}
