// Package callback calls an application's judges and signer over local HTTP, as docs/sidecar.md describes.
package callback

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/netip"
	"strings"
	"time"

	keysigner "github.com/larkcast/larkcast/internal/proto/signer"
	"github.com/larkcast/larkcast/internal/service/httpapi"
)

// UnixPrefix begins the address of a Unix socket.
const UnixPrefix = "unix:"

const (
	// maxAnswer bounds the body of an answer, and its headers.
	maxAnswer = 64 << 10
	// idleFor is how long an unused connection is kept.
	idleFor = time.Minute
	// dialPatience ends a dial, which outlives its request and holds a connection's place.
	// Towards a full listen queue, the kernel would try again at pauses of up to a minute.
	dialPatience = 2 * time.Second
)

// Application is a server on this machine.
type Application struct {
	address string
	// These follow no redirect and use no proxy. fresh opens a connection for each request.
	transport, fresh *http.Transport
}

// At returns the application at unix:PATH or a loopback IP:PORT, to which it opens at most so many connections.
func At(address string, connections int) (*Application, error) {
	dial, err := dialerOf(address)
	if err != nil {
		return nil, err
	}
	transport := &http.Transport{
		DialContext:     func(ctx context.Context, _, _ string) (net.Conn, error) { return dial(ctx) },
		MaxConnsPerHost: connections, MaxIdleConnsPerHost: connections, IdleConnTimeout: idleFor,
		MaxResponseHeaderBytes: maxAnswer, DisableCompression: true,
	}
	fresh := transport.Clone()
	fresh.DisableKeepAlives = true
	return &Application{address, transport, fresh}, nil
}

func dialerOf(address string) (func(context.Context) (net.Conn, error), error) {
	if path, ok := strings.CutPrefix(address, UnixPrefix); ok && path != "" {
		return func(ctx context.Context) (net.Conn, error) { return httpapi.DialSocket(ctx, path) }, nil
	}
	addr, err := netip.ParseAddrPort(address)
	if err != nil || !addr.Addr().IsLoopback() || addr.Port() == 0 {
		return nil, fmt.Errorf("%q is no local address: give unix:PATH, or a loopback IP:PORT such as 127.0.0.1:7403", address)
	}
	return func(ctx context.Context) (net.Conn, error) {
		return (&net.Dialer{Timeout: dialPatience}).DialContext(ctx, "tcp", addr.String())
	}, nil
}

// call posts a JSON request, and gives the body of a 200 to parse.
func call[T any](ctx context.Context, a *Application, path string, request any, parse func([]byte) (T, error)) (answer T, err error) {
	text, err := a.post(ctx, path, request)
	if err == nil {
		answer, err = parse(text)
	}
	if status, ok := errors.AsType[*statusError](err); ok {
		return answer, fmt.Errorf("POST %s at %s: %w", path, a.address, status)
	} else if err != nil {
		return answer, fmt.Errorf("POST %s at %s: %.300s", path, a.address, err.Error()) // it may quote the answer
	}
	return answer, nil
}

// send posts a body. If that fails on a kept connection, which the application may have just closed, it is sent once more on a new one.
func (a *Application) send(ctx context.Context, path string, header http.Header, body []byte) (*http.Response, error) {
	kept := false
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(c httptrace.GotConnInfo) { kept = c.Reused || c.WasIdle }})
	over := func(transport *http.Transport) (*http.Response, error) {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://localhost"+path, bytes.NewReader(body))
		if err != nil {
			return nil, err
		}
		request.Header = header
		return transport.RoundTrip(request)
	}
	if answer, err := over(a.transport); err == nil || !kept || ctx.Err() != nil {
		return answer, err
	}
	return over(a.fresh)
}

// statusError is an answer other than 200.
type statusError struct {
	status int
	text   []byte
}

func (e *statusError) Error() string { return fmt.Sprintf("it answered %d: %.200q", e.status, e.text) }

// Is takes a status from 400 to 499 for a refusal, unless it asks for another try.
func (e *statusError) Is(target error) bool {
	passing := e.status == http.StatusRequestTimeout || e.status == http.StatusTooManyRequests
	return target == keysigner.ErrRefused && e.status/100 == 4 && !passing
}

func (a *Application) post(ctx context.Context, path string, content any) ([]byte, error) {
	body, err := json.Marshal(content)
	if err != nil {
		return nil, err
	}
	answer, err := a.send(ctx, path, http.Header{"Content-Type": {"application/json"}}, body)
	if err != nil {
		return nil, err
	}
	defer answer.Body.Close()
	if answer.StatusCode == http.StatusSwitchingProtocols { // whose body no context ends
		return nil, errors.New("it answered 101")
	}
	text, err := io.ReadAll(io.LimitReader(answer.Body, maxAnswer+1))
	switch {
	case err != nil:
		return nil, err
	case answer.StatusCode != http.StatusOK:
		return nil, &statusError{answer.StatusCode, text}
	case len(text) > maxAnswer:
		return nil, fmt.Errorf("its answer has over %d bytes", maxAnswer)
	}
	return text, nil
}
