package httpapi

import (
	"context"
	"errors"
	"net/http"
	"time"
)

// lingerTime is how long a request goes on after its client has closed its side of the connection. A client
// that still reads, as `nc -N` does, looks the same as one that has gone.
const lingerTime = time.Second

var errHungUp = errors.New("the client has hung up")

// lingering returns a context that ends when the server stops, or with the cause errHungUp once a request's own
// context has been over for lingerTime.
func lingering(r *http.Request) (context.Context, context.CancelFunc) {
	c, served := r.Context().Value(connKey{}).(*conn)
	if !served { // by another server than Serve
		return context.WithCancel(r.Context())
	}
	ctx, end := context.WithCancelCause(c.server)
	stop := context.AfterFunc(r.Context(), func() {
		time.AfterFunc(lingerTime, func() { end(errHungUp) })
	})
	return ctx, func() {
		stop()
		end(nil)
	}
}

// endedBy reports whether a call failed because ctx ended. A signer's own context gives the same errors.
func endedBy(ctx context.Context, err error) bool {
	return ctx.Err() != nil && errors.Is(err, ctx.Err())
}

// interruption returns the answer to a call that a lingering context has ended, and else err. A client that has hung up
// gets none, since nobody knows yet what becomes of its request.
func interruption(client context.Context, err error) error {
	if !endedBy(client, err) {
		return err
	}
	if errors.Is(context.Cause(client), errHungUp) {
		panic(http.ErrAbortHandler)
	}
	return &Problem{Code: "stopping", Message: err.Error()}
}

// cutShort returns the answer to a request whose own context has ended its wait.
func cutShort(r *http.Request) *Problem {
	if c, served := r.Context().Value(connKey{}).(*conn); served && c.server.Err() == nil {
		return &Problem{Code: "busy", Message: "the client has closed its side of the connection, which ends the wait"}
	}
	return &Problem{Code: "stopping", Message: "the node is stopping"}
}
