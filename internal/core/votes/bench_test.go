package votes

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/env/envtest"
	"github.com/larkcast/larkcast/internal/proto/suite"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// BenchmarkLeaf is what a vote costs a node that relays nothing, at 5,000 votes a second from 5,000
// voters, from its parsing to its delivery and without the signature check. It also reports the memory that the node then holds.
func BenchmarkLeaf(b *testing.B) {
	s := newStorm(b, 5000, func(w *world) { w.suite = trusting{} })
	datagrams, began, empty := s.datagrams(10*time.Second), s.clock, heapBytes()
	for b.Loop() {
		s.w.clock = envtest.NewClock(began) // the old one's timers hold the last life
		s.w.Clock = s.w.clock
		s.start()
		s.clock, s.intake.deliver = began, func(*wire.Vote, bool) {}
		for _, datagram := range datagrams {
			s.arrive(datagram, 1)
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(datagrams)*stormBatch), "ns/vote")
	b.ReportMetric((heapBytes()-empty)/1000, "KB")
	runtime.KeepAlive([]any{datagrams, s})
}

// BenchmarkCheck is the real signature check of one vote, by batch size and number of voters.
func BenchmarkCheck(b *testing.B) {
	for _, count := range []int{24, 5000, 20_000} {
		var voters []*node
		w := newWorld(b, count, 0, func(w *world) { w.suite, voters, w.nodes = suite.Real(), w.nodes, nil })
		votes := make([]*wire.Vote, 80*fullBatch)
		for i := range votes {
			votes[i] = voters[w.rand.IntN(count)].sign(w.ballot(128), epoch)
		}
		for _, size := range []int{1, 4, 20, 64, 128, fullBatch} {
			b.Run(fmt.Sprintf("voters=%d/batch=%d", count, size), func(b *testing.B) {
				domain, at := wire.VoteDomain(w.network.Name), 0
				for b.Loop() {
					w.suite.VerifyVotes(domain, votes[at:at+size])
					at = (at + size) % len(votes)
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*size)/1000, "µs/vote")
			})
		}
	}
}
