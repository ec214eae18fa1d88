package chain_test

import (
	"flag"
	"fmt"
	"hash"
	"hash/fnv"
	"testing"

	"github.com/larkcast/larkcast/internal/core/mesh/nettest"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

var printTraffic = flag.Bool("traffic", false, "print a hash of each world's datagrams, to show that a change leaves them as they were")

// traffic sums up the datagrams of a world. A nil one does nothing.
type traffic struct{ sum hash.Hash64 }

func newTraffic(t *testing.T) *traffic {
	if !*printTraffic {
		return nil
	}
	tr := &traffic{fnv.New64a()}
	t.Cleanup(func() { fmt.Printf("traffic %s %016x\n", t.Name(), tr.sum.Sum64()) })
	return tr
}

// note adds a datagram's time, ends and size, and the bytes of the chain's own messages in it.
func (tr *traffic) note(from, to *node, p nettest.Packet) {
	if tr == nil {
		return
	}
	fmt.Fprint(tr.sum, int64(from.world.clock.Now()), from.index, to.index, p.Size)
	for _, m := range p.Messages {
		if m.Type().Family() == wire.FamilyChain {
			tr.sum.Write(wire.Marshal(m))
		}
	}
}
