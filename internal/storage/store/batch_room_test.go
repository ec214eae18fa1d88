package store_test

import (
	"errors"
	"testing"

	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
)

// The last sixteenth of the room is kept for a consumer's next block, which each of a batch is in its turn.
func TestANearlyFullStoreWithAConsumerSavesAWholeBatch(t *testing.T) {
	options := st.Options()
	options.Limit = 8 << 20
	s, err := store.Open(memfs.New(), options)
	st.Must(t, err)
	st.Must(t, s.Consumers.Create("app", nil))
	seq := uint64(1)
	for ; s.Stats().Bytes < options.Limit*31/32-100_000; seq++ {
		st.Save(t, s, 0, wideBlock(st.Bob, seq, 100_000))
	}
	var batch []store.Item
	for i := range uint64(10) {
		batch = append(batch, wideBlock(st.Bob, seq+i, 100))
	}
	st.Must(t, errors.Join(s.SaveAll(batch, 0)...))
}
