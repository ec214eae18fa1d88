package catchup

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
)

// OnlyQuoted reports whether a key's seal is neither in the node's own lists nor heard from most trusted nodes. A quote may be out of date.
func (ag *Agreement) OnlyQuoted(key ident.Key) bool {
	seal := fact{Retired: network.Retired{Key: key, Sealed: true}}
	if !ag.facts[seal] || slices.ContainsFunc(ag.lists.Retired, func(r network.Retired) bool { return r.Key == key && r.Sealed }) {
		return false
	}
	return log.Count(ag.views, func(v *view) bool { return v.whole && slices.Contains(v.states[key].facts, seal) }) < ag.node.Trust.Majority()
}
