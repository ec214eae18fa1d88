package larkcast_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

func TestTrustedValidatorsRestartAChainWithoutTheirFollowers(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		n := nodetest.New(t, 16)
		validators := n.Members[:4]
		n.Trust(validators...)
		n.StartAll()
		time.Sleep(10 * time.Second)
		before := validators[0].MustPublish([]byte("before the outage"))
		for _, m := range n.Members {
			nodetest.Must(t, m.Close())
		}
		began := time.Now()
		for _, m := range validators {
			m.Start()
		}
		for _, m := range validators {
			nodetest.Must(t, m.WaitReady(nodetest.Context(t)))
		}
		if took := time.Since(began); took > 10*time.Second {
			t.Errorf("they took %v", took)
		}
		if after := validators[0].MustPublish([]byte("after it")); after.Seq != before.Seq+1 {
			t.Errorf("block %d follows block %d", after.Seq, before.Seq)
		}
	})
}

func TestAProducerRestartsAfterMostNodesHaveBeenClosed(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		members := nodetest.Running(t, 11)
		producer := members[1]
		time.Sleep(10 * time.Second)
		for _, leaving := range members[5:] {
			nodetest.Must(t, leaving.Close())
			time.Sleep(10 * time.Second)
		}
		time.Sleep(20 * time.Second)
		nodetest.Must(t, producer.Close())
		nodetest.Must(t, producer.Start().WaitReady(nodetest.Context(t)))
		producer.MustPublish([]byte("after the restart"))
	})
}

func TestAllNodesRestartOnceTheyHaveForgottenAScaleDown(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		members := nodetest.Running(t, 7)
		left := members[:3]
		time.Sleep(10 * time.Second)
		for _, leaving := range members[3:] {
			nodetest.Must(t, leaving.Close())
		}
		time.Sleep(70 * time.Minute)
		for _, m := range left {
			nodetest.Must(t, m.Close())
		}
		for _, m := range left {
			m.Start()
		}
		for _, m := range left {
			nodetest.Must(t, m.WaitReady(nodetest.Context(t)))
		}
	})
}
