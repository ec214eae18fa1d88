package main

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/service/client"
	"github.com/larkcast/larkcast/internal/service/httpapi"
)

// These benchmarks time each thing that a user does through the Go API, HTTP and the command, on
// real nodes with real disks. Give a count, since every block stays on disk:
//
//	go test ./cmd/larkcast -run '^$' -bench . -benchtime 20x

var must = nodetest.Must

// bench is a running network, and the ways to reach its first node.
type bench struct {
	*nodetest.Member
	http    *client.Client
	program string
	body    []byte
	others  []*nodetest.Member
}

func build(b *testing.B) string {
	program := filepath.Join(b.TempDir(), "larkcast")
	command := exec.Command("go", "build", "-trimpath", "-ldflags=-s", "-o", program, ".")
	command.Env, command.Stderr = append(os.Environ(), "CGO_ENABLED=0"), os.Stderr
	must(b, command.Run())
	return program
}

func unlimited(b *testing.B, nodes int, changes ...func(*larkcast.Config)) []*nodetest.Member {
	net := nodetest.New(b, nodes)
	net.Network.Limits = network.Limits{BlocksPerSecond: 1e6, BlockBytesPerSecond: 1e12, VotesPerSecond: 1}
	net.Write()
	for _, change := range changes {
		for _, m := range net.Members {
			change(&m.Config)
		}
	}
	return net.StartAll()
}

// eachSize runs a benchmark for each size of block, on a new network.
func eachSize(b *testing.B, nodes int, run func(*testing.B, *bench), changes ...func(*larkcast.Config)) {
	program := build(b)
	for _, size := range []int{1000, 1_500_000, larkcast.MaxBlockSize} {
		b.Run(fmt.Sprintf("%dKB", size/1000), func(b *testing.B) {
			all := unlimited(b, nodes, changes...)
			m := all[0]
			m.Serve()
			http := client.Unix(m.Config.DataDir)
			defer http.Close()
			run(b, &bench{m, http, program, nodetest.Random(size), all[1:]})
		})
	}
}

func (n *bench) time(b *testing.B, name string, once func() error) {
	b.Run(name, func(b *testing.B) {
		b.SetBytes(int64(len(n.body)))
		for b.Loop() {
			must(b, once())
		}
	})
}

func (n *bench) command(args ...string) error {
	return exec.Command(n.program, append(args, "--data", n.Config.DataDir)...).Run()
}

// BenchmarkPublish times a block from the call until three other nodes have it on disk.
func BenchmarkPublish(b *testing.B) {
	eachSize(b, 4, func(b *testing.B, n *bench) {
		file := filepath.Join(b.TempDir(), "block")
		must(b, os.WriteFile(file, n.body, 0o600))
		n.time(b, "go", func() error {
			_, err := n.Publish(b.Context(), larkcast.NextSeq, n.body)
			return err
		})
		n.time(b, "http", func() error {
			_, err := n.http.Publish(b.Context(), n.body, larkcast.NextSeq, time.Minute)
			return err
		})
		n.time(b, "command", func() error { return n.command("publish", file) })
	})
}

// BenchmarkFetch times one block from the page cache, with the check of its hash.
// The command does it by following one block into a synced file.
func BenchmarkFetch(b *testing.B) {
	eachSize(b, 1, func(b *testing.B, n *bench) {
		id, out := n.MustPublish(n.body), b.TempDir()
		var body bytes.Buffer
		n.time(b, "go", func() error {
			_, err := n.Fetch(id)
			return err
		})
		n.time(b, "http", func() error {
			body.Reset()
			return n.http.Fetch(b.Context(), id, &body)
		})
		n.time(b, "command", func() error { return n.command("follow", "--count", "1", "--out", out) })
	})
}

// BenchmarkFollow times a backlog of 16 blocks with their bodies, which the command syncs to files.
func BenchmarkFollow(b *testing.B) {
	const backlog = 16
	eachSize(b, 1, func(b *testing.B, n *bench) {
		origin, err := n.Checkpoint()
		must(b, err)
		for range backlog {
			n.MustPublish(n.body)
		}
		n.body = make([]byte, backlog*len(n.body)) // only its length counts from here on
		n.time(b, "go", func() error {
			blocks, err := n.Follow(origin)
			for i := 0; i < backlog && err == nil; i++ {
				_, err = blocks.Next(b.Context())
			}
			return err
		})
		var body bytes.Buffer
		n.time(b, "http", func() error {
			err := n.http.Follow(b.Context(), origin, func(e httpapi.Event) error {
				body.Reset()
				if err := n.http.Fetch(b.Context(), e.Block.BlockID, &body); err != nil || e.Block.Seq < backlog {
					return err
				}
				return errEnough
			})
			if errors.Is(err, errEnough) {
				return nil
			}
			return err
		})
		out := b.TempDir()
		n.time(b, "command", func() error { return n.command("follow", "--count", strconv.Itoa(backlog), "--out", out) })
	})
}

// BenchmarkStart times a node from its start until it answers, and then until it has stopped, with
// an empty disk and with an hour of blocks (1.8 GB). Readiness comes later, at the pace of its peers.
func BenchmarkStart(b *testing.B) {
	program := build(b)
	for _, blocks := range []int{0, 1200} {
		b.Run(fmt.Sprintf("%dblocks", blocks), func(b *testing.B) {
			m, body := unlimited(b, 1)[0], nodetest.Random(1_500_000)
			for range blocks {
				m.MustPublish(body)
			}
			must(b, m.Close())
			n := &bench{Member: m, http: client.Unix(m.Config.DataDir)}
			n.time(b, "go", func() error {
				node, err := larkcast.Start(b.Context(), m.Config)
				if err != nil {
					return err
				}
				return node.Close()
			})
			n.time(b, "command", func() error {
				node := exec.Command(program, "node", "--data", m.Config.DataDir, "--network", m.Config.NetworkFile, "--listen", "127.0.0.1:0")
				must(b, node.Start())
				ctx := nodetest.Context(b)
				for errors.Is(n.http.Ready(ctx), client.ErrNoNode) {
					time.Sleep(200 * time.Microsecond)
				}
				n.http.Close()
				return errors.Join(node.Process.Signal(syscall.SIGTERM), node.Wait())
			})
		})
	}
}
