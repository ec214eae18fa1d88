package loopback_test

import (
	"bytes"
	"math/rand/v2"
	"runtime"
	"sync"
	"testing"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

// The sender and the openers work only on several processors, which tests in virtual time are not raced with. Memory that
// went to a later block while the sender still read it would show as a forged shred.
func TestHeavyBlocksArriveWholeWhileNodesFail(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	const producers, rounds = 3, 8
	net := nodetest.New(t, 6)
	net.Network.Confirmations, net.Network.Limits.BlockBytesPerSecond = 2, 1e10
	net.Write()
	m := net.StartAll()
	deaf, mute, restarted := m[producers], m[producers+1], m[producers+2]
	var bodies sync.Map
	for round := range rounds {
		var publishers sync.WaitGroup
		for _, producer := range m[:producers] {
			publishers.Go(func() {
				body := nodetest.Random(1_000_000 + rand.IntN(200_000))
				id, err := producer.Publish(nodetest.Context(t), larkcast.NextSeq, body)
				if bodies.Store(id, body); err != nil {
					t.Error(err)
				}
			})
		}
		deaf.Deaf.Store(round%4 == 1)
		mute.Muted.Store(round%4 == 2)
		if round%4 == 2 {
			wantNoFalseBytes(t, restarted)
			nodetest.Must(t, restarted.Close())
			restarted.Start()
		}
		publishers.Wait()
	}
	for _, member := range m {
		for id, body := range bodies.Range {
			nodetest.Until(t, "a block has arrived whole", func() bool {
				got, err := member.Fetch(id.(larkcast.BlockID))
				return err == nil && bytes.Equal(got.Body, body.([]byte))
			})
		}
		wantNoFalseBytes(t, member)
	}
}

func wantNoFalseBytes(t *testing.T, m *nodetest.Member) {
	t.Helper()
	s, err := m.Status()
	nodetest.Must(t, err)
	for _, drop := range []string{"forged_shred", "unauthentic", "malformed", "bad_manifest"} {
		if n := s.Drops[drop]; n > 0 {
			t.Errorf("%d drops as %s", n, drop)
		}
	}
}
