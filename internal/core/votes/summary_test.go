package votes

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

func TestSummaries_ALateVoteInASlotThatHadAgreedIsPolledFor(t *testing.T) {
	t.Parallel()
	for _, age := range []time.Duration{time.Second, Window - 200*time.Millisecond} {
		t.Run(age.String(), func(t *testing.T) { lateVoteIsPolledFor(t, age) })
	}
}

// lateVoteIsPolledFor has a vote of some age reach a trusted node just after a summary has left.
func lateVoteIsPolledFor(t *testing.T, age time.Duration) {
	const every = 2800 * time.Millisecond
	w := newWorld(t, 2, 0)
	n, trusted := w.nodes[0], w.nodes[1]
	w.part(w.nodes[:1]) // so that only the summaries pass
	standsIn := func() (stands bool) {
		var votes []byte
		trusted.do(func() { votes = trusted.SummarizeVotes() })
		n.do(func() {
			n.OnVoteSummary(n.view[trusted], votes)
			stands = n.recovery.summarized(n.view[trusted], n.recovery.trustedPolls.Of(n.view[trusted]))
		})
		return stands
	}
	for range recountFor/every + 2 {
		standsIn()
		w.run(every)
	}
	late := trusted.sign(w.ballot(128), trusted.wall().Add(-age))
	if !standsIn() {
		t.Fatal("equal summaries stand in for no poll")
	}
	trusted.hear(n, &wire.VoteBatch{Votes: []*wire.Vote{late}})
	if w.run(every); standsIn() {
		t.Error("the summary with the vote stands in for a poll")
	}
}
