package log

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/quorum"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
)

// Witnesses returns the peers to ask whether the network has saved a block, and how many must say so: most contacts, or one sentry.
// Where the node reaches two trusted nodes, it goes by two of those instead: two are among a block's confirmations, and one may be hostile.
// It has the other trusted nodes dialed for the next call.
func (nd *Node) Witnesses() (peers []*peer.Peer, needed int) {
	all := slices.Concat(nd.Table.Private(), nd.Contacts())
	if nd.Table.BehindSentries() {
		return all, 1
	}
	listed := 0
	for _, key := range nd.Trust.Listed() {
		if key == nd.Self {
			continue
		}
		listed++
		if p := nd.Trust.Peer(key); p != nil {
			peers = append(peers, p)
		}
	}
	if needed = min(Seconded, listed); listed > 0 && len(peers) >= needed {
		return peers, needed
	}
	return all, quorum.Majority(len(nd.Contacts()))
}
