package striped

import (
	"testing"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/suite"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// countingSuite counts the signatures that are verified.
type countingSuite struct {
	suite.Suite
	verified int
}

func (c *countingSuite) Verify(batch []suite.Signed) []bool {
	c.verified += len(batch)
	return c.Suite.Verify(batch)
}

func TestForgedParitySignaturesAreNotVerifiedOnceTheirSenderIsBanned(t *testing.T) {
	r, b := newRig(4, 0), newSample(1, 1<<20, 3)
	b.Version, b.Root.Parity = block.V3, block.Digest{}
	counting := &countingSuite{Suite: r.Suite}
	r.Suite = counting
	r.hear(r.Contacts[0], b.manifest(0, wire.Leaf))
	l, forger := b.Layout(), r.Contacts[1]
	forged := &wire.Manifest{Depth: wire.Leaf, Proof: b.coded.Parity(l.SplitStripe(), l.Stripes()).Prove(b.Header, l.SplitStripe())}
	for i := 0; !forger.Banned(r.Env.Now()); i++ {
		if r.hear(forger, forged); i == 100 {
			t.Fatal("the forger is never banned")
		}
	}
	before := counting.verified
	for range 1000 {
		r.hear(forger, forged)
	}
	if before == 0 || counting.verified > before {
		t.Errorf("%d signatures were verified before the ban, and %d after it", before, counting.verified-before)
	}
}
