// Package publish times publishing among four real nodes in one process, from the call until three others have saved the block:
//
//	go test ./bench/publish -bench . -benchtime 3s
package publish

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/service/client"
)

// roundBytes bounds the bodies that are made before the clock runs, and checked after it has stopped.
const roundBytes = 256 << 20

type publisher func(body []byte) (larkcast.BlockID, error)

func throughGo(b *testing.B, m *nodetest.Member) publisher {
	return func(body []byte) (larkcast.BlockID, error) { return m.Publish(b.Context(), larkcast.NextSeq, body) }
}

func throughHTTP(b *testing.B, m *nodetest.Member) publisher {
	m.Serve()
	c := client.Unix(m.Config.DataDir)
	b.Cleanup(c.Close)
	return func(body []byte) (larkcast.BlockID, error) {
		return c.Publish(b.Context(), body, larkcast.NextSeq, time.Minute)
	}
}

func BenchmarkPublish(b *testing.B) {
	for _, load := range []struct{ size, inFlight int }{{2_000, 1}, {1_500_000, 1}, {larkcast.MaxBlockSize, 1}, {2_000_000, 8}} {
		name := fmt.Sprintf("bytes=%d/in-flight=%d", load.size, load.inFlight)
		b.Run(name+"/api=go", func(b *testing.B) { measure(b, throughGo, load.size, load.inFlight) })
		b.Run(name+"/api=http", func(b *testing.B) { measure(b, throughHTTP, load.size, load.inFlight) })
	}
}

func measure(b *testing.B, through func(*testing.B, *nodetest.Member) publisher, size, inFlight int) {
	b.StopTimer()
	b.SetBytes(int64(size))
	net := nodetest.New(b, 4)
	net.Network.Limits = network.Limits{BlocksPerSecond: 1e6, BlockBytesPerSecond: 1e11, VotesPerSecond: 1}
	net.Write()
	for _, m := range net.Members {
		m.Config.UpMbit, m.Config.DownMbit = 0, 0 // they are estimated, as by default
	}
	members := net.StartAll()
	publish := through(b, members[0])
	for left := b.N; left > 0; {
		bodies := make([][]byte, min(left, roundBytes/size))
		for i := range bodies {
			bodies[i] = nodetest.Random(size)
		}
		b.StartTimer()
		ids := publishAll(b, publish, bodies, inFlight)
		b.StopTimer()
		for i, id := range ids {
			check(b, members, id, bodies[i])
		}
		left -= len(bodies)
	}
}

func publishAll(b *testing.B, publish publisher, bodies [][]byte, inFlight int) []larkcast.BlockID {
	var (
		ids     = make([]larkcast.BlockID, len(bodies))
		next    atomic.Int64
		callers sync.WaitGroup
	)
	for range inFlight {
		callers.Go(func() {
			for i := int(next.Add(1)) - 1; i < len(bodies); i = int(next.Add(1)) - 1 {
				var err error
				if ids[i], err = publish(bodies[i]); err != nil {
					b.Error(err)
				}
			}
		})
	}
	callers.Wait()
	return ids
}

// check reads a confirmed block from every node.
func check(b *testing.B, members []*nodetest.Member, id larkcast.BlockID, body []byte) {
	if id.Hash != sha256.Sum256(body) {
		b.Fatalf("block %d has another hash than its bytes", id.Seq)
	}
	for i, m := range members {
		if got, err := m.Fetch(id); err != nil || !bytes.Equal(got.Body, body) {
			b.Fatalf("node %d gave other bytes for block %d, with the error %v", i, id.Seq, err)
		}
	}
}
