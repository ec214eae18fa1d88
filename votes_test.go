package larkcast_test

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/host/datadir"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

func TestVotesReachOtherNodesUnlessTheApplicationRejectsThem(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 2)
		a, b := net.Members[0], net.Members[1]
		judged := make(chan string, 100)
		b.Config.ValidateVote = func(v larkcast.Vote) bool {
			judged <- string(v.Data)
			return string(v.Data) != "bad"
		}
		net.StartAll()
		stream := b.Votes()
		defer stream.Close()

		must(t, a.Vote([]byte("bad")))
		if got := <-judged; got != "bad" {
			t.Fatalf("the hook saw %q", got)
		}
		if accepted, err := a.VoteBatch([][]byte{[]byte("yes"), []byte("no")}); accepted != 2 || err != nil {
			t.Fatal(accepted, err)
		}
		var got []string
		for len(got) < 2 {
			votes, missed, err := stream.Next(nodetest.Context(t))
			must(t, err)
			for _, vote := range votes {
				if got = append(got, string(vote.Data)); vote.Voter != a.Key() || missed != 0 {
					t.Fatalf("got a vote of %s after missing %d", vote.Voter, missed)
				}
			}
		}
		if slices.Sort(got); !slices.Equal(got, []string{"no", "yes"}) {
			t.Fatal(got)
		}
	})
}

func TestAVoterOverItsLimitIsToldHowManyVotesWereTaken(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 1)
		net.Network.Limits.VotesPerSecond = 5
		net.Write()
		m := net.StartAll()[0]

		accepted, err := m.VoteBatch([][]byte{{1}, make([]byte, larkcast.MaxVoteSize+1)})
		wantError(t, err, larkcast.ErrTooLarge)
		more, err := m.VoteBatch(slices.Repeat([][]byte{{1}}, 1000))
		wantError(t, err, larkcast.ErrBusy)
		status, err := m.Status()
		if must(t, err); accepted != 0 || more == 0 || uint64(more) != status.Votes.Cast {
			t.Fatalf("%d and %d votes were accepted, and %d cast", accepted, more, status.Votes.Cast)
		}
	})
}

// nextVote returns the data of the next vote on a stream that gets one at a time.
func nextVote(t *testing.T, stream *larkcast.VoteStream) string {
	t.Helper()
	votes, _, err := stream.Next(nodetest.Context(t))
	if must(t, err); len(votes) != 1 {
		t.Fatalf("got %v", votes)
	}
	return string(votes[0].Data)
}

func TestAVoteHasOneIDEverywhereAndProvesItself(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 2)
		members := net.StartAll()
		streams := []*larkcast.VoteStream{members[0].Votes(), members[1].Votes()}
		var got []larkcast.Vote
		for range 2 {
			must(t, members[0].Vote([]byte("aye")))
			for _, stream := range streams {
				votes, _, err := stream.Next(nodetest.Context(t))
				must(t, err)
				got = append(got, votes...)
			}
		}
		v := got[0]
		if !reflect.DeepEqual(v, got[1]) || got[2].ID == v.ID || v.ID != sha256.Sum256(slices.Concat(v.Voter[:], v.Signed)) {
			t.Fatalf("got %+v", got)
		}
		name := net.Network.Name
		proven, err := larkcast.VerifyVote(name, v.Voter, v.Signed, v.Signature)
		if must(t, err); !reflect.DeepEqual(proven, v) || !ed25519.Verify(v.Voter[:], v.Signed, v.Signature) {
			t.Fatalf("%+v was verified as %+v", v, proven)
		}
		for what, err := range map[string]error{
			"network":   second(larkcast.VerifyVote("other", v.Voter, v.Signed, v.Signature)),
			"voter":     second(larkcast.VerifyVote(name, members[1].Key(), v.Signed, v.Signature)),
			"bytes":     second(larkcast.VerifyVote(name, v.Voter, got[2].Signed, v.Signature)),
			"no bytes":  second(larkcast.VerifyVote(name, v.Voter, nil, v.Signature)),
			"signature": second(larkcast.VerifyVote(name, v.Voter, v.Signed, v.Signature[1:])),
		} {
			if !errors.Is(err, larkcast.ErrInvalid) {
				t.Errorf("wrong %s: got %v", what, err)
			}
		}
	})
}

func second(_ larkcast.Vote, err error) error { return err }

