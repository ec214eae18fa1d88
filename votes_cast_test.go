package larkcast_test

import (
	"bytes"
	"context"
	"crypto"
	"crypto/ed25519"
	"errors"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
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

// droppingSigner leaves the calls that it gets while it is silent unanswered until the test ends.
type droppingSigner struct {
	ed25519.PrivateKey
	test    context.Context
	silent  atomic.Bool
	dropped atomic.Int32
}

func (s *droppingSigner) Sign(r io.Reader, message []byte, opts crypto.SignerOpts) ([]byte, error) {
	if s.silent.Load() {
		s.dropped.Add(1)
		<-s.test.Done()
	}
	return s.PrivateKey.Sign(r, message, opts)
}

func (s *droppingSigner) key() larkcast.Key { return larkcast.Key(s.Public().(ed25519.PublicKey)) }

func TestASilentSignerFailsItsOwnVotesOnlyAndOnlyWhileItIsSilent(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 1)
		m := net.Members[0]
		flaky := &droppingSigner{PrivateKey: ed25519.NewKeyFromSeed(nodetest.Random(32)), test: t.Context()}
		well := &droppingSigner{PrivateKey: ed25519.NewKeyFromSeed(nodetest.Random(32)), test: t.Context()}
		m.Config.Signers = []crypto.Signer{flaky, well}
		net.Network.Voters = append(net.Network.Voters, flaky.key(), well.key())
		net.Write()
		net.StartAll()
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		batch := slices.Repeat([][]byte{[]byte("aye")}, 10)

		flaky.silent.Store(true)
		var callers sync.WaitGroup
		for range 100 {
			callers.Go(func() {
				_, err := m.VoteAs(ctx, flaky.key(), []byte("aye"))
				if !errors.Is(err, larkcast.ErrSigner) && !errors.Is(err, larkcast.ErrBusy) {
					t.Errorf("a silent signer gave %v", err)
				}
			})
		}
		for flaky.dropped.Load() < 64 && ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
		if _, err := m.VoteAs(ctx, well.key(), batch...); err != nil {
			t.Errorf("the other key: %v", err)
		}
		callers.Wait()

		before := flaky.dropped.Load()
		_, err := m.VoteAs(ctx, flaky.key(), batch...)
		wantError(t, err, larkcast.ErrSigner)
		if calls := flaky.dropped.Load() - before; calls != 1 {
			t.Errorf("a signer that is known to be silent got %d more calls", calls)
		}

		flaky.silent.Store(false)
		if accepted, err := m.VoteAs(ctx, flaky.key(), batch...); err != nil || accepted != len(batch) {
			t.Errorf("once it is back: %d votes, %v", accepted, err)
		}
	})
}

func TestALargeVoteOfAnOutsideSignerIsProvenWholeOnANodeWithALowerLimit(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 3)
		voter, reader := net.Members[0], net.Members[2]
		outside := &droppingSigner{PrivateKey: ed25519.NewKeyFromSeed(nodetest.Random(32)), test: t.Context()}
		voter.Config.Signers = []crypto.Signer{outside}
		net.Network.Voters = append(net.Network.Voters, outside.key())
		net.Write()
		net.StartAll()
		data := nodetest.Random(larkcast.MaxLargeVoteSize + 1)
		refused := func(size int, limit string) {
			t.Helper()
			accepted, err := voter.VoteBatch([][]byte{{1}, data[:size]})
			if wantError(t, err, larkcast.ErrTooLarge); accepted != 0 || !strings.Contains(err.Error(), limit+" bytes, which is the network file's max_vote_bytes") {
				t.Errorf("%d accepted, and the refusal is %v", accepted, err)
			}
		}
		refused(larkcast.MaxVoteSize+1, "1024")
		net.Network.MaxVoteBytes = larkcast.MaxLargeVoteSize
		net.Write()
		must(t, voter.Reload())
		refused(len(data), "32768")

		data = data[:voter.VoteSizeLimit()]
		stream := reader.OpenVotes(larkcast.VoteOptions{Groups: data[:1]})
		defer stream.Close()
		result, err := voter.Cast(nodetest.Context(t), larkcast.Ballot{Voter: outside.key(), Votes: [][]byte{data}, Wait: true})
		must(t, err)
		votes, _, err := stream.Next(nodetest.Context(t))
		must(t, err)
		proven, err := larkcast.VerifyVote(net.Network.Name, outside.key(), votes[0].Signed, votes[0].Signature)
		if must(t, err); result.Acknowledged != 1 || len(votes) != 1 || !bytes.Equal(proven.Data, data) || proven.ID != votes[0].ID || reader.VoteSizeLimit() != larkcast.MaxVoteSize {
			t.Errorf("%+v, and %d votes of which the first has %d bytes", result, len(votes), len(proven.Data))
		}
	})
}

func TestAStalledReaderKeepsLargeVotesByTheirSize(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 1)
		net.Network.MaxVoteBytes = larkcast.MaxLargeVoteSize
		net.Write()
		m := net.StartAll()[0]
		streams := []*larkcast.VoteStream{m.Votes(), m.OpenVotes(larkcast.VoteOptions{Groups: []byte{0}})}
		const cast, kept = 1200, larkcast.VoteBacklog / (larkcast.MaxLargeVoteSize / larkcast.MaxVoteSize)
		for range cast {
			must(t, m.Vote(make([]byte, larkcast.MaxLargeVoteSize)))
			time.Sleep(10 * time.Millisecond)
		}
		for _, stream := range streams {
			var got, missed int
			for got+missed < cast {
				votes, lost, err := stream.Next(nodetest.Context(t))
				must(t, err)
				got, missed = got+len(votes), missed+int(lost)
			}
			if stream.Close(); got != kept || missed != cast-kept {
				t.Errorf("%d votes came, and %d were missed", got, missed)
			}
		}
	})
}
