package larkcast_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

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
