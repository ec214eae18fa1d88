package push

import (
	"fmt"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/lab/link"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
)

// Two nodes of three are most of the network, so the producer is not cut off. Its one peer's downlink is still not its own uplink.
func TestAProducerWhoseOnlyPeerIsSlowIsNotThrottled(t *testing.T) {
	t.Parallel()
	answersPromptlyBesideASlowPeer(t, "header_version=2") // version 3 gives another run, which the next test has
}

func TestAProducerWhoseOnlyPeerIsSlowIsNeverHeldBack(t *testing.T) {
	longtest.Only(t)
	knownbug.Expect(t, "was answered at")
	for seed := 1; seed <= 12; seed++ {
		answersPromptlyBesideASlowPeer(t, fmt.Sprint("seed=", seed))
	}
}

func answersPromptlyBesideASlowPeer(t *testing.T, setting string) {
	t.Helper()
	l := newLoad(t, "surge", "nodes=3", "blocks.producers=1", "blocks.interval=500ms", "blocks.surge_for=0s", "drain=1s", setting)
	producer := l.calls[0].Producer
	slow, away := (producer+1)%3, (producer+2)%3
	l.Plan.Faults = []plan.Fault{
		{Kind: scenario.Partition, At: 3 * time.Second, For: time.Minute, Nodes: []int{away}},
		{Kind: scenario.Degrade, At: 3 * time.Second, Nodes: []int{slow}, Link: link.Conditions{DownMbit: 5}},
	}
	l.run(t)
	for _, c := range l.calls {
		if c.header == nil || c.answered-c.At > 100*time.Millisecond {
			t.Fatalf("the block offered at %v was answered at %v: %v", c.At, c.answered, c.err)
		}
	}
}

// The seeds differ in what the peer has found of its downlink by then, and in when it would next measure that.
func TestABlockIsPromptOnceTheUplinkToTheOnlyPeerHasRecovered(t *testing.T) {
	t.Parallel()
	for _, seed := range []string{"seed=1", "seed=2", "seed=5"} {
		l := newLoad(t, "surge", seed, "nodes=2", "blocks.producers=1", "blocks.size=200000", "blocks.interval=5s", "blocks.surge_for=0s", "duration=41s", "drain=20s")
		last := l.calls[len(l.calls)-1]
		last.Size = 1_500_000
		l.Plan.Faults = []plan.Fault{{Kind: scenario.Degrade, For: last.At, Nodes: []int{last.Producer}, Link: link.Conditions{UpMbit: 0.5}}}
		l.run(t)
		if took := last.everywhere(t) - last.At; took > 3*time.Second {
			t.Errorf("%s: the first block after the recovery took %v", seed, took)
		}
	}
}
