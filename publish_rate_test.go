package larkcast_test

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

// rated returns a node whose key may publish so many bytes a second, and has just used its whole burst of 16 MiB.
func rated(t *testing.T, rate float64) *nodetest.Member {
	net := nodetest.New(t, 1)
	net.Network.Limits.BlockBytesPerSecond = rate
	net.Write()
	m := net.StartAll()[0]
	m.MustPublish(nodetest.Random(16 << 20))
	return m
}

// publishAsTold publishes a new block, and comes back whenever it is told to. It returns how often that was.
func publishAsTold(ctx context.Context, m *nodetest.Member, size int) (refusals int, err error) {
	for body := nodetest.Random(size); ; refusals++ {
		_, err := m.Publish(ctx, larkcast.NextSeq, body)
		busy, refused := errors.AsType[*larkcast.BusyError](err)
		if !refused || ctx.Err() != nil {
			return refusals, err
		}
		time.Sleep(busy.RetryAfter)
	}
}

func TestSmallerBlocksDoNotKeepALargeOneOverTheRateLimit(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) { amidSmallerBlocks(t, rated(t, 1<<20), 2<<20, 200<<10) })
}

func TestSmallerBlocksDoNotKeepAWideOneOverTheRateLimit(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) { amidSmallerBlocks(t, wideWithKeys(t, 1), larkcast.MaxBlockSize, 2<<20) })
}

// amidSmallerBlocks publishes two large blocks, while two other callers keep the key over its rate.
func amidSmallerBlocks(t *testing.T, m *nodetest.Member, large, small int) {
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	var others sync.WaitGroup
	defer others.Wait()
	defer cancel()
	for range 2 {
		others.Go(func() {
			for ctx.Err() == nil {
				_, _ = publishAsTold(ctx, m, small)
			}
		})
	}
	for range 2 {
		if refusals, err := publishAsTold(ctx, m, large); err != nil {
			t.Fatalf("after %d refusals: %v", refusals, err)
		}
	}
}

// wideWithKeys returns a node that signs for so many keys. They may publish blocks of the largest size, and 8 MiB a second.
func wideWithKeys(t *testing.T, keys int) *nodetest.Member {
	net := nodetest.New(t, 1)
	for _, signer := range net.ListProducers(keys - 1) {
		net.Members[0].Config.Signers = append(net.Members[0].Config.Signers, signer)
	}
	net.Network.MaxBlockBytes, net.Network.Limits.BlockBytesPerSecond = larkcast.MaxBlockSize, 8<<20
	net.Write()
	return net.StartAll()[0]
}

// wideBehindAWaiter publishes a block of the largest size while a smaller one waits for the rate, on a node with so many keys.
func wideBehindAWaiter(t *testing.T, keys int) {
	m := wideWithKeys(t, keys)
	m.MustPublish(nodetest.Random(larkcast.MaxBlockSize))
	publish := func(size int) error {
		_, err := m.PublishDraft(t.Context(), larkcast.Draft{Body: nodetest.Random(size), Patience: time.Minute})
		return err
	}
	if err := publish(16 << 20); !errors.Is(err, larkcast.ErrBusy) {
		t.Fatal(err)
	}
	var waiter sync.WaitGroup
	defer waiter.Wait()
	waiter.Go(func() {
		if err := publish(16 << 20); err != nil {
			t.Error(err)
		}
	})
	time.Sleep(500 * time.Millisecond)
	if err := publish(larkcast.MaxBlockSize); err != nil {
		t.Errorf("the wide block got no place in the line: %v", err)
	}
}

func TestAWideBlockWaitsForTheRateBehindASmallerOne(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) { wideBehindAWaiter(t, 1) })
}

func TestAWideBlockWaitsForTheRateBehindASmallerOneBesideAnotherKey(t *testing.T) {
	knownbug.Expect(t, "the wide block got no place in the line")
	nodetest.Virtual(t, func(t *testing.T) { wideBehindAWaiter(t, 2) })
}

func TestADraftThatWaitsForTheRateGoesOnceTheLimitIsRaised(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 1)
		net.Network.Limits.BlockBytesPerSecond = 100 << 10
		net.Write()
		m := net.StartAll()[0]
		m.MustPublish(nodetest.Random(16 << 20))
		d, began := larkcast.Draft{Body: nodetest.Random(8 << 20), Patience: time.Hour}, time.Now()
		if _, err := m.PublishDraft(t.Context(), d); !errors.Is(err, larkcast.ErrBusy) {
			t.Fatal(err)
		}
		var operator sync.WaitGroup
		defer operator.Wait()
		operator.Go(func() {
			time.Sleep(time.Second)
			net.Network.Limits.BlockBytesPerSecond = 32 << 20
			net.Write()
			if err := m.Reload(); err != nil {
				t.Error(err)
			}
		})
		if _, err := m.PublishDraft(t.Context(), d); err != nil || time.Since(began) > 2*time.Second {
			t.Errorf("it took %v: %v", time.Since(began), err)
		}
	})
}

func TestAKeyOverItsRateIsToldWhenItsBlockFits(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m, began := rated(t, 100<<10), time.Now()
		refusals, err := publishAsTold(t.Context(), m, 1000<<10)
		if took := time.Since(began); err != nil || refusals != 1 || took < 9*time.Second || took > 11*time.Second {
			t.Errorf("a block that needs 10 s of the rate took %v and %d refusals: %v", took, refusals, err)
		}
	})
}

func TestADraftDoesNotWaitForARateThatItsPatienceWillNotSee(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m, began := rated(t, 100<<10), time.Now()
		for _, patience := range []time.Duration{0, 0, 8 * time.Second} {
			if _, err := m.PublishDraft(t.Context(), larkcast.Draft{Body: nodetest.Random(1000 << 10), Patience: patience}); !errors.Is(err, larkcast.ErrBusy) {
				t.Fatal(err)
			}
		}
		if took := time.Since(began); took > time.Second {
			t.Errorf("the refusals took %v", took)
		}
	})
}

func TestDraftsThatWaitForTheirKeysRateLeaveTheQueueToOtherKeys(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 1)
		signer := net.ListProducers(1)[0]
		net.Members[0].Config.Signers = []crypto.Signer{signer}
		net.Network.Limits.BlockBytesPerSecond = 1 << 20
		net.Write()
		m := net.StartAll()[0]
		ctx, cancel := context.WithCancel(t.Context())
		var greedy, modest sync.WaitGroup
		defer greedy.Wait()
		defer cancel()
		for range 6 { // one is published, one is refused, and four fill the queue
			greedy.Go(func() {
				_, _ = m.PublishDraft(ctx, larkcast.Draft{Body: nodetest.Random(16 << 20), Patience: time.Hour})
			})
			time.Sleep(time.Second)
		}
		for range 20 {
			modest.Go(func() {
				d := larkcast.Draft{Producer: larkcast.Key(signer.Public().(ed25519.PublicKey)), Body: nodetest.Random(100)}
				if _, err := m.PublishDraft(ctx, d); err != nil {
					t.Error(err)
				}
			})
		}
		modest.Wait()
	})
}
