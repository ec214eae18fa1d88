package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/service/httpapi"
)

// stallPatience is how long a streamed block may stand still, whether for its source or for the node. Then it is sent
// whole at its end. The node would soon refuse it as cut short.
const stallPatience = httpapi.StallLimit * 3 / 4

// PublishStream is PublishDraft for a block that is sent while source yields it, in place of d.Body. The end of source
// seals it, and wait counts from then. An error from source abandons it. A busy node is sent it again, whole.
// If the node refuses the block sooner for another cause, the call returns while a Read of source may still be waiting.
func (c *Client) PublishStream(ctx context.Context, d larkcast.Draft, source io.Reader, wait time.Duration) (httpapi.Published, error) {
	d.RequestID = cmp.Or(d.RequestID, rand.Text())
	query := queryOf(d, wait)
	query.Set("stream", "true")
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	first, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	var (
		body       []byte
		broken     error
		deadline   time.Time
		ended      = make(chan struct{}) // closed once those three are set
		sent, pipe = io.Pipe()
	)
	go func() {
		stalled := time.AfterFunc(stallPatience, func() { giveUp(context.DeadlineExceeded) })
		body, broken = relay(ctx, source, func(piece []byte) {
			_, _ = pipe.Write(piece)
			stalled.Reset(stallPatience)
		})
		stalled.Stop()
		deadline = time.Now().Add(wait)
		close(ended)
		pipe.CloseWithError(broken)
		select {
		case <-time.After(time.Until(deadline.Add(patience))):
			giveUp(context.DeadlineExceeded)
		case <-ctx.Done():
		}
	}()
	defer context.AfterFunc(first, func() { sent.CloseWithError(first.Err()) })() // the transport waits for its body
	id, err := c.postBlock(first, query, sent)
	sent.Close()
	select {
	case <-ended:
	default:
		if errors.Is(err, ErrNoNode) || !interrupted(err, time.Time{}) && !errors.Is(err, larkcast.ErrBusy) {
			return c.retry(ctx, d, time.Time{}, id, err) // which sends nothing more
		}
	}
	select {
	case <-ended:
	case <-ctx.Done():
		return id, &UnknownError{d.RequestID, ctx.Err()}
	}
	if broken != nil {
		return id, broken
	}
	d.Body = body
	return c.insist(ctx, d, deadline, id, err)
}

// relay returns all of source, which a retry needs, and passes it on as it comes.
func relay(ctx context.Context, source io.Reader, pass func([]byte)) ([]byte, error) {
	var body bytes.Buffer
	for piece := make([]byte, 256<<10); ctx.Err() == nil; {
		n, err := source.Read(piece)
		if body.Len()+n > larkcast.MaxBlockSize {
			return nil, fmt.Errorf("%w: a block holds at most %d bytes", larkcast.ErrTooLarge, larkcast.MaxBlockSize)
		}
		pass(piece[:n])
		body.Write(piece[:n])
		if errors.Is(err, io.EOF) {
			return body.Bytes(), nil
		} else if err != nil {
			return nil, err
		}
	}
	return nil, ctx.Err()
}
