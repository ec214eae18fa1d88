package larkcast_test

import (
	"encoding/binary"
	"testing"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

func TestConsumersShareABoundOnPositionsOfUnknownProducers(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m := nodetest.Running(t, 1)[0]
		place := func(producers int) larkcast.Cursor {
			positions := make([]larkcast.Position, producers)
			for i := range positions {
				binary.BigEndian.PutUint64(positions[i].Producer[:], uint64(i+1))
				positions[i].Seq, positions[i].Lineage = 5, larkcast.SkipBefore
			}
			cursor, err := larkcast.CursorFrom(positions...)
			must(t, err)
			return cursor
		}
		large := place(110_000)
		_, err := m.CreateConsumer("first", large)
		must(t, err)
		_, err = m.CreateConsumer("second", large)
		wantError(t, err, larkcast.ErrTooLarge)
		_, err = m.CreateConsumer("ordinary", place(50))
		must(t, err)
		wantError(t, m.Ack("ordinary", large), larkcast.ErrTooLarge)
		must(t, m.DeleteConsumer("first"))
		must(t, m.Ack("ordinary", large))
	})
}
