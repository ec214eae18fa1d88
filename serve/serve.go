// Package serve gives a node inside a Go program the HTTP API and the metrics of `larkcast node`, so that the larkcast
// command, Prometheus and programs in other languages can use it too.
package serve

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/host/datadir"
	"github.com/larkcast/larkcast/internal/service/httpapi"
	"github.com/larkcast/larkcast/internal/service/metrics"
	"github.com/larkcast/larkcast/internal/service/subscriptions"
)

// stopPatience is how long requests get to finish once the server is closed.
const stopPatience = time.Second

// Config is the settings of a [Server]. The zero value serves only the Unix socket in the node's data folder.
type Config struct {
	// API is the HOST:PORT of a TCP listener for holders of the token in the data folder's api.token, or empty for none.
	API string
	// Metrics is the HOST:PORT at which /readyz and /metrics are served with no token, or empty for none.
	Metrics string
	// Pprof adds Go's profiler to the API.
	Pprof bool
	// Topics are subscribed to at the start, besides those that the API's callers have subscribed to and not left.
	Topics []string
	// TopicConfig gives the settings for all of those. With nil they have no judge.
	TopicConfig func(topic string) larkcast.TopicConfig
	// OtherFiles is how many files and connections the rest of the program may have open. The listeners leave that many
	// of the process's limit, besides what the node needs.
	OtherFiles uint
	// Logger receives the server's logs. With nil they are discarded.
	Logger *slog.Logger
}

type serveError struct{ error }

// Server is the listeners of one node's API.
type Server struct {
	ctx    context.Context // its end ends every stream, and every wait for a confirmation
	fail   context.CancelCauseFunc
	log    *slog.Logger
	all    []*http.Server
	topics *subscriptions.Set
	// connections is the limit of each.
	connections int
	running     sync.WaitGroup
}

// Start opens the listeners, and returns once they answer. A node has one server at a time. Close it before the node.
func Start(node *larkcast.Node, c Config) (*Server, error) {
	if err := node.Ready(); errors.Is(err, larkcast.ErrClosed) {
		return nil, err // the folder may be another node's by now
	}
	if other, err := httpapi.DialUnix(context.Background(), node.DataDir()); err == nil {
		other.Close()
		return nil, fmt.Errorf("%w: the node's API is served already", larkcast.ErrInvalid)
	}
	topics, err := subscriptions.Open(node, c.Topics, c.TopicConfig)
	if err != nil {
		return nil, err
	}
	s := &Server{topics: topics, log: cmp.Or(c.Logger, slog.New(slog.DiscardHandler))}
	s.ctx, s.fail = context.WithCancelCause(context.Background())
	api := httpapi.New(node, httpapi.Options{Metrics: metrics.Handler(node), Pprof: c.Pprof, Subscriptions: topics})
	if err := s.open(c, node.DataDir(), api); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// Done is closed when a listener fails, or the server is closed.
func (s *Server) Done() <-chan struct{} { return s.ctx.Done() }

// open starts the listeners. The Unix socket comes last, so that once it answers all is up.
func (s *Server) open(c Config, dataDir string, api http.Handler) (err error) {
	s.connections, err = connectionLimit(c)
	if err != nil {
		return err
	}
	if c.API != "" {
		token, err := datadir.Token(dataDir, s.log)
		if err != nil {
			return err
		}
		if err := s.serveTCP("api", "the API listens on TCP", c.API, httpapi.RequireToken(token, api)); err != nil {
			return err
		}
	}
	if c.Metrics != "" {
		if err := s.serveTCP("metrics", "readiness and metrics are served", c.Metrics, httpapi.Monitoring(api)); err != nil {
			return err
		}
	}
	l, err := httpapi.ListenUnix(dataDir)
	if err != nil {
		return fmt.Errorf("the API's socket: %w", err)
	}
	s.serve(l, api)
	return nil
}

func (s *Server) serveTCP(setting, news, address string, handler http.Handler) error {
	l, err := net.Listen("tcp", address)
	if err != nil {
		return fmt.Errorf("%s: %w: give a free HOST:PORT, such as 127.0.0.1:7401", setting, err)
	}
	s.serve(l, handler)
	s.log.Info(news, "address", l.Addr().String())
	return nil
}

func (s *Server) serve(l net.Listener, handler http.Handler) {
	server := &http.Server{
		Handler:     handler,
		BaseContext: func(net.Listener) context.Context { return s.ctx },
		ErrorLog:    slog.NewLogLogger(s.log.Handler(), slog.LevelWarn),
	}
	if l.Addr().Network() == "tcp" {
		server.IdleTimeout = 2 * time.Minute // strangers can connect, so they must not be able to stay
	}
	s.all = append(s.all, server)
	s.running.Go(func() { s.fail(serveError{fmt.Errorf("serving the API: %w", httpapi.Serve(server, l, s.connections))}) })
}

// Close ends all streams, and gives other requests a second to finish. The node goes on reading the
// server's topics, and the next server takes them over. It returns why a listener failed, if one did.
func (s *Server) Close() error {
	s.fail(nil)
	ctx, cancel := context.WithTimeout(context.Background(), stopPatience)
	defer cancel()
	for _, server := range s.all {
		if server.Shutdown(ctx) != nil {
			server.Close()
		}
	}
	s.running.Wait()
	s.topics.Release()
	if failure, ok := errors.AsType[serveError](context.Cause(s.ctx)); ok {
		return failure
	}
	return nil
}
