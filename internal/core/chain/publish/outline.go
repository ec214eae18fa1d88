package publish

import (
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/listing"
)

// signWithOutline has a draft's header signed, and beside it the outline of its list if it has one. It calls done with
// the header's signature once both calls have ended. A block whose outline is not signed goes out without its list.
func (ks *Keys) signWithOutline(p *publisher, d *draft, done func(block.Signature, error)) {
	var (
		sig block.Signature
		err error
	)
	open := 1
	ended := func() {
		if open--; open == 0 {
			done(sig, err)
		}
	}
	if len(d.hints) > 0 && d.header.Seq != d.ahead.seq {
		d.list = nil // nobody would look for its hints under this number
	}
	if list := d.list; list != nil {
		open++
		p.Sign(ks.node.Env, ks.node.Suite, listing.Signed(&list.Outline, d.header), func(outlineSig block.Signature, refusal error) {
			if list.Outline.Sig = outlineSig; refusal != nil {
				ks.node.Env.Count("drop_list_unsigned")
				d.list = nil
			}
			ended()
		})
	}
	p.Sign(ks.node.Env, ks.node.Suite, d.header.Signed(ks.node.Network.Name), func(headerSig block.Signature, refusal error) {
		sig, err = headerSig, refusal
		ended()
	})
}
