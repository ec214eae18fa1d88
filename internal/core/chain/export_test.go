package chain

import (
	"github.com/larkcast/larkcast/internal/core/chain/trust"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// SetCrowded lowers the size from which the table of claims is crowded, so that a test can reach it quickly.
func (c *Chain) SetCrowded(claims int) { c.heads.SetCrowded(claims) }

// RememberRejections sets how many rejections all producers share.
func (c *Chain) RememberRejections(size int) { c.catchup.Wants.RememberRejections(size) }

// Trust returns the node's view of the trusted nodes.
func (c *Chain) Trust() *trust.Nodes { return c.node.Trust }

// Sums returns those of a Digest of all producers with a nonce.
func (c *Chain) Sums(nonce uint32) [wire.Parts]uint32 {
	return c.logs.SumsOf(ident.Subtree{}, false, nonce)
}
