// Package quorum says whose answers a node that starts or wakes must have. The checker and the
// simulator's operator share it, and it shares nothing with the product.
package quorum

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/record"
)

// several is how many ready peers make a quorum in all but the smallest networks.
const several = 3

// BriefPause is the pause from which a node no longer takes ready peers that have lost most of the network for a quorum.
const BriefPause = 15 * time.Second

// Rule is the quorums of one node, given what it remembers. Nodes are named by their index in the plan.
type Rule struct {
	// ReadyPeers is how many ready peers, in distinct subnets, make a quorum.
	ReadyPeers int
	// The other quorum is answers from Needed of the Members, and from any node at all unless the node may stand Alone.
	// The members are the other nodes in its store; if there are none, those in its peers file; and else the other bootstrap nodes.
	Members []int
	Needed  int
	Alone   bool
	// ByName says that the members are the bootstrap nodes, which the node knows only once their names resolve.
	ByName bool
	// A further quorum is answers from ListedNeeded of the Listed, which are the other nodes that the network file trusts.
	Listed       []int
	ListedNeeded int
}

// Rules makes the rules of a plan's nodes.
type Rules struct {
	plan              *plan.Plan
	bootstrap, listed []int
	confirmations     int
}

// NewRules returns the Rules of a plan.
func NewRules(p *plan.Plan) *Rules { return &Rules{p, p.Bootstrap(), p.Trusted(), p.Confirmations()} }

// For returns the rule of a node with a memory.
func (r *Rules) For(node int, memory record.Memory) Rule {
	rule := Rule{ReadyPeers: min(max(r.confirmations, 1), several), Members: memory.Store}
	others := len(rule.Members)
	if others == 0 {
		rule.Members, others = memory.File, len(memory.File)+memory.Vacant
	}
	spec := r.plan.Nodes[node]
	rule.Listed = slices.DeleteFunc(slices.Clone(r.listed), func(i int) bool { return i == node })
	if rule.ListedNeeded = len(r.listed)/2 + 1; spec.Trusted {
		rule.ListedNeeded = max(1, rule.ListedNeeded-1)
	}
	countsItself := !spec.NAT
	if others == 0 {
		rule.Members = slices.DeleteFunc(slices.Clone(r.bootstrap), func(i int) bool { return i == node })
		others, rule.ByName = len(rule.Members), true
		countsItself = spec.Bootstrap
		rule.Alone = r.confirmations == 0 && len(rule.Members) == 0
	}
	switch {
	case countsItself:
		rule.Needed = (others + 1) / 2
	case others > 0:
		rule.Needed = others/2 + 1
	}
	return rule
}

// CanTalk reports whether one of two nodes can dial the other.
func (r *Rules) CanTalk(a, b int) bool {
	return a != b && (!r.plan.Nodes[a].NAT || !r.plan.Nodes[b].NAT)
}

// Met reports whether answers make a quorum, given how many came from ready peers, from members, from listed nodes and in all.
func (r Rule) Met(ready, members, listed, all int) bool {
	return r.Alone || ready >= r.ReadyPeers || listed >= r.ListedNeeded || members >= r.Needed && all > 0
}
