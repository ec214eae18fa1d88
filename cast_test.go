package larkcast_test

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

func TestVotesThatWereWaitedForOutliveTheirVoter(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		const votes = 500
		members, ctx := nodetest.Running(t, 2), nodetest.Context(t)
		stream := members[1].Votes()
		defer stream.Close()
		result, err := members[0].Cast(ctx, larkcast.Ballot{Votes: slices.Repeat([][]byte{{1}}, votes), Wait: true})
		members[0].Muted.Store(true)
		if err != nil || result != (larkcast.CastResult{Accepted: votes, Acknowledged: votes}) {
			t.Fatal(result, err)
		}
		for got := 0; got < votes; {
			some, _, err := stream.Next(ctx)
			must(t, err)
			got += len(some)
		}
	})
}

func TestAWaitForAVoteThatReachesNobodyEndsUnacknowledged(t *testing.T) {
	for name, end := range map[string]func(*nodetest.Member, context.CancelFunc){
		"with the window":  func(*nodetest.Member, context.CancelFunc) {},
		"with its context": func(_ *nodetest.Member, cancel context.CancelFunc) { cancel() },
		"with the node":    func(m *nodetest.Member, _ context.CancelFunc) { _ = m.Close() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodetest.Virtual(t, func(t *testing.T) {
				voter := nodetest.Running(t, 2)[0]
				voter.Muted.Store(true)
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				var ending sync.WaitGroup
				defer ending.Wait()
				ending.Go(func() { time.Sleep(time.Second); end(voter, cancel) })
				result, err := voter.Cast(ctx, larkcast.Ballot{Votes: [][]byte{{1}, {2}}, Wait: true})
				if !errors.Is(err, larkcast.ErrUnacknowledged) || result != (larkcast.CastResult{Accepted: 2}) {
					t.Fatal(result, err)
				}
			})
		})
	}
}

// With three nodes the sentries are the whole network, also by what they remember after a restart.
func TestACastBehindTwoSentriesIsAcknowledged(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		for _, size := range []int{3, 4} {
			net := nodetest.New(t, size)
			sentries, validator := net.Members[:2], net.Members[2]
			key, err := larkcast.Init(validator.Config.DataDir)
			must(t, err)
			validator.Config.Bootstrap = []string{}
			for _, sentry := range sentries {
				sentry.Config.PrivatePeers = []larkcast.Key{key}
				validator.Config.Sentries = append(validator.Config.Sentries, sentry.Start().Config.Listen)
			}
			for _, m := range net.Members[2:] {
				m.Start()
			}
			for run := range byte(2) {
				for _, m := range net.Members {
					must(t, m.WaitReady(nodetest.Context(t)))
				}
				result, err := validator.Cast(nodetest.Context(t), larkcast.Ballot{Votes: [][]byte{{run, 1}, {run, 2}}, Wait: true})
				if err != nil || result != (larkcast.CastResult{Accepted: 2, Acknowledged: 2}) {
					t.Fatalf("among %d nodes, in run %d: %+v, %v", size, run, result, err)
				}
				if run == 0 {
					for _, m := range net.Members[:3] {
						must(t, m.Close())
					}
					for _, m := range net.Members[:3] {
						m.Start()
					}
				}
			}
		}
	})
}
