package publish

import (
	"time"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

const (
	// leastApart is the size from which the header does not wait for the parity. Less is coded within a few milliseconds,
	// and a second signature costs every node its check.
	leastApart = 1 << 20
	// A signer that has refused some parity is not asked for that of new blocks for parityRest.
	parityRest = 10 * time.Minute
	// maxParityCalls bounds those that wait for a signer. It gets one at a time, so one that hangs leaves it free for headers.
	maxParityCalls = 8
)

// parityCall is a request for the signature of some parity.
type parityCall struct {
	message []byte
	done    func(sig block.Signature, signed bool)
}

// signsParityApart reports whether a draft's header is to leave the parity out. A block with a list pushes that first.
func (ks *Keys) signsParityApart(p *publisher, d *draft) bool {
	willing := !p.NoHints && len(p.parityCalls) <= 1 && ks.node.Now() >= p.parityAgain
	return willing && ks.node.Network.HeaderVersion == block.V3 && len(d.Known)+len(d.hints) == 0 && ks.mayLeaveParityOut(d)
}

// mayLeaveParityOut reports whether any try of a draft could have had such a header.
func (ks *Keys) mayLeaveParityOut(d *draft) bool {
	return len(d.Body) >= leastApart && d.beta > 1 && ks.node.Bulk.TakesParityLater()
}

// SignParity is that of bulk.Owner.
func (ks *Keys) SignParity(producer ident.Key, message []byte, done func(sig block.Signature, signed bool)) {
	p := ks.publisher(producer)
	if p.NoHints || len(p.parityCalls) == maxParityCalls {
		done(block.Signature{}, false)
		return
	}
	if p.parityCalls = append(p.parityCalls, parityCall{message, done}); len(p.parityCalls) == 1 {
		ks.callForParity(p)
	}
}

func (ks *Keys) callForParity(p *publisher) {
	call := p.parityCalls[0]
	p.Sign(ks.node.Env, ks.node.Suite, call.message, func(sig block.Signature, err error) {
		if err != nil {
			p.parityAgain = ks.node.Now() + parityRest
		}
		if p.parityCalls = p.parityCalls[1:]; len(p.parityCalls) > 0 {
			ks.callForParity(p)
		}
		call.done(sig, err == nil)
	})
}