func TestOnlyAStreamOfTheWindowCarriesVotesFromBeforeARestart(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		members := nodetest.Running(t, 3)
		a, b := members[0], members[2]
		must(t, b.Close())
		must(t, a.Vote([]byte("while down")))
		time.Sleep(time.Millisecond) // else the vote and the start are of one instant
		plain, whole := b.Start().Votes(), b.VotesInWindow()
		if got := nextVote(t, whole); got != "while down" {
			t.Fatal(got)
		}
		must(t, a.Vote([]byte("since")))
		if got, too := nextVote(t, plain), nextVote(t, whole); got != "since" || too != got {
			t.Fatal(got, too)
		}
	})
}

// gatedSigner signs once it is sent nil, and fails with any other error that it is sent.
type gatedSigner struct {
	ed25519.PrivateKey
	gate chan error
}

func (s gatedSigner) Sign(r io.Reader, message []byte, o crypto.SignerOpts) ([]byte, error) {
	if err := <-s.gate; err != nil {
		return nil, err
	}
	return s.PrivateKey.Sign(r, message, o)
}

func TestASlowOrFailingSignerHoldsUpOnlyItsOwnVotes(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 2)
		a, b := net.Members[0], net.Members[1]
		remote := gatedSigner{ed25519.NewKeyFromSeed(nodetest.Random(32)), make(chan error, 1)}
		key := larkcast.Key(remote.Public().(ed25519.PublicKey))
		a.Config.Signers = []crypto.Signer{remote}
		net.Network.Voters = append(net.Network.Voters, key)
		net.Write()
		net.StartAll()
		stream, ctx := b.Votes(), nodetest.Context(t)

		remote.gate <- errors.New("locked")
		_, err := a.VoteAs(ctx, key, []byte("failed"))
		wantError(t, err, larkcast.ErrSigner)
		_, err = a.VoteAs(ctx, b.Key(), []byte("not ours"))
		wantError(t, err, larkcast.ErrNotListed)

		remote.gate <- nil
		_, err = a.VoteAs(ctx, key, []byte("remote"))
		must(t, err)
		if votes, _, err := stream.Next(ctx); err != nil || len(votes) != 1 || votes[0].Voter != key {
			t.Fatal(votes, err)
		}

		brief, cancel := context.WithTimeout(ctx, 20*time.Millisecond)
		defer cancel()
		defer close(remote.gate)
		_, err = a.VoteAs(brief, key, []byte("hung"))
		wantError(t, err, context.DeadlineExceeded)
		must(t, a.Vote([]byte("local")))
		if got := nextVote(t, stream); got != "local" {
			t.Fatal(got)
		}
	})
}

func TestADeferredVoteIsDeliveredOnceAccepted(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 2)
		var asked atomic.Int32
		net.Members[1].Config.JudgeVote = func(larkcast.Vote) larkcast.Verdict {
			if asked.Add(1) < 3 {
				return larkcast.NotYet
			}
			return larkcast.Accept
		}
		members := net.StartAll()
		stream := members[1].Votes()
		must(t, members[0].Vote([]byte("soon")))
		if got := nextVote(t, stream); got != "soon" || asked.Load() != 3 {
			t.Fatalf("got %q after %d questions", got, asked.Load())
		}
	})
}

// A copy of the store, taken while the node runs, is what a crash would leave.
func TestARestartedNodeHearsEveryVoteOnceItIsReady(t *testing.T) {
	t.Parallel()
	for name, crash := range map[string]bool{"clean stop": false, "crash": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodetest.Virtual(t, func(t *testing.T) {
				members := nodetest.Running(t, 2)
				a, b := members[0], members[1]
				hear := func(data string) {
					stream := b.Votes()
					must(t, a.Vote([]byte(data)))
					if got := nextVote(t, stream); got != data {
						t.Fatalf("got %q for %q", got, data)
					}
				}
				hear("before")
				folder, left := filepath.Join(b.Config.DataDir, datadir.StoreDir), t.TempDir()
				must(t, os.CopyFS(left, os.DirFS(folder)))
				if must(t, b.Close()); crash {
					must(t, errors.Join(os.RemoveAll(folder), os.Rename(left, folder)))
				}
				must(t, b.Start().WaitReady(nodetest.Context(t)))
				hear("after")
			})
		})
	}
}

func hasNote(s *larkcast.Status, code string) bool {
	return slices.ContainsFunc(s.Notes, func(n larkcast.Note) bool { return n.Code == code })
}

