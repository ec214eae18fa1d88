package cometbft

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/cometbft/cometbft/config"
	rpccore "github.com/cometbft/cometbft/rpc/core"
	rpcserver "github.com/cometbft/cometbft/rpc/jsonrpc/server"
	"golang.org/x/net/netutil"

	"github.com/larkcast/larkcast"
)

// State sync checks a snapshot with a light client, which calls the RPC of nodes that the operator names.
// Here those calls go over streams.
const (
	lightService    = "cometbft.light.1"
	maxLightCalls   = 32
	maxLightRequest = 1 << 20
	lightTimeout    = 10 * time.Second
)

// lightRoutes are all of the RPC that peers can call.
var lightRoutes = []string{"commit", "validators", "consensus_params", "broadcast_evidence"}

func (n *Node) serveLight(env *rpccore.Environment, private []larkcast.Key) error {
	l, err := n.lark.Listen(lightService)
	if err != nil {
		return err
	}
	routes, mux := env.GetRoutes(), http.NewServeMux()
	maps.DeleteFunc(routes, func(name string, _ *rpcserver.RPCFunc) bool { return !slices.Contains(lightRoutes, name) })
	rpcserver.RegisterRPCFuncs(mux, routes, n.log)
	calls := rpcserver.PreChecksHandler(rpcserver.RecoverAndLogHandler(mux, n.log), &rpcserver.Config{MaxBodyBytes: maxLightRequest, MaxRequestBatchSize: 1})
	server := &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodConnect {
				n.relayLight(w, r, private)
			} else {
				calls.ServeHTTP(w, r)
			}
		}),
		ReadTimeout: lightTimeout, WriteTimeout: lightTimeout,
	}
	context.AfterFunc(n.ctx, func() { server.Close() })
	n.spawn(func() error { return server.Serve(netutil.LimitListener(l, maxLightCalls)) })
	return nil
}

func lightServers(c *config.StateSyncConfig) ([]larkcast.Key, error) {
	if !c.Enable {
		return nil, nil
	}
	keys := make([]larkcast.Key, len(c.RPCServers))
	for i, text := range c.RPCServers {
		if keys[i].UnmarshalText([]byte(text)) != nil {
			return nil, fmt.Errorf("%w: rpc_servers has %q, but takes the keys of Larkcast nodes, in hex", larkcast.ErrInvalid, text)
		}
	}
	return keys, nil
}

// awaitServer returns the index of a server that can be reached. CometBFT would give up before a new node has joined the network.
func (n *Node) awaitServer(ctx context.Context, servers []larkcast.Key) (int, error) {
	for i := 0; ; i = (i + 1) % len(servers) {
		stream, err := n.dialLight(ctx, servers[i])
		if err == nil {
			stream.Close()
			return i, nil
		}
		n.log.Info("Waiting for one of the rpc_servers", "key", servers[i], "err", err)
		if !pause(ctx, stallTime) {
			return 0, fmt.Errorf("none of the rpc_servers can be reached: %w", err)
		}
	}
}

// forwardLight returns a URL for each server, since the light client takes nothing else. Each is a Unix socket that leads to a stream.
func (n *Node) forwardLight(ctx context.Context, servers []larkcast.Key) (urls []string, err error) {
	first, err := n.awaitServer(ctx, servers)
	if err != nil {
		return nil, err
	}
	servers[0], servers[first] = servers[first], servers[0]
	dir, err := os.MkdirTemp("", "larkcast-light") // a data folder's path may be too long for a socket
	if err != nil {
		return nil, err
	}
	n.spawn(func() error {
		<-n.ctx.Done()
		return os.RemoveAll(dir)
	})
	for i, server := range servers {
		l, err := net.Listen("unix", filepath.Join(dir, strconv.Itoa(i)))
		if err != nil {
			return nil, err
		}
		urls = append(urls, "unix://"+l.Addr().String())
		n.serve(l, func(local net.Conn) {
			stream, err := n.dialLight(n.ctx, server)
			if err != nil {
				n.log.Error("Cannot reach one of the rpc_servers", "key", server, "err", err)
				return
			}
			n.running.Go(func() { pipe(stream, local) })
			pipe(local, stream)
		})
	}
	return urls, nil
}

// pipe leaves errors to the HTTP client and server at the two ends.
func pipe(to, from net.Conn) {
	_, _ = io.Copy(to, from)
	to.Close()
}
