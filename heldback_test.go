package larkcast_test

import (
	"context"
	"testing"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
	"github.com/larkcast/larkcast/internal/storage/position"
	"github.com/larkcast/larkcast/internal/storage/store/storetest"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// The reader took 80 blocks that are lost, and names none of the first numbers.
func TestANoteNamesTheBlocksThatAStreamHoldsBack(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m := nodetest.Running(t, 3)[0]
		m.MustPublish([]byte("news"))
		lost := storetest.Taken("", storetest.Extend(position.Position{Producer: m.Key()}, "lost", 80)...)
		blocks := follow(t, m, larkcast.Cursor(stream.Cursor(lost).String()))
		waiting, stop := context.WithCancel(t.Context())
		defer stop()
		go func() { _, _ = blocks.Next(waiting) }()
		awaitNote(t, m, "blocks_held_back", true)
		stop()
		awaitNote(t, m, "blocks_held_back", false)
	})
}
