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

// Programs write these types without field names, so none of them may get another field.
var (
	_ = struct {
		Producer larkcast.Key
		Seq      uint64
		Hash     larkcast.Hash
	}(larkcast.BlockID{})
	_ = struct {
		larkcast.BlockID
		Size  int
		Label string
		Body  []byte
	}(larkcast.Block{})
	_ = struct {
		Kind      larkcast.EventKind
		Cursor    larkcast.Cursor
		Positions []larkcast.BlockID
		Block     larkcast.Block
		Conflict  larkcast.Conflict
		Possible  bool
	}(larkcast.Event{})
)

// conflictsBefore returns the siblings that a stream names and delivers before its next block, and the positions that this reaches.
func conflictsBefore(t *testing.T, blocks *larkcast.BlockStream) (named []uint64, reached []larkcast.Position) {
	t.Helper()
	var conflict larkcast.Conflict
	for {
		e, err := blocks.Next(nodetest.Context(t))
		must(t, err)
		if e.Kind == larkcast.EventBlock {
			return named, blocks.Reached()
		}
		if e.Kind == larkcast.EventSibling && slices.Contains(conflict.Hashes, e.Block.Hash) {
			named = append(named, e.Block.Seq)
		} else if conflict = e.Conflict; len(blocks.Reached()) > 0 {
			t.Fatalf("%+v reaches %v", e, blocks.Reached())
		}
	}
}

func TestALineageKeepsItsCrossingInTextAndInACursor(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		const text = "000000297d01c9e4"
		at := larkcast.Position{BlockID: larkcast.BlockID{Producer: larkcast.Key{1}, Seq: 80, Hash: larkcast.Hash{1}}}
		must(t, at.Lineage.UnmarshalText([]byte(text)))
		cursor, err := larkcast.CursorFrom(at)
		must(t, err)
		reached, err := cursor.Reached()
		must(t, err)
		again, err := larkcast.CursorFrom(reached...)
		must(t, err)
		at.Lineage = at.Lineage[8:]
		uncrossed, err := larkcast.CursorFrom(at)
		if must(t, err); again != cursor || again == uncrossed {
			t.Errorf("the cursor %s comes back as %s", cursor, again)
		}
	})
}

func TestAPositionIsToldOfAForkThatEndsInTheSameBytes(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m := nodetest.Running(t, 1)[0]
		blocks, err := m.ResumeFrom(nil)
		must(t, err)
		var taken []larkcast.Position
		for _, body := range []string{"one", "two", "three", "tick"} {
			m.MustPublish([]byte(body))
			_, taken = conflictsBefore(t, blocks)
		}
		m.LoseBlocks()
		for _, body := range []string{"uno", "dos", "tres", "tick", "five", "six"} {
			m.MustPublish([]byte(body))
		}

		many := slices.Clone(taken)
		for i := range 40 {
			many = append(many, larkcast.Position{BlockID: larkcast.BlockID{Producer: larkcast.Key{1, byte(i)}, Seq: 1}, Lineage: larkcast.SkipBefore})
		}
		for _, positions := range [][]larkcast.Position{taken, many} {
			cursor, err := larkcast.CursorFrom(positions...)
			must(t, err)
			_, err = m.CreateConsumer("app", "")
			must(t, err)
			must(t, m.Ack("app", cursor))
			must(t, m.Close())
			consumer, err := m.Start().Consumer("app")
			must(t, err)
			must(t, m.DeleteConsumer("app"))
			blocks, err = m.ResumeFrom(positions)
			must(t, err)
			for how, blocks := range map[string]*larkcast.BlockStream{
				"positions": blocks, "their cursor": follow(t, m, cursor), "a consumer": follow(t, m, consumer.Cursor),
			} {
				named, reached := conflictsBefore(t, blocks)
				if !slices.Equal(named, []uint64{1, 2, 3}) || reached[0].Seq != 5 {
					t.Errorf("with %d producers, by %s, conflicts %v come before %v", len(positions), how, named, reached)
				}
				crossed, err := m.ResumeFrom(reached)
				must(t, err)
				named, _ = conflictsBefore(t, crossed)
				if len(named) > 0 {
					t.Errorf("on the node's own branch the conflicts are %v", named)
				}
			}
		}
	})
}

// The reader took "one" and "tick". Its position would fit "uno" and "tick" as well.
func TestAPositionWithoutALineageSkipsOnlyIfItsCallerSaysSo(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m := nodetest.Running(t, 1)[0]
		m.MustPublish([]byte("uno"))
		tick := m.MustPublish([]byte("tick"))
		m.MustPublish([]byte("three"))
		_, err := m.ResumeFrom([]larkcast.Position{{BlockID: tick}})
		wantError(t, err, larkcast.ErrInvalid)
		for lineage, want := range map[larkcast.Lineage][]uint64{larkcast.UnknownLineage: {1}, larkcast.SkipBefore: nil} {
			blocks, err := m.ResumeFrom([]larkcast.Position{{BlockID: tick, Lineage: lineage}})
			must(t, err)
			siblings, reached := conflictsBefore(t, blocks)
			if !slices.Equal(siblings, want) {
				t.Errorf("with the lineage %q the siblings are %v", lineage, siblings)
			}
			_, err = m.ResumeFrom([]larkcast.Position{{BlockID: tick, Lineage: reached[0].Lineage}})
			wantError(t, err, larkcast.ErrInvalid)
		}
	})
}

// A number alone may be from before the network was reset.
func TestANumberAloneAcknowledgesNothing(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m := nodetest.Running(t, 1)[0]
		_, err := m.CreateConsumer("app", "")
		must(t, err)
		number := larkcast.BlockID{Producer: m.Key(), Seq: m.MustPublish([]byte("unread")).Seq}
		wantError(t, m.AckBlocks("app", number), larkcast.ErrInvalid)
		_, err = larkcast.CursorFrom(larkcast.Position{BlockID: number})
		wantError(t, err, larkcast.ErrInvalid)
	})
}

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
