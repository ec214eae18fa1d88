package larkcast_test

import (
	"errors"
	"testing"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

func TestABlockThatTheDiskRefusesUsesNoneOfItsKeysRate(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net, ctx := nodetest.New(t, 1), nodetest.Context(t)
		net.Network.Limits.BlockBytesPerSecond = 10_000
		net.Write()
		net.Members[0].Config.DiskLimit = 12 << 20
		node := net.StartAll()[0]
		if _, err := node.Publish(ctx, 1, make([]byte, 16<<20)); !errors.Is(err, larkcast.ErrDiskFull) {
			t.Fatalf("a block that is larger than the disk gave %v", err)
		}
		_, err := node.Publish(ctx, 1, make([]byte, 2<<20))
		nodetest.Must(t, err)
	})
}
