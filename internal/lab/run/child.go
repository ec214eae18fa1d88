package run

import (
	"context"
	"encoding/gob"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"os"
	"runtime"
	"sync"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/core"
	"github.com/larkcast/larkcast/internal/core/bulk/latency"
	"github.com/larkcast/larkcast/internal/host/machine"
	"github.com/larkcast/larkcast/internal/host/tcp"
	"github.com/larkcast/larkcast/internal/host/udp"
	"github.com/larkcast/larkcast/internal/lab/classic"
	"github.com/larkcast/larkcast/internal/lab/clock"
	"github.com/larkcast/larkcast/internal/lab/link"
	"github.com/larkcast/larkcast/internal/lab/misbehave"
	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/lab/shaper"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/service/daemon"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// usageEvery bounds how much of a node's traffic goes uncounted when it is killed.
const usageEvery = 250 * time.Millisecond

// child is the lab's side of a node's process, and the machine that the node runs on.
type child struct {
	machine.Real

	classic   bool
	transport wire.Transport
	clock     *clock.Clock
	shaper    *shaper.Socket
	filter    *misbehave.Filter
	disk      syncTimer
	// listener reports at once, so that a kill loses nothing that the node has acted on.
	listener record.Listener
	places   []link.Place

	measuring bool
	cpu       time.Duration // at the last report

	mu      sync.Mutex
	reports *gob.Encoder
	handed  []handed
}

// Serve is a child's program: the product's node and HTTP server behind a shaped link. It returns
// without stopping the node, as a crash would, when ctx or the lab's end of control ends.
func Serve(ctx context.Context, control io.Reader, reports io.Writer) error {
	orders := json.NewDecoder(control)
	var s setup
	if err := orders.Decode(&s); err != nil || s.Topology.Topology == nil {
		return fmt.Errorf("only the lab starts this command (%v)", err) //nolint:errorlint // err may be nil
	}
	config, err := s.daemon()
	if err != nil {
		return err
	}
	c := newChild(&s, reports)
	config.Machine = c
	stopped := make(chan error, 1)
	go func() { stopped <- daemon.Run(ctx, config) }()
	changes := make(chan settings)
	go func() {
		defer close(changes)
		for next := (settings{}); orders.Decode(&next) == nil; next = (settings{}) {
			changes <- next
		}
	}()

	ticker := time.NewTicker(usageEvery)
	defer ticker.Stop()
	for {
		select {
		case due := <-ticker.C:
			c.reportUsage(time.Since(due))
		case next, open := <-changes:
			if !open {
				return nil
			}
			c.reportUsage(0)
			c.apply(next)
		case err := <-stopped:
			return err
		case <-ctx.Done():
			return nil
		}
	}
}

func (s *setup) daemon() (daemon.Config, error) {
	config := daemon.Config{Pprof: true, Processors: runtime.GOMAXPROCS(0), Node: larkcast.Config{
		DataDir: s.Folder, NetworkFile: s.NetworkFile, Listen: s.Layout.bind(s.Layout.Address(s.Node)).String(),
		UpMbit: s.UpMbit, DownMbit: s.DownMbit, SocketBuffer: s.SocketBuffer, NoPortMapping: true,
	}}
	if s.Pool != nil {
		config.Node.Pool = &filePool{poolSetup: *s.Pool}
	}
	if s.LogFile == "" {
		return config, nil
	}
	log, err := os.OpenFile(s.LogFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600) // for the life of the process
	config.Node.Logger = slog.New(slog.NewTextHandler(log, &slog.HandlerOptions{Level: slog.LevelDebug}))
	return config, err
}

func newChild(s *setup, reports io.Writer) *child {
	c := &child{classic: s.Classic, transport: s.Transport, clock: clock.New(s.Zero), filter: misbehave.New(s.Key), reports: gob.NewEncoder(reports)}
	c.shaper = shaper.New(shaper.Config{
		Topology: s.Topology.Topology, Node: s.Node, Directory: newDirectory(s.Layout),
		Run: uint32(s.Zero.UnixMicro()), Now: c.clock.Now, MaxPacket: s.MaxPacket,
	})
	c.places = s.Topology.Places
	c.listener = record.Listener{
		Self: s.Node, Node: s.Topology.Finder(newDirectory(s.Layout), s.Node), Now: c.clock.Now,
		Report: func(heard record.Heard) { c.send(report{Heard: &heard}) },
	}
	c.apply(s.Settings)
	return c
}

// Listen implements machine.Machine.
func (c *child) Listen(address string, buffer int) (udp.Socket, error) {
	socket, err := udp.Listen(address, buffer)
	return c.shaper.Wrap(socket), err
}

// TCP implements machine.Machine. A real connection would pass by the shaper, which has a model of TCP instead.
func (*child) TCP() tcp.Network { return nil }

// OpenStore implements machine.Machine.
func (c *child) OpenStore(disk store.FS, o store.Options) (*store.Store, error) {
	s, err := store.Open(c.watchDisk(disk), o)
	if err == nil {
		c.reportOpened(s)
	}
	return s, err
}

// NewCore implements machine.Machine.
func (c *child) NewCore(config core.Config) *core.Node {
	if c.classic {
		config.Strategy = classic.New
	}
	config.Strategy = record.WatchHandoffs(config.Strategy, c.noteHanded)
	config.Strategy = record.WatchHints(config.Strategy, func(hint record.Hint) {
		hint.At = c.clock.Now()
		c.send(report{Hint: &hint})
	})
	monitor := config.OnTimed
	config.OnTimed = func(t latency.Timing) {
		c.send(report{Steps: new(record.StepsOf(c.clock.Now(), t))})
		monitor(t)
	}
	config.Transport = c.transport
	config.Crypto = c.filter.Crypto(config.Crypto)
	// The links are emulated on the node's own port. No NAT would let a datagram from another one in.
	config.SendAside = func(d wire.Datagram) {
		if to, known := c.listener.Node(d.Addr); known && !c.places[to].NAT {
			config.Send(d)
		}
	}
	n := c.listener.NewCore(config, config.Remembered)
	misbehave.Intercept(n.Uplink, c.filter.Intercept)
	c.watchStanding(n, config.Env)
	return n
}

func (c *child) apply(s settings) {
	c.measuring = s.Measuring
	c.clock.SetOffset(s.ClockOffset)
	c.shaper.Set(s.State.Link)
	c.filter.SetManner(s.State.Manner)
	c.filter.SetMute(s.State.Mute)
	c.filter.SetCorrupt(s.State.Corrupt)
	c.disk.slowTo(s.State.Fsync)
}

// Between them, reportSaved and reportOpened make the record of saves complete, whenever the node is
// killed. Each returns only when its report is in the pipe, and the store shows no block before that.

func (c *child) watchDisk(disk store.FS) store.FS { return watchedFS{disk, &c.disk, c.reportSaved} }

func (c *child) reportSaved(h *block.Header) { c.send(report{Saved: &saved{c.clock.Now(), *h}}) }

// reportOpened covers the blocks whose sync an earlier life began and did not live to see.
func (c *child) reportOpened(s *store.Store) {
	found := record.Inventory{At: c.clock.Now()}
	for h := range record.Listed(s) {
		found.Blocks = append(found.Blocks, record.BlockOf(h))
	}
	c.send(report{Opened: &found})
}

func (c *child) noteHanded(ref block.Ref, depth int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.handed = append(c.handed, handed{c.clock.Now(), ref, depth})
}

func (c *child) reportUsage(stall time.Duration) {
	u, cpu := usage{Measuring: c.measuring, Syncs: c.disk.take(), Stall: stall}, daemon.CPUTime()
	u.CPU, c.cpu = cpu-c.cpu, cpu
	u.Traffic, u.Shaper = c.shaper.Take()
	// Taken after the traffic, so that no upload is reported before the handoff that allows it.
	c.mu.Lock()
	u.Handed, c.handed = c.handed, nil
	c.mu.Unlock()
	c.send(report{Usage: &u})
}

func (c *child) send(r report) {
	c.mu.Lock()
	defer c.mu.Unlock()
	_ = c.reports.Encode(r) // fails only when the lab is gone, which ends control too
}
