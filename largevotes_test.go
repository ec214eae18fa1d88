package larkcast_test

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"strings"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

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
