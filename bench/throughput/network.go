package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/shirou/gopsutil/v4/process"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/service/client"
	"github.com/larkcast/larkcast/internal/service/httpapi"
)

// A role is also the index of the first node that has it.
type role int

const (
	producer role = iota
	relay
	leaf
	roles
)

func (r role) String() string { return [...]string{"producer", "relay", "leaf"}[r] }

const firstPort = 26000

type node struct {
	*client.Client
	role    role
	dir     string
	key     larkcast.Key
	process *exec.Cmd
}

// network is one producer, one relay and the leaves.
type network struct {
	nodes        []*node
	disk, memory string
}

// start returns once all nodes are ready. Close the network even if it fails.
func (n *network) start(ctx context.Context, binary string) (err error) {
	var header string
	if name, version, given := strings.Cut(binary, "@"); given {
		binary, header = name, "header_version = "+version+"\n"
	}
	if n.disk, err = os.MkdirTemp("", "throughput"); err != nil {
		return err
	} else if n.memory, err = os.MkdirTemp(*memory, "throughput"); err != nil {
		return err
	}
	for i := range int(leaf) + *leaves {
		dir := filepath.Join(n.memory, strconv.Itoa(i))
		if i <= int(leaf) {
			dir = filepath.Join(n.disk, strconv.Itoa(i))
		}
		n.nodes = append(n.nodes, &node{Client: client.Unix(dir), role: min(role(i), leaf), dir: dir})
	}
	file := filepath.Join(n.disk, "network.toml")
	if err := errors.Join(n.makeKeys(binary), n.hideAllButTheRelay()); err != nil {
		return err
	}
	const settings = "name = 'throughput'\nconfirmations = 1\nproducers = ['%s']\nbootstrap = ['%s']\n[limits]\nblocks_per_second = 100000\nblock_bytes_per_second = 1e10\n"
	if err := os.WriteFile(file, fmt.Appendf([]byte(header), settings, n.nodes[producer].key, address(int(relay))), 0o600); err != nil {
		return err
	}
	for i, node := range n.nodes {
		line := []string{"-c", *cores[node.role], binary, "node", "--data", node.dir, "--network", file, "--listen", address(i), "--no-port-mapping", "--log-level", "error", "--pprof"}
		if node.role == relay {
			line = append(line, "--advertise", address(i))
		}
		node.process = exec.CommandContext(ctx, "taskset", line...)
		node.process.Stderr = os.Stderr
		if err := node.process.Start(); err != nil {
			return err
		}
	}
	deadline := time.Now().Add(time.Minute)
	for _, node := range n.nodes {
		for err := node.Ready(ctx); err != nil; err = node.Ready(ctx) {
			if time.Sleep(50 * time.Millisecond); time.Now().After(deadline) {
				return fmt.Errorf("the %v: %w", node.role, err)
			}
		}
	}
	return nil
}

func address(node int) string { return "127.0.0.1:" + strconv.Itoa(firstPort+node) }

// makeKeys puts the first five nodes in different buckets of the relay, since its upload is bounded for each bucket.
func (n *network) makeKeys(binary string) error {
	others := append([]*node{n.nodes[producer]}, n.nodes[leaf:]...)
	err := n.nodes[relay].newKey(binary)
	for bucket, node := range others {
		for fits := false; err == nil && !fits; {
			err = node.newKey(binary)
			fits = bucket >= 5 || node.key.ID().Shared(n.nodes[relay].key.ID()) == bucket
		}
	}
	return err
}

func (n *node) newKey(binary string) error {
	if err := os.RemoveAll(n.dir); err != nil {
		return err
	}
	key, err := exec.Command(binary, "init", "--data", n.dir).Output()
	if err != nil {
		return fmt.Errorf("%s init: %w", binary, err)
	}
	return n.key.UnmarshalText([]byte(strings.TrimSpace(string(key))))
}

// hideAllButTheRelay drops Hellos, dial-backs and TCP calls to the other nodes, as a NAT would, so that they relay nothing.
func (n *network) hideAllButTheRelay() error {
	nft := exec.Command("nft", "-f", "-")
	nft.Stdin, nft.Stderr = strings.NewReader(fmt.Sprintf(`flush ruleset
table ip hidden { chain in { type filter hook input priority 0; udp dport != %d @th,64,8 { 1, 7 } drop; tcp dport != %[1]d tcp flags & (syn | ack) == syn drop; }; }
`, firstPort+relay)), os.Stderr
	return nft.Run()
}

func (n *network) close() error {
	for _, node := range n.nodes {
		if node.Close(); node.process != nil && node.process.Process != nil {
			_, _ = node.process.Process.Kill(), node.process.Wait() // which reports the kill
		}
	}
	return errors.Join(os.RemoveAll(n.disk), os.RemoveAll(n.memory))
}

var peakLine = regexp.MustCompile(`VmHWM:\s*(\d+) kB`)

// usage returns the node's processor time so far, in ms, and its peak of memory.
func (n *node) usage() (cpu, peakMB float64, err error) {
	pid := n.process.Process.Pid
	times, err := (&process.Process{Pid: int32(pid)}).Times()
	if err != nil {
		return 0, 0, err
	}
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	peak := peakLine.FindSubmatch(status)
	if peak == nil {
		return 0, 0, errors.Join(err, fmt.Errorf("the %v has ended", n.role))
	}
	kB, err := strconv.ParseFloat(string(peak[1]), 64)
	return 1000 * (times.User + times.System), kB * 1024 / 1e6, err
}

// printCounters prints what the node has counted since its start, but for what is rare.
func (n *node) printCounters(ctx context.Context) error {
	s, err := n.Status(ctx)
	if err != nil {
		return err
	}
	maps.DeleteFunc(s.Drops, func(_ string, count uint64) bool { return count == 0 })
	maps.DeleteFunc(s.Events, func(name string, count uint64) bool { return count < 100 && !strings.HasSuffix(name, "_cuts") })
	fmt.Printf("%v: up %.0f down %.0f Mbit, sent %.2f of saved, write %.0f ms, lag %.0f ms, %v %v\n", n.role, s.Traffic.UpMbit, s.Traffic.DownMbit,
		float64(s.Traffic.SentBytes["live"])/float64(s.Disk.SavedBytes), 1000*s.Disk.WriteSeconds, 1000*s.LagSeconds, s.Drops, s.Events)
	return nil
}

// profile writes the node's CPU profile of the next while to a file.
func (n *node) profile(file string, while time.Duration) error {
	dial := func(ctx context.Context, _, _ string) (net.Conn, error) { return httpapi.DialUnix(ctx, n.dir) }
	api := http.Client{Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true}}
	answer, err := api.Get(fmt.Sprintf("http://node/debug/pprof/profile?seconds=%d", max(1, while/time.Second)))
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	profile, err := io.ReadAll(answer.Body)
	return errors.Join(err, os.WriteFile(file, profile, 0o644))
}
