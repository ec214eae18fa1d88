package sim

import (
	"crypto/ed25519"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/session"
	"github.com/larkcast/larkcast/internal/host/udp"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/shred"
	"github.com/larkcast/larkcast/internal/proto/suite"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// These benchmarks time the work in cost.go with warm caches.

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func onBodies(b *testing.B, bench func(b *testing.B, body []byte)) {
	for name, size := range map[string]int{"1KB": 1000, "1.5MB": 1_500_000} {
		body := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{}).Read(body)
		b.Run(name, func(b *testing.B) { bench(b, body) })
	}
}

var costKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

func BenchmarkCostEncode(b *testing.B) {
	onBodies(b, func(b *testing.B, body []byte) {
		s := suite.Real()
		for b.Loop() {
			h := block.Header{Hash: s.Sum(body), Root: s.Encode(body, 3).Root()}
			s.Sign(costKey, h.Signed("cost"))
		}
	})
}

func BenchmarkCostRebuild(b *testing.B) {
	onBodies(b, func(b *testing.B, body []byte) {
		s := suite.Real()
		coded := s.Encode(body, 3)
		h := &block.Header{Hash: s.Sum(body), Root: coded.Root(), Size: uint32(len(body)), Beta: 3}
		for b.Loop() {
			b.StopTimer()
			buffer := s.Buffer(h)
			for i := range coded.Layout.Data {
				buffer.Put(2*i+1, coded.Shreds[2*i+1], coded.Digest(2*i+1), block.Digest{})
				buffer.Check()
			}
			b.StartTimer()
			if prove, hash := buffer.Rebuild(nil, nil); !prove() || hash() == nil {
				b.Fatal("the block was not rebuilt")
			}
		}
	})
}

func BenchmarkCostWrite(b *testing.B) {
	onBodies(b, func(b *testing.B, body []byte) {
		f := must(os.Create(filepath.Join(b.TempDir(), "blocks")))
		defer f.Close()
		for b.Loop() {
			must(f.Write(body))
			must(0, f.Sync())
		}
	})
}

func BenchmarkCostRead(b *testing.B) {
	onBodies(b, func(b *testing.B, body []byte) {
		path, s := filepath.Join(b.TempDir(), "block"), suite.Real()
		must(0, os.WriteFile(path, body, 0o600))
		for b.Loop() {
			s.Sum(must(os.ReadFile(path)))
		}
	})
}

// BenchmarkCostSocket sends and reads a run of full datagrams on loopback.
func BenchmarkCostSocket(b *testing.B) {
	for name, size := range map[string]int{"1": 1, "16": 16} {
		b.Run(name, func(b *testing.B) {
			s := must(udp.Listen("127.0.0.1:0", udp.DefaultBuffer))
			defer s.Close()
			d := wire.Datagram{Addr: s.Addr(), Size: wire.MaxDatagram, Bytes: make([]byte, wire.MaxDatagram)}
			for run := slices.Repeat([]wire.Datagram{d}, size); b.Loop(); {
				s.Write(run)
				for got := 0; got < size; {
					batch, _ := s.Read()
					got += len(batch)
				}
			}
		})
	}
}

func BenchmarkCostSign(b *testing.B) {
	for s, message := suite.Real(), make([]byte, 200); b.Loop(); {
		s.Sign(costKey, message)
	}
}

func shakeHands(a, b session.Identity) (initiator, responder session.Handshake) {
	initiator, responder = a.Handshake(true), b.Handshake(false)
	must(responder.Read(must(initiator.Write(nil, nil))))
	must(initiator.Read(must(responder.Write(nil, nil))))
	must(responder.Read(must(initiator.Write(nil, nil))))
	return initiator, responder
}

func identity() session.Identity {
	return session.Noise().Identity(costKey, nil, rand.NewChaCha8([32]byte{}))
}

// BenchmarkCostHandshake times both sides.
func BenchmarkCostHandshake(b *testing.B) {
	for one, other := identity(), identity(); b.Loop(); {
		shakeHands(one, other)
	}
}

// BenchmarkCostShred times the cryptography and encoding of a full datagram, which stand-ins skip.
func BenchmarkCostShred(b *testing.B) {
	initiator, responder := shakeHands(identity(), identity())
	out, in := initiator.Cipher(), responder.Cipher()
	m, buf := &wire.Shred{Data: make([]byte, block.MaxShred)}, make([]byte, 0, wire.MaxDatagram)
	b.Run("out", func(b *testing.B) {
		for b.Loop() {
			out.Seal(session.Header{}, m, buf)
		}
	})
	b.Run("in", func(b *testing.B) {
		d := out.Seal(session.Header{}, m, buf)
		for sealed := slices.Clone(d.Bytes); b.Loop(); copy(d.Bytes, sealed) { // it is opened in place
			shred.DigestOf(must(in.Open(session.Header{}, d)).Messages[0].(*wire.Shred).Data)
		}
	})
}

// BenchmarkCostProtocol times the rest of a datagram's sending and receiving. The network is small
// enough to stay in the cache, as one real node does. The simulator's own work is included.
func BenchmarkCostProtocol(b *testing.B) {
	p := small("warmup=0s", "duration=60s", "drain=1s", "blocks.size=1500000", "blocks.interval=3s", "votes.rate=0", "nodes=30")
	var datagrams int64
	for b.Loop() {
		for _, n := range must(Run(b.Context(), p, Options{Workers: 1})).Record.Nodes {
			datagrams += n.Traffic.Packets
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(datagrams), "ns/datagram")
}

// BenchmarkCostWake times a datagram from its sending until a waiting goroutine has it.
func BenchmarkCostWake(b *testing.B) {
	s := must(udp.Listen("127.0.0.1:0", 0))
	defer s.Close()
	read, stop := make(chan struct{}), atomic.Bool{}
	go func() {
		defer close(read)
		for ; !stop.Load(); s.Wait(time.Second, 0) {
			if got, _ := s.Read(); len(got) > 0 {
				read <- struct{}{}
			}
		}
	}()
	defer func() { stop.Store(true); s.Wake(); <-read }()
	var waited time.Duration
	for b.Loop() {
		time.Sleep(time.Millisecond)
		sent := time.Now()
		s.Write([]wire.Datagram{{Addr: s.Addr(), Size: 1, Bytes: []byte{0}}})
		<-read
		waited += time.Since(sent)
	}
	b.ReportMetric(float64(waited)/float64(b.N), "ns/wake")
}
