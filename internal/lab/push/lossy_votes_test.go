package push

import (
	"fmt"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/link"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
)

// Every path loses 30%, and five nodes vote on uplinks of 10 Mbit/s. One of them also produces, and so fetches votes late.
// With seed 125, a jam begins at a node while it lacks votes from before its window.
func TestVotersWithFullUplinksLoseNoVotesUnderHeavyLoss(t *testing.T) {
	longtest.Only(t)
	for _, seed := range []int{1, 2, 3, 125} {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			l, lossAtEachEnd := newLAN(t, 20, seed, "duration=30s", "drain=25s", "votes.voters=1.0"), 0.163
			p, class := l.Plan, &l.Plan.Classes[0]
			class.UpMbit, class.DownMbit, class.AccessMs = 10, 100, 10
			lossy := plan.Fault{Kind: scenario.Degrade, At: time.Second, For: p.End, Link: link.Conditions{Loss: &lossAtEachEnd}}
			for i := range p.Nodes {
				lossy.Nodes, p.Nodes[i].Voter = append(lossy.Nodes, i), i%4 == l.producer%4
			}
			p.Faults = []plan.Fault{lossy}
			nodes, schedule := run(t, l.Trial).Record.Nodes, p.Schedule()
			for _, n := range nodes {
				cast, lost := 0, 0
				for id := range schedule.Len() {
					if v := schedule.Vote(id); v.At > 0 && nodes[v.Voter].Votes.Accepted.Has(v.Nth) {
						if cast++; !n.Votes.Got.Has(id) {
							lost++
						}
					}
				}
				if cast == 0 || 1000*lost > cast {
					t.Errorf("node %d lost %d of %d votes", n.Index, lost, cast)
				}
			}
		})
	}
}