// BenchmarkVoteLatency is the time from the cast of a vote until each of six other nodes on loopback has it.
func BenchmarkVoteLatency(b *testing.B) {
	for _, rate := range []int{10, 100, 200, 500} {
		b.Run(fmt.Sprint(rate, " a second"), func(b *testing.B) {
			members, began := nodetest.Running(b, 7), time.Now()
			var mu sync.Mutex
			var delays []time.Duration
			for _, m := range members {
				stream := m.Votes()
				go func() {
					for votes, _, err := stream.Next(b.Context()); err == nil; votes, _, err = stream.Next(b.Context()) {
						mu.Lock()
						for _, v := range votes {
							if v.Voter != m.Key() {
								delays = append(delays, time.Since(began)-time.Duration(binary.BigEndian.Uint64(v.Data)))
							}
						}
						mu.Unlock()
					}
				}()
			}
			cast := 0
			for due := time.Tick(time.Second / time.Duration(rate)); b.Loop(); cast++ {
				<-due
				nodetest.Must(b, members[cast%len(members)].Vote(binary.BigEndian.AppendUint64(nil, uint64(time.Since(began)))))
			}
			time.Sleep(time.Second)
			mu.Lock()
			defer mu.Unlock()
			if slices.Sort(delays); len(delays) != cast*(len(members)-1) {
				b.Fatalf("%d votes were delivered %d times", cast, len(delays))
			}
			b.ReportMetric(delays[len(delays)/2].Seconds()*1000, "p50-ms")
			b.ReportMetric(delays[len(delays)*95/100].Seconds()*1000, "p95-ms")
		})
	}
}

func TestACastThatWaitsForEarlierVotesEndsWithItsContext(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 2)
		net.Members[0].Config.UpMbit = 1
		voter := net.StartAll()[0]

		ctx, cancel := context.WithTimeout(t.Context(), larkcast.MaxVoteWait/4)
		defer cancel()
		accepted, err := voter.VoteAs(ctx, voter.Key(), slices.Repeat([][]byte{make([]byte, larkcast.MaxVoteSize)}, 2000)...)
		wantError(t, err, context.DeadlineExceeded)
		status, err := voter.Status()
		must(t, err)
		if accepted == 0 || uint64(accepted) != status.Votes.Cast {
			t.Fatalf("%d votes were accepted, and %d cast", accepted, status.Votes.Cast)
		}
	})
}

func TestANodeThatIsClosedFirstSendsTheVotesThatItAccepted(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 2)
		net.Members[0].Config.UpMbit = 1
		members := net.StartAll()
		voter, stream := members[0], members[1].Votes()
		defer stream.Close()

		accepted, err := voter.VoteBatch(slices.Repeat([][]byte{make([]byte, larkcast.MaxVoteSize)}, 30))
		must(t, err)
		must(t, voter.Close())
		ctx, cancel := context.WithTimeout(t.Context(), 2*larkcast.VoteWindow)
		defer cancel()
		for got := 0; got < accepted; {
			votes, _, err := stream.Next(ctx)
			if err != nil {
				t.Fatalf("%d of %d accepted votes came: %v", got, accepted, err)
			}
			got += len(votes)
		}
	})
}

func TestABatchLargerThanTheCreditIsTakenWhole(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		const votes = 200
		members := nodetest.Running(t, 2)
		stream := members[1].Votes()
		defer stream.Close()

		_, err := members[0].VoteBatch(slices.Repeat([][]byte{make([]byte, larkcast.MaxVoteSize)}, votes))
		must(t, err)
		for got := 0; got < votes; {
			arrived, _, err := stream.Next(nodetest.Context(t))
			must(t, err)
			got += len(arrived)
		}
	})
}

// A few votes are signed on the event loop, and more are signed off it.
func TestCastsThatAreGivenUpReportExactlyWhatTheyCast(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		voter := nodetest.Running(t, 2)[0]
		var accepted atomic.Uint64
		var all sync.WaitGroup
		for _, size := range []int{1, 2, 16, 17, 65} {
			all.Go(func() {
				for i := range 20 {
					ctx, cancel := context.WithTimeout(t.Context(), time.Duration(i)*20*time.Microsecond)
					count, err := voter.VoteAs(ctx, voter.Key(), slices.Repeat([][]byte{{1}}, size)...)
					cancel()
					if (err == nil) != (count == size) {
						t.Errorf("%d of %d votes were accepted, with the error %v", count, size, err)
					}
					accepted.Add(uint64(count))
				}
			})
		}
		all.Wait()
		status, err := voter.Status()
		must(t, err)
		if accepted.Load() != status.Votes.Cast {
			t.Fatalf("%d votes were accepted, and %d cast", accepted.Load(), status.Votes.Cast)
		}
	})
}
