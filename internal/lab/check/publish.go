package check

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/lab/plan"
)

func (c *checker) checkPublishes() {
	given := c.checkReceipts()
	for _, v := range c.versions {
		c.checkSyncedFirst(v)
		if v.confirmed < plan.Forever {
			c.checkConfirmation(v, given)
		}
		if !v.producer.spec.Greedy {
			c.result.Excused.count(Numbers, c.checkNumber(v))
		}
	}
	for _, n := range c.nodes {
		c.checkSignsWhenReady(n)
		c.checkSiblingsNamed(n)
	}
}

// checkSyncedFirst holds that no node can have a block before the node that signed it has saved it.
func (c *checker) checkSyncedFirst(v *version) {
	own := v.savedAt(v.signer)
	for _, n := range c.nodes {
		at := v.savedAt(n)
		if at+c.record.Tolerance < own && at < plan.Forever && !v.signer.unseen.meets(min(v.at, v.called()), at) {
			c.violate(SentUnsaved, "%v had %v at %s, before its producer had saved it", n, v, stamp(at))
			return
		}
	}
}

// called returns the time of the first call that offered the block's bytes.
func (v *version) called() time.Duration {
	if v.publish == nil {
		return v.at
	}
	return v.publish.At
}

// savedChain reports whether n had saved v, and a version of each retained predecessor, by a time.
func (c *checker) savedChain(n *node, v *version, by time.Duration) bool {
	had := func(v *version) bool { return v.savedAt(n) <= by || n.unseen.meets(v.called(), by) }
	if !had(v) {
		return false
	}
	for seq := v.Seq - 1; seq > 0; seq-- {
		versions := c.byPlace[position{v.Producer, seq}]
		if len(versions) == 0 || !versions[0].retained(by) {
			break
		}
		if !slices.ContainsFunc(versions, had) {
			return false
		}
	}
	return true
}
