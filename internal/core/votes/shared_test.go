package votes_test

import (
	"testing"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/lab/longtest"
)

// The load needs about three quarters of the mean link.
func TestJammedSharedLinksBreakNoPromise(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	runLoud(t, planOf(t, "shared-links", "nodes=400", "duration=18s", "shared_link.mbit=550", "shared_link.packets=8000"), false)
}

// Each vote must leave by one of the two links. That is 10 Mbit/s, and they have 2.
func TestSharedLinksThatAreSlowerThanTheVotesLoseNone(t *testing.T) {
	knownbug.Expect(t, "never delivered")
	runLoud(t, planOf(t, "shared-links", "nodes=8", "warmup=0s", "duration=3s", "blocks.size=1000", "blocks.producers=1", "votes.size=1024", "votes.rate=1200", "votes.voters=1.0",
		"shared_link.nodes=4", "shared_link.mbit=1"), true)
}
