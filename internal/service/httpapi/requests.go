package httpapi

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/larkcast/larkcast"
)

// The most bytes in a request to a peer's service, and in its answer, which may be an archive's block.
const MaxPeerRequest, MaxPeerAnswer = 256 << 10, larkcast.MaxBlockSize

var errPeerTimeout = errors.New("the peer has not answered in time")

func (a api) providers(w http.ResponseWriter, r *http.Request) error {
	keys, err := a.node.Providers(r.Context(), r.PathValue("service"))
	if err != nil {
		return stopping(r, err)
	}
	return reply(w, http.StatusOK, map[string][]larkcast.Key{"providers": append([]larkcast.Key{}, keys...)})
}

// request sends a body down a new stream, and answers with all that comes back. It waits for the
// whole of that, so that a failure is always told as one.
func (a api) request(w http.ResponseWriter, r *http.Request) error {
	var key larkcast.Key
	if err := key.UnmarshalText([]byte(r.PathValue("key"))); err != nil {
		return invalid("key: %v", err)
	}
	wait, err := waitOf(r.Form, DefaultWait)
	if err != nil {
		return err
	} else if wait == 0 {
		return invalid("wait cannot be 0, since a request waits for its answer")
	}
	body, err := readBody(r, "request", MaxPeerRequest)
	if err != nil {
		return err
	}
	release, err := a.holdForPeers(r)
	if err != nil {
		return err
	}
	defer release()
	ctx, cancel := context.WithTimeout(r.Context(), wait)
	defer cancel()
	text := &answer{room: a.large.sending}
	defer func() { a.large.sending.Release(text.charged) }()
	c, err := a.node.Dial(ctx, key, r.PathValue("service"))
	if err == nil {
		err = exchange(ctx, c, body, text)
	}
	if err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return fmt.Errorf("%w: wait is %v", errPeerTimeout, wait)
	} else if err != nil {
		return stopping(r, err)
	}
	send(w, http.StatusOK, "application/octet-stream", text.size, io.MultiReader(text.parts...))
	return nil
}

// stopping returns ErrClosed in place of an error that the request's end has caused. Only a client that stayed reads it.
func stopping(r *http.Request, err error) error {
	if r.Context().Err() != nil {
		return larkcast.ErrClosed
	}
	return err
}

// exchange writes while it reads, since a service may answer before it has read all. It returns with the answer.
// The service has until ctx's deadline to read the rest, and the stream is then closed, or aborted if some is left.
func exchange(ctx context.Context, c larkcast.PeerConn, request []byte, into *answer) error {
	defer context.AfterFunc(ctx, func() { c.Abort(nil) })()
	deadline, _ := ctx.Deadline()
	_ = c.SetWriteDeadline(deadline) // if it fails, so does the write
	answered := make(chan struct{})
	defer close(answered)
	go func() {
		_, err := c.Write(request)
		if err == nil { // otherwise the answer, or its lack, tells why
			_ = c.CloseWrite()
		}
		if <-answered; err != nil {
			c.Abort(nil)
		}
		c.Close()
	}()
	err := into.readFrom(c)
	if err != nil {
		c.Abort(err)
	}
	return err
}

// readFrom adds a peer's answer.
func (t *answer) readFrom(peer io.Reader) error {
	for {
		part, err := io.ReadAll(io.LimitReader(peer, smallAnswer))
		if t.add(part); err != nil {
			return err
		} else if t.size > MaxPeerAnswer {
			return tooLarge("peer's answer", MaxPeerAnswer)
		}
		if err := t.charge(); err != nil || len(part) < smallAnswer {
			return err
		}
	}
}
