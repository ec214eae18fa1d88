package subscriptions_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"weak"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/host/topics"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
	"github.com/larkcast/larkcast/internal/service/subscriptions"
)

var must = nodetest.Must

func TestTheFileMayComeFromAnEditor(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m := nodetest.Running(t, 1)[0]
		must(t, os.WriteFile(filepath.Join(m.Config.DataDir, "topics.txt"), []byte("\ufeff# our topics\r\ntxs # the mempool\rnews\n"), 0o600))
		_, err := subscriptions.Open(m.Node, nil, nil)
		must(t, err)
		status, err := m.Status()
		must(t, err)
		var names []string
		for _, topic := range status.Topics {
			names = append(names, topic.Name)
		}
		if slices.Sort(names); !slices.Equal(names, []string{"news", "txs"}) {
			t.Errorf("the node reads %q", names)
		}
	})
}

func TestAcceptedTopicsLeaveRoomForTheGivenOnes(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m, given := nodetest.Running(t, 1)[0], []string{"given"}
		set, err := subscriptions.Open(m.Node, given, nil)
		must(t, err)
		must(t, set.Remove(t.Context(), "given"))
		for i := range topics.MaxTopics - 1 {
			must(t, set.Add(t.Context(), fmt.Sprint("shard-", i)))
		}
		if err := set.Add(t.Context(), "last"); !errors.Is(err, larkcast.ErrInvalid) {
			t.Errorf("a topic took the place of the given one: %v", err)
		}
		must(t, m.Close())
		_, err = subscriptions.Open(m.Start().Node, given, nil)
		must(t, err)
	})
}

func TestAReleasedSetDoesNotOutliveItsNode(t *testing.T) {
	var set weak.Pointer[subscriptions.Set]
	nodetest.Virtual(t, func(t *testing.T) {
		s, err := subscriptions.Open(nodetest.Running(t, 1)[0].Node, []string{"txs"}, nil)
		must(t, err)
		s.Release()
		set = weak.Make(s)
	})
	for range 10 { // pools and finalizers each take a cycle
		runtime.GC()
	}
	if set.Value() != nil {
		t.Error("the set is still in memory")
	}
}
