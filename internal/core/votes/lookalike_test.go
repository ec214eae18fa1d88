package votes

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// listLookalikes adds keys on both sides of the first node's that share its prefix.
func listLookalikes(w *world) {
	keys := slices.Clone(w.network.Voters)
	for _, next := range []byte{0, 1, 255} {
		var key ident.Key
		copy(key[:], w.nodes[0].self[:wire.VoterPrefix])
		key[wire.VoterPrefix] = next
		keys = append(keys, key)
	}
	w.network = network.New("test", 3, nil, keys)
}

func TestKeysThatCopyAVotersPrefixDoNotSilenceIt(t *testing.T) {
	t.Parallel()
	const votes = 20
	w := newWorld(t, 12, 1, listLookalikes)
	voter := w.nodes[0]
	for i := range votes {
		if err := voter.cast(fmt.Sprint(i)); err != nil {
			t.Fatal(err)
		}
		w.run(time.Second)
	}
	for i, n := range w.nodes {
		if n.byVoter[voter.self] != votes || n.counted("drop_vote_forged") > 0 || n.checked >= 2*votes {
			t.Errorf("node %d got %d of %d votes for %d checks, and counted %v", i, n.byVoter[voter.self], votes, n.checked, n.env.Counts())
		}
	}
}

func TestAVoteThatNoKeyOfItsPrefixSignedIsOneForgery(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, 0, listLookalikes)
	forger, n := w.nodes[1], w.nodes[2]
	vote := w.nodes[0].sign("forged", n.wall())
	vote.ID, vote.Data = ident.Hash{}, []byte("changed")
	n.hear(forger, &wire.VoteBatch{Votes: []*wire.Vote{vote}})
	w.run(time.Second)
	if len(n.got) > 0 || n.counted("drop_vote_forged") != 1 {
		t.Errorf("got %v, and counted %v", n.got, n.env.Counts())
	}
}
