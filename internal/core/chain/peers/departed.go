package peers

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// Peers may hold the blocks of a key that they have removed and that this node has never listed. Anybody can say that of a
// key of their own, so the node takes none of them and stays ready. But they may have been confirmed, so it names the key.

// DepartedKeys returns such keys, on the word of as many peers as UnlistedKeys needs.
func (tb *Table) DepartedKeys() []ident.Key { return tb.keysOf(&tb.departed) }

// IdentifiesDeparted reports whether the first such keys were reported a moment ago, and a header has yet to show one of them.
func (tb *Table) IdentifiesDeparted() bool {
	return tb.node.Now()-tb.firstDeparted < log.TickEvery && slices.ContainsFunc(tb.departed, func(s *stranger) bool { return s.key == ident.Key{} })
}
