package chain

import (
	"time"

	"github.com/larkcast/larkcast/internal/core/bulk"
	"github.com/larkcast/larkcast/internal/core/chain/catchup"
	"github.com/larkcast/larkcast/internal/core/chain/publish"
	"github.com/larkcast/larkcast/internal/core/mesh"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Service returns the chain as a service of the mesh.
func (c *Chain) Service() mesh.Service {
	return mesh.Service{
		Families:     []wire.Family{wire.FamilyChain, wire.FamilyTrust},
		Handle:       c.handle,
		Heard:        func(from *peer.Peer, _ time.Duration) { c.catchup.Tracker.NoteCaller(from) },
		Renewed:      c.met,
		Resumed:      c.catchup.Tracker.NoticeSleep,
		PeersChanged: c.catchup.Keeper.PeersChanged,
		Closed:       c.closed,
	}
}

func (c *Chain) handle(from *peer.Peer, m wire.Message, waited time.Duration) {
	if !(owner{c.catchup.Wants, c.keys}).Screen(from, m) {
		return
	}
	switch m := m.(type) {
	case *wire.Have:
		c.catchup.Wants.OnHave(from, m)
		c.node.Bulk.Stamped(from, m.Block, m.Stamp, waited)
	case *wire.AskWord, *wire.Word, *wire.AskSummaries:
		c.node.Trust.Handle(from, m)
	case *wire.Summary:
		c.onSummary(from, m)
	case *wire.AskQuotes:
		c.catchup.Agreement.OnAskQuotes(from, m)
	case *wire.Quote:
		c.catchup.Agreement.OnQuote(from, m)
	case *wire.Describe:
		c.catchup.Server.OnDescribe(from, m)
	case *wire.Digest:
		c.catchup.Tracker.NoteDigest(from, m)
		c.catchup.Server.OnDigest(from, m)
	case *wire.Heads:
		c.onHeads(from, m)
	case *wire.Hint:
		c.heads.OnHint(from)
	case *wire.List:
		c.onList(from, m)
	case *wire.Headers:
		c.onHeaders(from, m)
	case *wire.Confirm:
		c.receipts.OnConfirm(from, m)
	case *wire.Receipt:
		c.keys.OnReceipt(from, m)
	case *wire.Volunteer:
		c.keys.OnVolunteer(from, m)
	case *wire.Objection:
		c.keys.OnObjection(from, m)
	case *wire.Record:
		c.catchup.Records.OnRecord(from, m)
	case *wire.AskEnds:
		c.catchup.Forks.OnAsk(from, m)
	case *wire.End:
		c.catchup.Forks.OnEnd(from, m)
	case *wire.SavedEnds:
		c.catchup.Forks.OnSaved(from, m)
	}
}

func (c *Chain) met(p *peer.Peer) {
	c.node.Trust.Met(p)
	c.catchup.Tracker.NoteMet(p)
}

func (c *Chain) closed(p *peer.Peer) {
	c.node.NoteClosed(p)
	c.catchup.Gaps.Forget(p)
}

// Owner returns the part for which Config.Bulk works.
func (c *Chain) Owner() bulk.Owner { return owner{c.catchup.Wants, c.keys} }

// owner is the two parts that have bodies moved.
type owner struct {
	*catchup.Wants
	keys *publish.Keys
}

// Screen shows a message to the parts that must see it even if it is turned away. It returns false if a header in it is forged.
func (o owner) Screen(from *peer.Peer, m wire.Message) bool {
	o.Wants.Screen(from, m)
	return o.keys.Screen(from, m)
}

func (o owner) SignParity(producer ident.Key, message []byte, done func(block.Signature, bool)) {
	o.keys.SignParity(producer, message, done)
}
