package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

func TestAForgottenKeysReaderGetsItsBlocks(t *testing.T) {
	knownbug.Expect(t, "has not come")
	w, reader, _ := archiveWorld(t, 5, 1, 2, 3, 4)
	w.setNetwork(w.nodes, func(n *network.Network) { n.Producers = nil })
	f := stream.Follow(reader.Store, nil)
	for second := range 15 * 60 {
		if got := events(f); len(got) > 0 {
			t.Logf("after %d s the stream gives %+v", second, got)
			break
		}
		w.run(time.Second)
	}
	if reader.Store.Preferred(w.nodes[0].key, 1) == nil {
		t.Error("the archive's block has not come")
	}
}

func TestMostPeersCannotExtendARemovedKeyAfterItsHour(t *testing.T) {
	knownbug.Expect(t, "has taken a new block")
	w := newWorld(t, 10, 1)
	last, accomplices, honest := w.nodes[0].publish(100), w.nodes[:6], w.nodes[6:]
	w.spread(last)
	w.setNetwork(honest, removing)
	w.run(window + time.Minute)
	extension := w.extend(last, 1, accomplices)
	if w.run(30 * time.Second); honest[0].holds(extension[0]) {
		t.Error("an honest node has taken a new block")
	}
}
