package main

import (
	"bytes"
	"errors"
	"io"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

func TestABuildersOutputIsSealedByItsEndAndAbandonedByAKill(t *testing.T) {
	m, body := nodetest.Running(t, 1)[0], nodetest.Random(2_000_000) // far more than a pipe holds
	m.Serve()
	for _, kill := range []bool{true, false} {
		command := exec.Command("larkcast", "publish", "--data", m.Config.DataDir, "--stream", "--exec", "cat")
		pipe, err := command.StdinPipe()
		must(t, err)
		must(t, command.Start())
		_, err = pipe.Write(body[:len(body)-1])
		if must(t, err); kill {
			must(t, command.Process.Kill())
			_ = command.Wait()
			continue
		}
		_, err = pipe.Write(body[len(body)-1:])
		must(t, err)
		must(t, pipe.Close())
		must(t, command.Wait())
	}
	if b, err := m.Fetch(larkcast.BlockID{Producer: m.Key(), Seq: 1}); err != nil || !bytes.Equal(b.Body, body) {
		t.Fatalf("block 1 has %d bytes: %v", len(b.Body), err)
	}
}

// BenchmarkSeal times a block that is written over a second, from its last byte until three other nodes have it on disk.
func BenchmarkSeal(b *testing.B) {
	eachSize(b, 4, func(b *testing.B, n *bench) {
		measure := func(name string, begin func() (to io.Writer, seal func() error)) {
			b.Run(name, func(b *testing.B) {
				for b.Loop() {
					b.StopTimer()
					to, seal := begin()
					for piece := range slices.Chunk(n.body, len(n.body)/100) {
						time.Sleep(10 * time.Millisecond)
						_, err := to.Write(piece)
						must(b, err)
					}
					b.StartTimer()
					must(b, seal())
				}
			})
		}
		measure("go", func() (io.Writer, func() error) {
			w, err := n.Begin(b.Context(), larkcast.Draft{})
			must(b, err)
			return w, func() error {
				p, err := w.Seal(b.Context())
				must(b, err)
				return p.Wait(b.Context())
			}
		})
		measure("http", func() (io.Writer, func() error) {
			source, pipe := io.Pipe()
			answer := make(chan error)
			go func() {
				_, err := n.http.PublishStream(b.Context(), larkcast.Draft{}, source, time.Minute)
				answer <- err
			}()
			return pipe, func() error { return errors.Join(pipe.Close(), <-answer) }
		})
		measure("command", func() (io.Writer, func() error) {
			command := exec.Command(n.program, "publish", "--data", n.Config.DataDir, "--stream", "--exec", "cat")
			pipe, err := command.StdinPipe()
			must(b, errors.Join(err, command.Start()))
			return pipe, func() error { return errors.Join(pipe.Close(), command.Wait()) }
		})
	})
}
