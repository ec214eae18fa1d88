package plan

import (
	"cmp"

	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// Validators is the indexes of the nodes that play rounds, by their keys.
type Validators map[ident.Key]int

// Validators returns the nodes that play rounds.
func (p *Plan) Validators() Validators {
	all := Validators{}
	for _, i := range p.Select(func(n *Node) bool { return n.Validator }) {
		all[p.Nodes[i].Key] = i
	}
	return all
}

// RoundSize returns the bytes of a round's vote.
func (p *Plan) RoundSize() int { return cmp.Or(p.Votes.RoundSize, scenario.RoundVoteSize) }

// Quorum returns two thirds of the validators, rounded up.
func (v Validators) Quorum() int { return (2*len(v) + 2) / 3 }
