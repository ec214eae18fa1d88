package assembly_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/bulk/assembly"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/shred"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

type sample struct {
	header *block.Header
	body   []byte
	coded  *shred.Coded
	env    *env.Env
	jobs   []env.Job
	stock  *shred.Stock
}

func newSample(size int) *sample {
	s := &sample{body: make([]byte, size), stock: new(shred.Stock)}
	_, _ = rand.NewChaCha8([32]byte{byte(size), byte(size >> 8)}).Read(s.body)
	s.coded = shred.Encode(s.body, 3)
	s.header = &block.Header{Seq: 1, Hash: sha256.Sum256(s.body), Root: s.coded.Root(), Size: uint32(size), Beta: 3}
	s.env = env.New([32]byte{}, time.Second, time.Time{}, nil, func(job env.Job) { s.jobs = append(s.jobs, job) })
	return s
}

func (s *sample) start() *assembly.Assembly {
	return assembly.New(s.header, assembly.Config{Env: s.env, Buffer: s.stock.NewBuffer(s.header), Added: func(*peer.Peer, int) {}, Changed: func() {}})
}

// fill adds whole stripes but for one in every skip, until there are enough, and rebuilds.
func (s *sample) fill(a *assembly.Assembly, skip int) {
	from := new(peer.Peer)
	for stripe := 0; a.Missing() > 0; stripe++ {
		if stripe%skip == skip-1 {
			continue
		}
		a.AddProof(s.coded.Prove(s.header, stripe))
		for i, end := a.Layout.Span(stripe); i < end; i++ {
			a.Stage(from, &wire.Shred{Index: uint16(i), Data: s.coded.Shreds[i]}, nil, nil)
		}
		a.Check()
	}
	for _, job := range s.jobs {
		job.Run()
		job.Done()
	}
	s.jobs = nil
}

func TestAShredCountsAndIsServedOnlyOnceItsProofHasCome(t *testing.T) {
	s, honest, liar := newSample(300_000), new(peer.Peer), new(peer.Peer)
	a := s.start()
	a.Add(honest, 0, s.coded.Shreds[0])
	a.Add(liar, 1, s.coded.Shreds[2])
	if a.Verified() != 0 || a.Serves(0) != 0 {
		t.Fatal("a shred without its proof was counted")
	}
	a.AddProof(s.coded.Prove(s.header, 0))
	if now := s.env.Now(); a.Serves(0) != 1 || honest.OwnScore(now) != 1 || liar.OwnScore(now) != 0 {
		t.Errorf("it serves %b, and the scores are %v and %v", a.Serves(0), honest.OwnScore(now), liar.OwnScore(now))
	}
	if s.fill(a, 3); a.State() != assembly.Complete || !bytes.Equal(a.Body(), s.body) {
		t.Error("the block was not rebuilt")
	}
}

func TestFalseShredsInABatchCostOnlyTheirSender(t *testing.T) {
	s := newSample(1_500_000)
	for _, stripe := range []int{0, s.coded.Layout.DataStripes()} {
		for place := range block.MaxStripe - 1 {
			a, honest, liar := s.start(), new(peer.Peer), new(peer.Peer)
			a.AddProof(s.coded.Prove(s.header, stripe))
			first, end := a.Layout.Span(stripe)
			var added assembly.Mask
			note := func(_ *peer.Peer, _ int, shreds assembly.Mask) { added |= shreds }
			for i := first; i < end-1; i++ {
				if i == first+place {
					a.Stage(liar, &wire.Shred{Index: uint16(i), Data: s.coded.Shreds[i+1]}, nil, note)
				} else {
					a.Stage(honest, &wire.Shred{Index: uint16(i), Data: s.coded.Shreds[i]}, nil, note)
				}
			}
			if a.Verified() != 0 || a.Serves(stripe) != 0 || added != 0 {
				t.Fatal("a shred counted before its check")
			}
			a.Stage(honest, &wire.Shred{Index: uint16(first + place), Data: s.coded.Shreds[first+place]}, nil, note) // while the false one holds its place
			if want := a.Whole(stripe) >> 1 &^ (1 << place); a.Serves(stripe) != want || added != want {
				t.Fatalf("with a false shred at %d it serves %b, and has reported %b", place, a.Serves(stripe), added)
			}
			a.Check()
			if now := s.env.Now(); honest.OwnScore(now) != 1 || liar.OwnScore(now) != 0 {
				t.Errorf("the scores are %v and %v", honest.OwnScore(now), liar.OwnScore(now))
			}
			for i := first; i < end-1; i++ {
				if !bytes.Equal(a.Shred(i), s.coded.Shreds[i]) {
					t.Fatalf("shred %d is wrong after a false one at %d", i, place)
				}
			}
		}
	}
}

func TestAFalseShredLeavesNoTraceInTheBody(t *testing.T) {
	s := newSample(300_000)
	a := s.start()
	a.AddProof(s.coded.Prove(s.header, 2))
	first, _ := a.Layout.Span(2)
	if a.Add(new(peer.Peer), first, s.coded.Shreds[0]) != assembly.Rejected {
		t.Fatal("a false shred was not rejected")
	}
	s.fill(a, 3) // which leaves out that stripe
	if a.State() != assembly.Complete || !bytes.Equal(a.Body(), s.body) {
		t.Error("the block was not rebuilt")
	}
}

func TestAddKeepsNoReferenceToItsData(t *testing.T) {
	s := newSample(5000)
	a, datagram := s.start(), bytes.Clone(s.coded.Shreds[0])
	a.Add(new(peer.Peer), 0, datagram)
	clear(datagram)
	if a.AddProof(s.coded.Prove(s.header, 0)); a.Serves(0) != 1 || !bytes.Equal(a.Shred(0), s.coded.Shreds[0]) {
		t.Error("the shred changed with the datagram")
	}
}

func BenchmarkAssemble(b *testing.B) {
	s := newSample(1_500_000)
	for _, skip := range []int{1 << 20, 8} {
		b.Run(fmt.Sprint("parity=", skip == 8), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				s.fill(s.start(), skip)
			}
		})
	}
}

func TestShredsThatComeTogetherAreReportedByStripe(t *testing.T) {
	s := newSample(1_500_000)
	a, from := s.start(), new(peer.Peer)
	var chain *wire.Shred
	for _, i := range slices.Backward([]int{0, 1, 5, 3, 16, 17, a.Layout.Total, 1}) {
		chain = &wire.Shred{Index: uint16(i), Data: s.coded.Shreds[i%a.Layout.Total], Next: chain}
	}
	chain.Next.Digest = s.coded.Digest(2) // as if it had been found false ahead
	a.AddProof(s.coded.Prove(s.header, 0))
	a.AddProof(s.coded.Prove(s.header, 1))
	var reports [][2]int
	note := func(_ *peer.Peer, stripe int, shreds assembly.Mask) {
		reports = append(reports, [2]int{stripe, int(shreds)})
	}
	for chain != nil {
		_, _, rest := a.Leading(chain)
		a.Stage(from, chain, rest, note)
		chain, *from = rest, peer.Peer{} // which lifts the ban
	}
	a.Check()
	if want := [][2]int{{0, 0b100001}, {0, 0b1000}, {1, 0b11}, {0, 0b10}}; !slices.Equal(reports, want) {
		t.Errorf("it has reported %b, not %b", reports, want)
	}
}
