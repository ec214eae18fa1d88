package daemon

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/larkcast/larkcast/internal/host/datadir"
	"github.com/larkcast/larkcast/internal/service/httpapi"
)

type serveError struct{ error }

// servers is the API's listeners.
type servers struct {
	ctx  context.Context
	fail context.CancelCauseFunc
	log  *slog.Logger
	all  []*http.Server
	// connections is the limit of each.
	connections int
	running     sync.WaitGroup
}

// open starts the listeners. The Unix socket comes last, so that once it answers all is up.
func (s *servers) open(c Config, api http.Handler) (err error) {
	s.connections, err = connectionLimit(c)
	if err != nil {
		return err
	}
	if c.API != "" {
		token, err := datadir.Token(c.Node.DataDir, s.log)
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
	l, err := httpapi.ListenUnix(c.Node.DataDir)
	if err != nil {
		return fmt.Errorf("the API's socket: %w", err)
	}
	s.serve(l, api)
	return nil
}

func (s *servers) serveTCP(setting, news, address string, handler http.Handler) error {
	l, err := net.Listen("tcp", address)
	if err != nil {
		return fmt.Errorf("%s: %w: give a free HOST:PORT, such as 127.0.0.1:7401", setting, err)
	}
	s.serve(l, handler)
	s.log.Info(news, "address", l.Addr().String())
	return nil
}

func (s *servers) serve(l net.Listener, handler http.Handler) {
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

func (s *servers) stop() {
	s.fail(nil)
	ctx, cancel := context.WithTimeout(context.Background(), stopPatience)
	defer cancel()
	for _, server := range s.all {
		if server.Shutdown(ctx) != nil {
			server.Close()
		}
	}
	s.running.Wait()
}
