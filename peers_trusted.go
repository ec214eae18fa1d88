package larkcast

import (
	"github.com/larkcast/larkcast/internal/core/mesh/overlay"
)

// TrustedStatus describes the trusted nodes: those that the network file lists, and those of [Config.Trust].
type TrustedStatus struct {
	// Listed counts those of the network file, and Self says that this node is one of them.
	Listed int  `json:"listed"`
	Self   bool `json:"self"`
	// Callers counts the nodes that keep a session with this one, if it is listed.
	Callers int `json:"callers"`
	// Nodes has the others, in the order in which this node prefers them. Behind sentries it is empty, since none is dialed.
	Nodes []TrustedNode `json:"nodes"`
}

// TrustedNode is how things stand with one trusted node.
type TrustedNode struct {
	Key Key `json:"key"`
	// Own says that it is one of [Config.Trust].
	Own bool `json:"own"`
	// State is "kept" or "open" while there is a session, which in the first case is always kept. Otherwise it is
	// "unreachable" or "wrong_key" if the last dial has failed, and "idle" if none has.
	State string `json:"state"`
}

func (n *Node) trustedStatus(table *overlay.Status) TrustedStatus {
	s := TrustedStatus{Listed: len(n.network.Trusted), Self: n.network.IsTrusted(n.key), Callers: table.Callers, Nodes: []TrustedNode{}}
	for _, t := range table.Trusted {
		s.Nodes = append(s.Nodes, TrustedNode{Key: t.Key, Own: t.Own, State: string(t.State)})
	}
	return s
}
