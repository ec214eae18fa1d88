package chain_test

import (
	"testing"
	"time"

	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
)

func TestConsumer_GetsBlocksOnceTheirHolderReturns(t *testing.T) {
	t.Parallel()
	w, n, archive := archiveWorld(t, 5, 1, 2, 3, 4)
	st.Must(t, archive.Store.Consumers.Create("archive", nil))
	first := archive.Store.Headers(w.nodes[0].key, 1)[0]
	archive.kill()
	st.Must(t, n.Store.Consumers.Create("app", nil))
	if w.run(time.Minute); n.holds(first) {
		t.Fatal("another node has the block")
	}
	archive.restart(nil)
	w.until(grace, "the consumer's node has the block, though no stream is open", func() bool { return n.holds(first) })
}
