package cometbft

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"

	"github.com/larkcast/larkcast"
)

// A node behind sentries can dial only those. So it has one of them connect it to a server of state sync, as an HTTP proxy does.

// dialLight opens a stream to a server's light service.
func (n *Node) dialLight(ctx context.Context, server larkcast.Key) (net.Conn, error) {
	var sentries []larkcast.Key
	if n.hidden {
		sentries = n.providers(ctx, lightService)
	}
	if len(sentries) == 0 || slices.Contains(sentries, server) {
		return n.lark.Dial(ctx, server, lightService)
	}
	var failures []error
	for _, sentry := range sentries {
		stream, err := n.dialThrough(ctx, sentry, server)
		if err == nil {
			return stream, nil
		}
		failures = append(failures, fmt.Errorf("through the sentry %v: %w", sentry, err))
	}
	return nil, errors.Join(failures...)
}

func (n *Node) dialThrough(ctx context.Context, sentry, server larkcast.Key) (_ net.Conn, err error) {
	stream, err := n.lark.Dial(ctx, sentry, lightService)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, lightTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { stream.Close() })()
	defer func() {
		if err != nil {
			stream.Close()
		}
	}()
	if _, err := fmt.Fprintf(stream, "CONNECT %v HTTP/1.1\r\nHost: %[1]v\r\n\r\n", server); err != nil {
		return nil, err
	}
	response, err := http.ReadResponse(bufio.NewReader(stream), nil) // nothing follows it before the first call
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("it answers %q: it cannot reach the server, or needs an upgrade", response.Status)
	}
	return stream, nil
}

// relayLight connects a private peer to the light service of another node.
func (n *Node) relayLight(w http.ResponseWriter, r *http.Request, private []larkcast.Key) {
	var caller, server larkcast.Key
	if errors.Join(caller.UnmarshalText([]byte(r.RemoteAddr)), server.UnmarshalText([]byte(r.Host))) != nil || !slices.Contains(private, caller) {
		w.WriteHeader(http.StatusForbidden)
		return
	}
	stream, err := n.lark.Dial(r.Context(), server, lightService)
	if err != nil {
		n.log.Info("Cannot reach one of a private peer's rpc_servers", "key", server, "err", err)
		w.WriteHeader(http.StatusBadGateway)
		return
	}
	defer closeWith(n.ctx, stream)()
	peer, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return
	}
	_, _ = io.WriteString(peer, "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n") // a failure ends the pipes too
	go pipe(stream, peer)
	pipe(peer, stream)
}
