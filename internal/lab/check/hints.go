package check

import (
	"cmp"
	"crypto/sha256"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/network"
)

// hintBurst is how far ahead of its rate other nodes let a key be.
const hintBurst = 10 * time.Second

// attributeHints returns the block as whose upload each hint counts. The hints that a node sent for one number and never sealed
// count as a block of their own, which exists for the bounds on upload alone. Those are returned too.
func (c *checker) attributeHints() (byRef map[block.Ref]*version, unsealed []*version) {
	byRef = map[block.Ref]*version{}
	for _, n := range c.nodes {
		var (
			bodyOf *version
			body   []byte
			spare  = map[uint64]*version{}
			wasted []record.Hint
		)
		for _, h := range n.Hints {
			versions := c.byPlace[position{c.ownerOf(n).spec.Key, h.Seq}]
			i := slices.IndexFunc(versions, func(v *version) bool {
				if v.signer != n || v.publish == nil || h.Offset+h.Size > v.size {
					return false
				}
				if v != bodyOf {
					bodyOf, body = v, c.plan.Slots[v.publish.Slot].Body()
				}
				return sha256.Sum256(body[h.Offset:][:h.Size]) == h.Hash
			})
			if i >= 0 {
				byRef[h.Ref] = versions[i]
				continue
			}
			if spare[h.Seq] == nil {
				spare[h.Seq] = &version{Block: record.Block{Seq: h.Seq}, producer: c.ownerOf(n), signer: n, at: h.At, unsealed: true}
				unsealed = append(unsealed, spare[h.Seq])
			}
			byRef[h.Ref], wasted = spare[h.Seq], append(wasted, h)
			spare[h.Seq].size += h.Size
		}
		if !n.cheats && !n.spec.Greedy {
			c.checkHintRate(n, wasted)
		}
	}
	return byRef, unsealed
}

// checkHintRate holds a node's unsealed hints, together with its blocks, to its key's rate.
func (c *checker) checkHintRate(n *node, wasted []record.Hint) {
	if len(wasted) == 0 {
		return
	}
	sent := slices.Clone(wasted)
	for _, v := range c.versions {
		if v.signer == n {
			sent = append(sent, record.Hint{At: v.at, Size: v.size})
		}
	}
	slices.SortStableFunc(sent, func(a, b record.Hint) int { return cmp.Compare(a.At, b.At) })
	rate := c.plan.Network().Limits.BlockBytesPerSecond
	most := max(rate*hintBurst.Seconds(), 2.5*network.DefaultMaxBlockBytes)
	ahead, then := 0.0, sent[0].At
	for _, h := range sent {
		ahead, then = max(0, ahead-rate*(h.At-then).Seconds())+float64(h.Size), h.At
		if h.Ref != 0 && ahead > most {
			c.violate(HintRate, "%v sent a hint at %s that it never sealed, %.0f bytes ahead of its key's rate; %.0f are allowed", n, stamp(h.At), ahead, most)
			return
		}
	}
}
