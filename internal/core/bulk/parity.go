package bulk

import (
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/shred"
)

// TakesParityLater reports whether Send can do with a header that signs its parity apart.
func (b *Mover) TakesParityLater() bool { return b.strategy.TakesParityLater() }

// parity is spread.Parts.Parity.
func (b *Mover) parity(h *block.Header, coded *shred.Coded, first, end int, done func(*shred.Parity)) {
	var p *shred.Parity
	l := coded.Layout
	bytes := (end - first) * l.StripeLen * l.ShredSize
	b.env.Start(env.Job{
		Work: env.Encode, Units: l.Size, Arithmetic: env.Arithmetic{Coded: l.Size + bytes, Hashed: bytes},
		Run: func() { p = coded.Parity(first, end) },
		Done: func() {
			b.owner.SignParity(h.Producer, p.Signed(h), func(sig block.Signature, signed bool) {
				if p.Signature.Sig = sig; !signed {
					b.env.Count("drop_parity_unsigned")
					p = nil
				}
				done(p)
			})
		},
	})
}
