package larkcast

import (
	"github.com/larkcast/larkcast/internal/host/health"
	"github.com/larkcast/larkcast/internal/storage/position"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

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
