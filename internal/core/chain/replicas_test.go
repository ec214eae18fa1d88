package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
)

// sharedSentryWorld has five nodes, of which some validators are behind one sentry. Node 0 produces, and needs three replicas.
func sharedSentryWorld(t *testing.T, sentry int, validators ...int) *world {
	w := idleWorld(t, 5, 1)
	w.network.Confirmations = 3
	w.seed = w.nodes[sentry]
	for _, i := range validators {
		w.nodes[i].sentry, w.nodes[i].nat = w.nodes[sentry], true
	}
	w.parted = func(a, b int) bool {
		return a != sentry && b != sentry && (w.nodes[a].sentry != nil || w.nodes[b].sentry != nil)
	}
	for _, n := range w.nodes {
		n.start()
	}
	w.ready(w.nodes...)
	return w
}

func TestTheValidatorsOfOneSentryAreEachOthersReplicas(t *testing.T) {
	w := sharedSentryWorld(t, 1, 0, 2, 3)
	w.confirm(w.nodes[0].offer(w.body(100), 0))
}

func TestASentrysValidatorsAreItsReplicas(t *testing.T) {
	w := sharedSentryWorld(t, 0, 1, 2, 3)
	w.confirm(w.nodes[0].offer(w.body(100), 0))
}

func TestAValidatorSaysThatItIsShortOfReceipts(t *testing.T) {
	w := sharedSentryWorld(t, 1, 0)
	validator := w.nodes[0]
	w.nodes[3].kill()
	w.nodes[4].kill()
	pending := validator.offer(w.body(100), 0)
	w.until(15*time.Second, "it says so", func() bool { return validator.Status().ShortOfReceipts })
	w.nodes[4].restart(nil)
	w.confirm(pending)
	if validator.Status().ShortOfReceipts {
		t.Error("it still says so")
	}
}

func TestTheValidatorsOfAnotherNodeAreReplicas(t *testing.T) {
	knownbug.Expect(t, "confirmed")
	w := sharedSentryWorld(t, 1, 2, 3)
	w.confirm(w.nodes[0].offer(w.body(100), 0))
}
