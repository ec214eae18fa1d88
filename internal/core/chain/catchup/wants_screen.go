package catchup

import (
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Screen takes note of a message before anything can turn it away. An initial sync waits for the blocks that any message names.
func (ws *Wants) Screen(from *peer.Peer, m wire.Message) {
	switch m := m.(type) {
	case *wire.Shred:
		if ws.node.Sync.Starting() && ws.byRef[m.Block] == nil {
			ws.NoteHolder(from, m.Block, false) // its manifest may never come
		}
	case *wire.Manifest:
		if m.Proof != nil && m.Proof.Header.Version == block.Hint {
			ws.screenHint(&m.Proof.Header)
		}
	case *wire.Record:
		if l := ws.logs.Of(m.Header.Producer); ws.node.Sync.Starting() && l != nil && m.Header.Seq > l.Top && !m.Bare {
			ws.NoteHolder(from, m.Header.Ref(), true) // it may have the body too
		}
	}
}
