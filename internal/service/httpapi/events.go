package httpapi

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"
)

// heartbeat is how often a stream gets a comment, by which each end notices that the other has gone.
const heartbeat = 15 * time.Second

// maxGathered is the longest text that is worth a second copy, to save system calls.
const maxGathered = 64 << 10

// eventTexts lends streams the memory in which they gather a write. A stream that waits, for its reader or
// for an event, holds none of it.
var eventTexts = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// events gathers server-sent events for one write.
type events struct{ lent *bytes.Buffer }

// text returns what has been gathered, to be added to.
func (e *events) text() *bytes.Buffer {
	if e.lent == nil {
		e.lent = eventTexts.Get().(*bytes.Buffer)
	}
	return e.lent
}

// moveTo writes the text, and gives its memory back.
func (e *events) moveTo(w io.Writer) error {
	text := e.text()
	_, err := w.Write(text.Bytes())
	if e.lent = nil; text.Cap() <= 2*maxGathered {
		text.Reset()
		eventTexts.Put(text)
	}
	return err
}

// add appends an event. The name and the ID hold no line break.
func (e *events) add(name, id string, data any) { e.addText(name, id, encode(data)) }

// addText is add for data that is encoded already, and may go on in further parts.
func (e *events) addText(name, id string, data []byte, rest ...string) {
	text := e.text()
	write := func(parts ...string) {
		for _, part := range parts {
			text.WriteString(part)
		}
	}
	if write("event: ", name); id != "" {
		write("\nid: ", id)
	}
	write("\ndata: ")
	text.Write(data)
	write(rest...)
	write("\n\n")
}

// serveEvents streams what next gathers, until next fails or the client goes. A slow client holds
// up only this goroutine.
func serveEvents(w http.ResponseWriter, r *http.Request, next func(context.Context, *events) error) error {
	w.Header().Set("Content-Type", "text/event-stream")
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("X-Accel-Buffering", "no") // or nginx holds events back until its buffer is full
	var out events
	control := http.NewResponseController(w)
	write := func() error { return errors.Join(out.moveTo(w), control.Flush()) }
	send := func() error {
		if out.text().Len() > maxGathered {
			return write()
		}
		return inOneWrite(r, write)
	}
	for send() == nil && r.Method != http.MethodHead {
		ctx, cancel := context.WithTimeout(r.Context(), heartbeat)
		var err error
		for err == nil {
			err = next(ctx, &out)
			if out.lent != nil && send() != nil {
				err = context.Canceled
			}
		}
		cancel()
		if !errors.Is(err, context.DeadlineExceeded) {
			break
		}
		out.text().WriteString(":\n\n")
	}
	return nil
}
