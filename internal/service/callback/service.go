package callback

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/service/requests"
)

// warnEvery spaces out a service's log lines about an application that is down.
const warnEvery = time.Minute

var errNoLength = errors.New("its answer has no Content-Length and no chunks, so a crash would look like its end: send one of them")

// Service returns a handler that passes the requests of peers to the application.
func (a *Application) Service(name string, log *slog.Logger) requests.Handler {
	var (
		mu     sync.Mutex
		warned time.Time
	)
	warn := func(err error) {
		mu.Lock()
		defer mu.Unlock()
		if time.Since(warned) > warnEvery {
			warned = time.Now()
			log.Warn("the application does not answer the requests of peers", "service", name, "address", a.address, "error", err)
		}
	}
	return func(ctx context.Context, from larkcast.Key, body []byte, w io.Writer) error {
		answer, err := a.send(ctx, "/v1/services/"+name, http.Header{"Content-Type": {"application/octet-stream"}, "Larkcast-Peer": {from.String()}}, body)
		if err != nil {
			warn(err)
			return err
		}
		defer answer.Body.Close()
		switch answer.StatusCode {
		case http.StatusOK:
			if answer.ContentLength < 0 && len(answer.TransferEncoding) == 0 {
				warn(errNoLength)
				return errNoLength
			}
			_, err = io.Copy(w, answer.Body)
			return err
		case http.StatusTooManyRequests, http.StatusServiceUnavailable:
			return larkcast.ErrPeerBusy
		}
		return larkcast.ErrAborted
	}
}
