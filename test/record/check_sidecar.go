package main

import (
	"slices"
	"strings"
)

// judges checks that a judge is asked only about what was sent, and that its node's streams follow its verdicts.
func (v *verdict) judges(r *record) {
	if r.Rulings == nil {
		return
	}
	sizes := r.sizes()
	for _, e := range r.Judged {
		if e.Size == 0 && slices.Contains(seeUnsealed, e.Node) {
			v.counts["judged unsealed"]++
		} else if size, sent := sizes[block{Key: e.Key, Hash: e.Hash}]; !sent || size != e.Size || e.Label != e.Hash[:8] {
			v.breach("judge_misled", "the judge of node %d was asked about %v, of size %d, at %v", e.Node, e.block, e.Size, e.At)
		}
	}
	for _, node := range judged {
		if r.ruled(node, reject, voteItem(-1), forever) {
			v.breach("judge_misled", "the judge of node %d was asked about a vote that nobody cast", node)
		}
	}
	v.judgedBlocks(r)
	casters := map[int]int{}
	for _, c := range r.Casts {
		for i := range c.Count {
			casters[c.First+i] = c.Node
		}
	}
	for _, l := range r.Lives {
		for _, vote := range l.Votes {
			if !slices.Contains(judged, l.Node) || casters[vote.Serial] == l.Node {
				continue
			}
			if v.counts["judged votes"]++; !r.ruled(l.Node, accept, voteItem(vote.Serial), vote.At) {
				v.breach("unjudged", "node %d streamed vote %d at %v, which its judge had not accepted", l.Node, vote.Serial, vote.At)
			}
		}
	}
}

// judgedBlocks leaves out the blocks that a node published itself.
func (v *verdict) judgedBlocks(r *record) {
	exempt := map[string]map[int]bool{}
	for _, j := range r.Jobs {
		for _, t := range j.Tries {
			for _, node := range judged {
				if t.Node == node {
					put(exempt, j.Hash, node)
				}
			}
		}
	}
	for _, a := range r.Reads {
		for _, e := range a.Events {
			if e.Name == "rejected" {
				if !r.ruled(e.Node, reject, e.String(), e.At) {
					v.breach("falsely_rejected", "%s got %v as rejected from node %d at %v", a.Name, e.block, e.Node, e.At)
				}
			} else if e.delivers() && slices.Contains(judged, e.Node) && !exempt[e.Hash][e.Node] {
				if v.counts["judged blocks"]++; !r.ruled(e.Node, accept, e.String(), e.At) {
					v.breach("unjudged", "%s got %v from node %d at %v, whose judge had not accepted it", a.Name, e.block, e.Node, e.At)
				}
			}
		}
	}
}

// refusals checks that bytes whose every publish was turned down reach no reader and no judge.
func (v *verdict) refusals(r *record) {
	mayExist := map[string]bool{}
	for _, j := range r.Jobs {
		for _, t := range j.Tries {
			refused := slices.Contains(strings.Fields("busy signer_failed signed not_ready wrong_seq ambiguous"), t.Code)
			if mayExist[j.Hash] = mayExist[j.Hash] || !refused; refused {
				v.counts["publishes refused, "+t.Code]++
			}
		}
	}
	for _, a := range append([]*reader{{Name: "a judge", Events: r.Judged}}, r.Reads...) {
		for _, e := range a.Events {
			if may, sent := mayExist[e.Hash]; sent && !may {
				v.breach("refused_published", "%s got %v from node %d at %v", a.Name, e.block, e.Node, e.At)
			}
		}
	}
}

// guards checks that a node behind a guard made one block for a number, replacements apart, whatever became of its disk.
func (v *verdict) guards(r *record) {
	for _, node := range signers {
		made := map[uint64]string{}
		for _, j := range r.Jobs {
			if j.Style == replacement || j.Reused || slices.ContainsFunc(j.Tries, func(t try) bool { return t.Node != node }) {
				continue
			}
			for _, t := range j.Tries {
				if hash, used := made[t.Named.Seq]; t.Named.Seq > 0 && used && hash != j.Hash {
					v.breach("guard_passed", "node %d made %v at %v, and also %.8s", node, t.Named, t.To, hash)
				}
				made[t.Named.Seq] = j.Hash
			}
		}
	}
}
