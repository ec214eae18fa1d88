package publish

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/listing"
)

// A signed header waits outlineGrace for its outline.
const outlineGrace = 100 * time.Millisecond

// signWithOutline has a draft's header signed, and beside it the outline of its list if it has one. It calls answered when the
// signer has answered for the header, and done once the list is settled too. A list that is not signed in time is left out.
func (ks *Keys) signWithOutline(p *publisher, d *draft, answered func() (inTime bool), done func(block.Signature, error)) {
	if len(d.hints) > 0 && d.header.Seq != d.ahead.seq {
		d.list = nil // nobody would look for its hints under this number
	}
	e, list := ks.node.Env, d.list
	var open, outlined bool
	onOutline := func() {}
	if list != nil && !p.NoHints && !p.outlining { // so hints and outlines that hang leave a sidecar's signer a request for headers
		open, p.outlining = true, true
		p.Sign(e, ks.node.Suite, listing.Signed(&list.Outline, d.header), func(sig block.Signature, refusal error) {
			if p.outlining = false; open {
				list.Outline.Sig, open, outlined = sig, false, refusal == nil
				onOutline()
			}
		})
	}
	p.Sign(e, ks.node.Suite, d.header.Signed(ks.node.Network.Name), func(sig block.Signature, err error) {
		if !answered() {
			return
		}
		settle := func() {
			open = false
			if list != nil && (!outlined || p.InMemory() == nil && slices.ContainsFunc(d.hints, hint.unsigned)) {
				e.Count("drop_list_unsigned")
				d.list = nil
			}
			done(sig, err)
		}
		if !open {
			settle()
			return
		}
		grace := e.After(outlineGrace, settle)
		onOutline = func() {
			grace.Stop()
			settle()
		}
	})
}
