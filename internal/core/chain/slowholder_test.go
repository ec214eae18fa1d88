package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func TestAProducerThatIsSlowToListItsRejectedBodiesSpreadsThemNoFurther(t *testing.T) {
	t.Parallel()
	w, producer := rejectingWorld(t, 16)
	producer.up = 2.5e6
	bad := producer.publishBadRun(4, 2<<20)
	w.run(3 * time.Second)
	var picked time.Duration
	producer.alter = func(m wire.Message) wire.Message {
		if _, picks := m.(*wire.Volunteer); picks && picked == 0 {
			picked = w.clock.Now()
		}
		if _, lists := m.(*wire.Headers); lists && picked != 0 && w.clock.Now()-picked < 3*time.Second {
			return nil
		}
		return m
	}
	good := producer.submit(chain.Request{Body: w.body(100)})
	w.until(2*time.Minute, "the block is confirmed", func() bool { return good.Confirmed })
	w.run(time.Minute)
	if keepers := len(w.keepersOf(bad)); keepers > w.network.Confirmations+1 {
		t.Errorf("%d nodes have saved rejected bodies", keepers)
	}
}

// The producer reaches the nodes 1 to 3, of which only the first saves bodies. The stand-ins 4 and 5 reach that one only through node 6.
func TestStandInsGetRejectedBodiesThatTheirRelaysCannotSave(t *testing.T) {
	t.Parallel()
	w, producer := rejectingWorld(t, 7)
	producer.nat, producer.strangers = true, 2
	w.parted = func(a, b int) bool {
		return min(a, b) == 0 && max(a, b) > 3 || min(a, b) == 1 && (max(a, b) == 4 || max(a, b) == 5)
	}
	bad := producer.publishBadRun(2, 1000)
	w.run(3 * time.Second)
	w.nodes[2].alter, w.nodes[3].alter = fetchNothing, fetchNothing
	w.nodes[6].alter = func(m wire.Message) wire.Message {
		if m.Type() == wire.TypeVolunteer || m.Type() == wire.TypeReceipt {
			return nil
		}
		return m
	}
	good := producer.submit(chain.Request{Body: w.body(100)})
	w.until(time.Minute, "the block is confirmed", func() bool { return good.Confirmed })
	if !w.nodes[4].hasBodies(bad) || !w.nodes[5].hasBodies(bad) {
		t.Error("the stand-ins lack the bodies")
	}
}
