package larkcast_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
	"github.com/larkcast/larkcast/internal/storage/position"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

func TestANoteNamesTheBlocksThatAnOldPlacePassesOverUntilTheyExpire(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m := nodetest.Running(t, 3)[0]
		var ids []larkcast.BlockID
		for _, body := range []string{"1", "2", "3", "4"} {
			ids = append(ids, m.MustPublish([]byte(body)))
		}
		third := position.Position{Producer: m.Key(), Seq: 3, Hash: ids[2].Hash}
		resume := func(mark position.Mark) *larkcast.BlockStream {
			return follow(t, m, larkcast.Cursor(stream.Cursor{mark}.String()))
		}
		expect(t, resume(position.Mark{Position: third}), 4, []byte("4")) // it chose to skip them
		awaitNote(t, m, "old_position", false)

		expect(t, resume(position.Old(third)), 4, []byte("4"))
		status, err := m.Status()
		must(t, err)
		if !slices.ContainsFunc(status.Notes, func(n larkcast.Note) bool {
			return n.Code == "old_position" && strings.Contains(n.Text, "blocks 1 to 2 of "+m.Key().String())
		}) {
			t.Fatalf("the notes are %v", status.Notes)
		}
		time.Sleep(100 * time.Minute)
		awaitNote(t, m, "old_position", false)
	})
}
