package intake

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Screen looks at the headers in a message before anything can turn it away. Whatever becomes of a block, and
// whoever sent it, a key that signs here must know what it has signed elsewhere. It returns false if one is forged.
func (ws *Wants) Screen(from *peer.Peer, m wire.Message) bool {
	switch m := m.(type) {
	case *wire.Shred:
		if ws.node.Sync.Starting() && ws.byRef[m.Block] == nil {
			ws.NoteHolder(from, m.Block, false) // its manifest may never come
		}
	case *wire.Manifest:
		if m.Proof != nil && m.Proof.Header.Version == block.Hint {
			ws.screenHint(&m.Proof.Header)
			return true
		}
		return m.Proof == nil || ws.keys.ScreenHeader(from, &m.Proof.Header)
	case *wire.Record:
		if l := ws.logs.Of(m.Header.Producer); ws.node.Sync.Starting() && l != nil && m.Header.Seq > l.Top && !m.Bare {
			ws.NoteHolder(from, m.Header.Ref(), true) // it may have the body too
		}
		return ws.keys.ScreenHeader(from, &m.Header)
	case *wire.End:
		return !slices.ContainsFunc(m.Headers, func(h block.Header) bool { return !ws.keys.ScreenHeader(from, &h) })
	case *wire.Heads:
		for i := range m.Tops {
			if !ws.keys.ScreenHeader(from, &m.Tops[i]) {
				return false
			}
		}
	case *wire.Headers:
		for i := range m.Entries {
			if !ws.keys.ScreenHeader(from, &m.Entries[i].Header) {
				return false
			}
		}
	}
	return true
}
