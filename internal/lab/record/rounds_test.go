package record

import (
	"slices"
	"testing"

	"github.com/larkcast/larkcast/internal/lab/link"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

func TestAValidatorNeedsTheBlockAndTwoThirdsOfDistinctVotes(t *testing.T) {
	p := &plan.Plan{}
	for i := range 5 {
		p.AddNode(link.Place{}, ident.Subtree{})
		p.Nodes[i].Validator = i < 4
	}
	r, cast := NewRecorder(0, p.Schedule()), []phase{}
	r.PlayRounds(func(payload []byte) {
		v, _ := parseRoundVote(payload, p.RoundSize())
		cast = append(cast, v.phase)
	})
	hear := func(v roundVote, voters ...int) {
		for _, i := range voters {
			data := v.payload(p.RoundSize())
			r.GotVote(0, &p.Nodes[i].Key, data, &ident.Hash{})
		}
	}
	want := func(commits int, votes ...phase) {
		t.Helper()
		if len(r.Rounds.Commits) != commits || !slices.Equal(cast, votes) {
			t.Fatalf("%d commits, and the new votes %v", len(r.Rounds.Commits), cast)
		}
		cast = nil
	}
	early, late := Block{Seq: 1}, Block{Seq: 2}
	r.beginRound(0, early)
	want(0, prevote)
	hear(roundVote{prevote, early}, 0, 1, 1, 4)
	want(0)
	hear(roundVote{prevote, early}, 2, 3)
	hear(roundVote{precommit, early}, 0, 1)
	want(0, precommit)
	hear(roundVote{precommit, early}, 2, 3)
	hear(roundVote{prevote, late}, 1, 2, 3)
	hear(roundVote{precommit, late}, 1, 2, 3)
	want(1)
	r.beginRound(0, late)
	want(2, prevote, precommit)
	if r.Votes.Forged != 1 {
		t.Errorf("%d votes count as forged, want that of node 4", r.Votes.Forged)
	}
}
