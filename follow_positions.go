package larkcast

import (
	"github.com/larkcast/larkcast/internal/host/health"
	"github.com/larkcast/larkcast/internal/storage/position"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// ResumeFrom returns the stream of what comes after a set of positions, for any number of producers. Give it the
// last that [BlockStream.Reached] returned for each. A producer that has none is delivered from its first block.
//
// Of several positions for one producer the latest counts, in whatever order they are. The stream has SkipCursors set.
func (n *Node) ResumeFrom(after []Position) (*BlockStream, error) {
	cursor, err := cursorFrom(after)
	if err != nil {
		return nil, err
	}
	s := n.streamAfter(cursor)
	s.SkipCursors = true
	return s, nil
}

// CursorFrom returns the cursor that stands for a set of positions, as [Node.ResumeFrom] takes them.
func CursorFrom(positions ...Position) (Cursor, error) {
	cursor, err := cursorFrom(positions)
	if err != nil {
		return "", err
	}
	return Cursor(cursor.String()), nil
}

// Reached returns the position of each producer that a cursor has passed, sorted by producer.
func (c Cursor) Reached() ([]Position, error) {
	cursor, err := c.parse()
	return positionsOf(cursor), err
}

// Positions is [Cursor.Reached] without the lineages.
func (c Cursor) Positions() ([]BlockID, error) {
	positions, err := c.Reached()
	return idsOf(positions), err
}

func cursorFrom(positions []Position) (stream.Cursor, error) {
	marks := make(position.Marks, len(positions))
	for i, p := range positions {
		at := position.Position(p.BlockID)
		if !at.Valid() {
			return nil, errorOf(ErrInvalid, "position %d of %d needs a producer, and a seq from 1 to %d", i+1, len(positions), uint64(position.MaxSeq))
		}
		m, err := position.Parse(at, p.Lineage)
		if err != nil {
			return nil, errorOf(ErrInvalid, "position %d of %d: %v", i+1, len(positions), err)
		}
		marks.Advance(m)
	}
	return marks.Sorted(), nil
}

func positionsOf(c stream.Cursor) []Position {
	positions := make([]Position, len(c))
	for i, m := range c {
		positions[i] = Position{BlockID: BlockID(m.Position), Lineage: m.Lineage()}
	}
	return positions
}

func idsOf(positions []Position) []BlockID {
	ids := make([]BlockID, len(positions))
	for i, p := range positions {
		ids[i] = p.BlockID
	}
	return ids
}

// A place from a release without siblings does not say whether its reader has crossed from a lost branch. Only the reader
// knows, so the status names the blocks that it is presumed to have, for as long as it could still get them.

// noteOldPlace remembers such marks of a stream's cursor. It leaves out keys of which the node knows no header, since a client can make those up.
func (n *Node) noteOldPlace(cursor stream.Cursor) {
	for _, m := range cursor {
		if m.IsOld() && n.store.Latest(m.Producer) != nil {
			n.oldMarks.Store(m.Producer, m)
		}
	}
}

// presumed returns some held blocks that a stream has passed over for an old place, or nil.
func (n *Node) presumed() *health.Presumed {
	for producer, value := range n.oldMarks.Range {
		m := value.(position.Mark)
		if blocks, some := m.Presumed(n.store.History(m.Producer)); some {
			return &health.Presumed{Producer: m.Producer, Span: blocks}
		} else if n.store.Base(m.Producer) >= m.Seq {
			n.oldMarks.CompareAndDelete(producer, value)
		}
	}
	return nil
}
