package push

import (
	"fmt"
	"testing"

	"github.com/larkcast/larkcast/internal/lab/longtest"
)

// twinLAN has so many nodes run with one key. None of them produces, votes or is a bootstrap node.
func twinLAN(t *testing.T, nodes, twins, seed int) lan {
	l := newLAN(t, nodes, seed, "duration=30s", "votes.rate=150", "blocks.size=100000")
	first := -1
	for i := nodes - 1; twins > 0; i-- {
		if n := &l.Plan.Nodes[i]; i != l.producer && !n.Bootstrap {
			first, twins = max(first, i), twins-1
			n.Private, n.Key = l.Plan.Nodes[first].Private, l.Plan.Nodes[first].Key
		}
	}
	return l
}

func TestNodesThatTakeEachOthersSessionsGetTheVotes(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for seed := range 3 {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			twinLAN(t, 12, 8, seed).wantPromisesFrom(t, 0)
		})
	}
}
