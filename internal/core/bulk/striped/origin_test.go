package striped

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func TestAProducerTakesOnAWideBlockAsItsUplinkNeedsItAndHandsOffEveryStripeInOrder(t *testing.T) {
	r, b := newRig(40, 2), newSample(1, 6<<20, 3)
	stripes, mostWaiting := 0, 0
	r.onSend = func(to *peer.Peer, m wire.Message) {
		f := r.flights[b.Ref()]
		if manifest, ok := m.(*wire.Manifest); ok {
			if int(manifest.Proof.Stripe) != f.numberOf(stripes) {
				t.Fatalf("handoff %d has stripe %d", stripes, manifest.Proof.Stripe)
			}
			stripes++
			mostWaiting = max(mostWaiting, (len(f.duties)-stripes)*f.stripeBytes())
			r.Env.After(10*time.Millisecond, func() {
				r.hear(to, &wire.Ack{Block: b.Ref(), Stripe: manifest.Proof.Stripe, Shreds: manifest.Shreds})
			})
		}
		if _, ok := m.(*wire.Audit); ok {
			r.Env.After(10*time.Millisecond, func() { r.hear(to, &wire.Seen{Block: b.Ref(), Done: true}) })
		}
	}
	r.Originate(b.Header, b.coded, nil)
	r.run(9 * time.Second) // at 20 Mbit/s they take 8.3
	if stripes != b.Layout().Stripes() || mostWaiting > feedAhead*11/10 {
		t.Errorf("%d of %d stripes left, and up to %d bytes of them waited", stripes, b.Layout().Stripes(), mostWaiting)
	}
}
