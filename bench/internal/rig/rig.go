// Package rig runs a benchmark's nodes as processes of the benchmark's own program, on loopback, behind the lab's shaper.
package rig

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"flag"
	"fmt"
	"log"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shirou/gopsutil/v4/process"
	"golang.org/x/sync/errgroup"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/host/machine"
	"github.com/larkcast/larkcast/internal/host/tcp"
	"github.com/larkcast/larkcast/internal/host/udp"
	"github.com/larkcast/larkcast/internal/lab/link"
	"github.com/larkcast/larkcast/internal/lab/shaper"
)

var (
	port = flag.Int("port", 28500, "the first")
	// These are for the nodes' processes.
	index = flag.Int("index", -1, "")
	dir   = flag.String("dir", "", "")
	began = flag.Int64("began", time.Now().UnixNano(), "")
)

// Must ends the program if there is an error.
func Must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

// Index returns which node this process is, or -1 for the one that starts them.
func Index() int { return *index }

// Seed is new for each run, and the same in all its processes.
func Seed() uint64 { return uint64(*began) }

// Now is the clock that all processes share.
func Now() time.Duration { return time.Since(time.Unix(0, *began)) }

// SleepUntil waits for a time of that clock.
func SleepUntil(at time.Duration) { time.Sleep(at - Now()) }

// Stamped returns random bytes, of which the first 8 hold the time.
func Stamped(size int) []byte {
	b := make([]byte, size)
	rand.Read(b)
	binary.BigEndian.PutUint64(b, uint64(Now()))
	return b
}

// StampOf returns when such bytes were made.
func StampOf(b []byte) time.Duration { return time.Duration(binary.BigEndian.Uint64(b)) }

// ResidentMB returns this process's memory.
func ResidentMB() uint64 {
	return Must(Must(process.NewProcess(int32(os.Getpid()))).MemoryInfo()).RSS / 1e6
}

func folder(node int) string { return filepath.Join(*dir, strconv.Itoa(node)) }
func networkFile() string    { return filepath.Join(*dir, "network.toml") }

// Key returns a node's key.
func Key(node int) larkcast.Key { return Must(larkcast.Init(folder(node))) }

// Run runs the nodes' processes until they end. The listed nodes may publish and vote. command makes a node's process of its command line.
func Run(nodes int, listed []int, command func(ctx context.Context, node int, line []string) *exec.Cmd) {
	*dir = Must(os.MkdirTemp("", "bench"))
	var keys []string
	for _, node := range listed {
		keys = append(keys, strconv.Quote(Key(node).String()))
	}
	Must(0, os.WriteFile(networkFile(), fmt.Appendf(nil, "name = 'bench'\nproducers = [%s]\nvoters = [%[1]s]\n", strings.Join(keys, ", ")), 0o600))
	all, ctx := errgroup.WithContext(context.Background())
	for i := range nodes {
		node := command(ctx, i, slices.Concat([]string{Must(os.Executable())}, os.Args[1:], []string{"-index", strconv.Itoa(i), "-dir", *dir, "-began", fmt.Sprint(*began)}))
		node.Stderr = os.Stderr
		all.Go(node.Run)
	}
	err := all.Wait()
	Must(0, os.RemoveAll(*dir))
	Must(0, err)
}

// Start starts this process's node behind its link.
func Start(topology *link.Topology, bootstrap int, changes ...func(*larkcast.Config)) (*larkcast.Node, *shaper.Socket) {
	all := directory(len(topology.Places))
	m := shaped{link: shaper.New(shaper.Config{Topology: topology, Node: *index, Directory: all, Now: Now, MaxPacket: 60000})}
	config := larkcast.Config{
		DataDir: folder(*index), NetworkFile: networkFile(), NoPortMapping: true,
		Listen: all.Address(*index).String(), Bootstrap: []string{all.Address(bootstrap).String()},
	}
	for _, change := range changes {
		change(&config)
	}
	return Must(larkcast.StartOn(context.Background(), m, config)), m.link
}

// directory is the number of nodes.
type directory int

func (directory) Address(node int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), uint16(*port+node))
}

func (d directory) Node(a netip.AddrPort) (int, bool) {
	node := int(a.Port()) - *port
	return node, node >= 0 && node < int(d) && a == d.Address(node)
}

// shaped is a machine behind its link.
type shaped struct {
	machine.Real
	link *shaper.Socket
}

func (shaped) TCP() tcp.Network { return nil }

func (m shaped) Listen(address string, buffer int) (udp.Socket, error) {
	return m.link.Wrap(Must(udp.Listen(address, buffer))), nil
}
