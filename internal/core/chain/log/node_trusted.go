package log

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// Seconded is how many trusted nodes must say a thing that one of them must not be able to decide alone.
const Seconded = 2

// TrustedKeys returns the other nodes that this one trusts: those that are listed, and the operator's own.
func (nd *Node) TrustedKeys() []ident.Key {
	keys := slices.Concat(nd.Trust.Listed(), nd.Trust.Own())
	slices.SortFunc(keys, ident.Key.Compare)
	return slices.DeleteFunc(slices.Compact(keys), func(key ident.Key) bool { return key == nd.Self })
}

// DialedTrusted is TrustedKeys for a node that may dial them. Behind sentries there are none.
func (nd *Node) DialedTrusted() []ident.Key {
	if nd.Table.BehindSentries() {
		return nil
	}
	return nd.TrustedKeys()
}

// CallTrusted returns the open sessions with those, and dials the others.
func (nd *Node) CallTrusted() (peers []*peer.Peer) {
	for _, key := range nd.DialedTrusted() {
		if p := nd.Trust.Peer(key); p != nil {
			peers = append(peers, p)
		}
	}
	return peers
}

// ContactsAndKept returns the contacts, and the trusted nodes with which a session is always kept.
func (nd *Node) ContactsAndKept() []*peer.Peer {
	peers := slices.Clone(nd.Contacts())
	for _, p := range nd.Trust.Kept() {
		if !slices.Contains(peers, p) {
			peers = append(peers, p)
		}
	}
	return peers
}
