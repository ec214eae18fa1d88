// Package daemon runs a node as a service: with its HTTP API and its metrics, and following changes
// to its network file.
package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"slices"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/host/beat"
	"github.com/larkcast/larkcast/internal/host/logqueue"
	"github.com/larkcast/larkcast/internal/host/machine"
	"github.com/larkcast/larkcast/internal/service/callback"
	"github.com/larkcast/larkcast/internal/service/requests"
	"github.com/larkcast/larkcast/serve"
)

// watchEvery is how often the network file is looked at. Polling also sees a change to a link's
// target or on a network file system, which notifications miss.
const watchEvery = 2 * time.Second

// Config is what a service needs.
type Config struct {
	Node larkcast.Config
	// Machine is what the node is built on. The default is machine.Real.
	Machine machine.Machine
	// API is the HOST:PORT of a TCP listener for the API, or empty for none.
	API string
	// Metrics is the HOST:PORT at which /readyz and /metrics are served with no token, or empty for none.
	Metrics string
	// Pprof adds Go's profiler to the API.
	Pprof bool
	// Server answers the requests of peers for Services.
	Server   *callback.Application
	Services []string
	// Topics and TopicConfig are those of serve.Config.
	Topics      []string
	TopicConfig func(topic string) larkcast.TopicConfig
	// Archive offers the node's blocks to anybody, so that a node with a gap can find those that a consumer keeps here.
	// It is off because strangers then spend upload and disk reads: turn it on where old blocks are kept for others (journal/streams.md).
	Archive bool
	// OtherFiles is the most connections that the node opens to its application.
	OtherFiles uint
	// Processors, if set, is the most that the process runs on. Run then sets GOMAXPROCS by the load.
	Processors int
	// Memory, if set, is the bytes within which Run has the collector keep the process, unless more are in use.
	Memory int64
	// Reload, if set, makes the node read its network file again.
	Reload <-chan os.Signal
}

// Run serves until ctx ends, and returns nil after a clean stop.
func Run(ctx context.Context, c Config) (err error) {
	queue := logqueue.New(cmp.Or(c.Node.Logger, slog.New(slog.DiscardHandler)).Handler())
	defer queue.Flush()
	c.Node.Logger = slog.New(queue)
	RelaxTimers()
	if c.Processors > 0 { // the process is nothing but a node
		useHugePages()
	}
	governor := newGovernor(c.Processors)
	log := c.Node.Logger
	file := watchNetworkFile(c.Node.NetworkFile, log)
	if c.Node.Services = slices.Clone(c.Services); c.Archive {
		c.Node.Services = append(c.Node.Services, requests.ArchiveService)
	}
	c.Node.NoTCPListener = c.Node.NoTCPListener || c.needsNodesPort(log)
	started := limitMemoryOfStart(c.Memory)
	node, err := larkcast.StartOn(ctx, cmp.Or[machine.Machine](c.Machine, machine.Real{}), c.Node)
	started()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, failureOf(node.Close())) }()
	file.load = node.Reload
	services := requests.NewServer(node)
	defer services.Close()
	if err := c.offer(services, node); err != nil {
		return fmt.Errorf("services: %w", err)
	}

	server, err := serve.Start(node, serve.Config{
		API: c.API, Metrics: c.Metrics, Pprof: c.Pprof, Topics: c.Topics, TopicConfig: c.TopicConfig, OtherFiles: c.OtherFiles, Logger: log,
	})
	if err != nil {
		return err
	}
	for {
		select {
		case <-ctx.Done():
			return failureOf(server.Close())
		case <-server.Done():
			return failureOf(server.Close())
		case <-c.Reload:
			file.reload()
		case now := <-beat.Next(watchEvery):
			status, _ := node.Status() // it fails only once the node has stopped
			governor.adjust(now, CPUTime(), status.Votes.Starved)
			limitMemory(c.Memory, status.Pool.Bytes, status.Disk.Blocks)
			file.poll()
		}
	}
}

// needsNodesPort reports whether the API or the metrics are to be served on the TCP port that the node would take.
func (c *Config) needsNodesPort(log *slog.Logger) bool {
	own, err := net.ResolveTCPAddr("tcp", cmp.Or(c.Node.Listen, larkcast.DefaultListen))
	if err != nil || own.Port == 0 {
		return false // the node's start reports a bad address
	}
	everywhere := func(a *net.TCPAddr) bool { return a.IP == nil || a.IP.IsUnspecified() }
	for _, address := range []string{c.API, c.Metrics} {
		if other, err := net.ResolveTCPAddr("tcp", address); err == nil && other.Port == own.Port && (everywhere(own) || everywhere(other) || own.IP.Equal(other.IP)) {
			log.Warn("api or metrics has the node's port, so nodes that have no UDP cannot call this one", "address", address)
			return true
		}
	}
	return false
}

func (c *Config) offer(s *requests.Server, node *larkcast.Node) error {
	for _, name := range c.Services {
		if err := s.Offer(name, c.Server.Service(name, c.Node.Logger)); err != nil {
			return err
		}
	}
	if c.Archive {
		return s.Offer(requests.ArchiveService, requests.Archive(node))
	}
	return nil
}

// failureOf returns the error of a Close, unless it is only about unacknowledged posts or streams, which have been logged.
func failureOf(closing error) error {
	if errors.Is(closing, larkcast.ErrUnacknowledged) {
		return nil
	}
	return closing
}
