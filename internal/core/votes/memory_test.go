package votes

import (
	"bytes"
	"crypto/ed25519"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/suite"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// trusting accepts every signature, and allocates only its answer.
type trusting struct{ suite.Suite }

func (trusting) Sign(ed25519.PrivateKey, []byte) block.Signature { return block.Signature{} }

func (trusting) VerifyVotes(_ []byte, votes []*wire.Vote) []bool {
	return slices.Repeat([]bool{true}, len(votes))
}

// storm is one node that gets encoded votes from one peer, 5,000 a second, through one parser and one buffer.
type storm struct {
	*node
	voters []*node
	parser wire.Parser
	buffer []byte
	clock  time.Duration
}

const stormBatch = 5 // votes in each millisecond's datagram

func newStorm(t testing.TB, voters int, setup ...func(*world)) *storm {
	s := new(storm)
	split := func(w *world) { s.voters, w.nodes = w.nodes[2:], w.nodes[:2] }
	w := newWorld(t, voters+2, 0, append(setup, split)...)
	s.node, s.clock = w.nodes[0], w.clock.Now()
	s.filter = func(wire.Message) wire.Message { return nil }
	return s
}

// votesAt signs the votes of the datagram that is the nth from now.
func (s *storm) votesAt(nth, size int) (votes []*wire.Vote) {
	at := epoch.Add(s.clock + time.Duration(nth)*time.Millisecond)
	for range stormBatch {
		votes = append(votes, s.voters[s.w.rand.IntN(len(s.voters))].sign(s.w.ballot(size), at))
	}
	return votes
}

// datagrams encodes the votes of some time from now.
func (s *storm) datagrams(d time.Duration) (encoded [][]byte) {
	for nth := range int(d / time.Millisecond) {
		encoded = append(encoded, wire.Append(nil, batch(s.votesAt(nth, 128)...)))
	}
	return encoded
}

// arrive lets a millisecond pass, in which copies of a datagram come.
func (s *storm) arrive(datagram []byte, copies int) {
	s.clock += time.Millisecond
	s.env.SetClock(s.clock, epoch.Add(s.clock))
	for range copies {
		s.receive(datagram)
	}
	s.env.FireTimers()
}

func (s *storm) receive(datagram []byte) {
	s.buffer = append(s.buffer[:0], datagram...)
	m, err := s.parser.Parse(s.buffer)
	if err != nil {
		s.w.t.Fatal(err)
	}
	s.Handle(s.Contacts[0], m)
}

func TestAVoteCostsNoAllocationOfItsOwn(t *testing.T) {
	s := newStorm(t, 50, func(w *world) { w.suite = trusting{} })
	delivered := 0
	s.intake.deliver = func(*wire.Vote, bool) { delivered++ }
	datagrams := s.datagrams(3 * time.Second)
	next := 0
	second := func() {
		for range 1000 {
			s.arrive(datagrams[next], 1)
			s.receive(datagrams[max(0, next-500)]) // a duplicate
			next++
		}
	}
	second() // in which the tick grows
	// What is allowed is for slabs, slots, jobs and polls.
	each := testing.AllocsPerRun(1, second) / (1000 * stormBatch)
	if each > 0.1 || delivered < 14_000 {
		t.Fatalf("%d votes were delivered, with %.2f allocations for each", delivered, each)
	}
}

func TestADeliveredVoteNeverChanges(t *testing.T) {
	s := newStorm(t, 5)
	var delivered []*wire.Vote
	s.intake.deliver = func(v *wire.Vote, _ bool) { delivered = append(delivered, v) }
	sent := map[uint64][]byte{}
	for i := range 300 {
		votes := s.votesAt(0, 8+i%130)
		for _, v := range votes {
			sent[v.ShortID()] = wire.Append(nil, batch(v))
		}
		s.arrive(wire.Append(nil, batch(votes...)), 1+i%30) // enough to run up the debt
	}
	for range time.Second / time.Millisecond {
		s.arrive(nil, 0)
	}
	if len(delivered) != len(sent) {
		t.Fatalf("%d of %d votes were delivered", len(delivered), len(sent))
	}
	for _, v := range delivered {
		if !bytes.Equal(wire.Append(nil, batch(v)), sent[v.ShortID()]) {
			t.Fatalf("the vote %s is not as it was sent", v.ID)
		}
	}
}

// Copies that come while a vote waits to be verified take memory as forgeries would.
func TestVotesThatAreNotKeptTakeLittleMemory(t *testing.T) {
	s := newStorm(t, 5, func(w *world) { w.suite = trusting{} })
	s.intake.deliver = func(*wire.Vote, bool) {}
	const copies, size = 20, 350 // bytes for a vote in the window
	datagrams := s.datagrams(2 * time.Second)
	before := heapBytes()
	for _, datagram := range datagrams {
		s.arrive(datagram, copies)
	}
	each := (heapBytes() - before) / float64(s.window.count)
	if each > 2*size {
		t.Fatalf("%d votes take %.0f bytes each", s.window.count, each)
	}
	runtime.KeepAlive(datagrams)
}

func heapBytes() float64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return float64(m.HeapAlloc)
}
