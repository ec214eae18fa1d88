package striped

import (
	"bytes"
	"math"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/shred"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// stepLen is the bytes of one step of a script: an action, a peer, a block, and two 16-bit arguments.
const stepLen = 7

// FuzzHandlers plays a script of messages, unparsed as a simulation passes them, to the strategy and
// the estimator. Random bytes would never get past a proof, so the script bends genuine messages.
func FuzzHandlers(f *testing.F) {
	blocks := []sample{newSample(0, 1, 1), newSample(0, 3000, 8), newSample(1, 110_000, 3), newSample(2, 9000, 2), withList.sample}
	blocks[3].Hash[0]++ // its shreds are not the encoding of its hash
	for action := range byte(actions) {
		for b := range byte(len(blocks)) {
			f.Add([]byte{0, 1, b, 0, 0, 0, 1, action, 2, b, 0, 1, 0, 2, 1, 3, b, 0, 1, 0, 255, 2, 0, 0, 1, 0, 0, 0, action, 3, b, 0, 0, 0, 0})
		}
	}
	f.Fuzz(func(t *testing.T, script []byte) {
		r := newRig(12, len(script)%3)
		r.onSend = func(_ *peer.Peer, m wire.Message) {
			if wire.Size(m) > wire.MaxMessage {
				t.Fatalf("a %T of %d bytes was sent", m, wire.Size(m))
			}
			if s, ok := m.(*wire.Shred); ok {
				for _, b := range blocks {
					if b.Ref() == s.Block && shred.DigestOf(s.Data) != b.coded.Digest(int(s.Index)) {
						t.Fatal("a false shred was passed on")
					}
				}
			}
		}
		for s := script[:min(len(script), 100*stepLen)]; len(s) >= stepLen; s = s[stepLen:] {
			r.play(s[0]%actions, r.Contacts[int(s[1])%len(r.Contacts)], blocks[int(s[2])%len(blocks)], uint16(s[3])<<8|uint16(s[4]), uint16(s[5])<<8|uint16(s[6]))
			if up, down := r.estimator.Rates(); !(up > 0 && down > 0) || math.IsInf(up+down, 0) {
				t.Fatalf("the rates are %v and %v", up, down)
			}
		}
		if r.run(time.Minute); len(r.flights) > 0 || len(r.order) > 0 || r.bytes != 0 {
			t.Fatalf("%d flights of %d bytes are left", len(r.flights), r.bytes)
		}
		for _, b := range blocks {
			if body, ok := r.delivered[b.Ref()]; ok && (r.Suite.Sum(body) != b.Hash || !bytes.Equal(body, b.body)) {
				t.Fatal("a false block was delivered")
			}
		}
	})
}

const actions = 24

var withList = newListedSample()

func (r *rig) play(action byte, from *peer.Peer, b sample, x, y uint16) {
	l, ref := b.Layout(), b.Ref()
	stripe := int(x) % l.Stripes()
	manifest := b.manifest(stripe, uint8(y))
	manifest.Redirects, manifest.Shreds = uint8(y>>9), x*(y>>8&1)
	switch action {
	case 0:
		r.hear(from, manifest)
	case 1:
		r.hear(from, manifest)
		r.hear(from, b.shreds(stripe)...)
	case 2:
		r.run(time.Duration(x%2000) * time.Millisecond)
	case 3:
		for i := range int(y) % (l.Stripes() + 1) {
			r.hear(from, b.shreds((stripe+i)%l.Stripes())...)
		}
	case 4:
		r.hear(from, &wire.Shred{Block: ref, Index: x, Data: make([]byte, l.ShredLen(int(x))+int(y%2))})
	case 5:
		if f := r.flights[ref]; f != nil {
			f.parts.Abandon()
		}
	case 6:
		p := manifest.Proof
		p.Stripe, p.Digests, p.Path = x, p.Digests[min(int(y>>12&3), len(p.Digests)):], p.Path[min(int(y>>14), len(p.Path)):]
		r.hear(from, manifest, &wire.Manifest{})
	case 7:
		manifest.Proof.Header.Size, manifest.Proof.Header.Beta = uint32(x)<<(y>>8%17), uint8(x)%10
		r.hear(from, manifest)
	case 8:
		r.hear(from, &wire.Ack{Block: ref, Stripe: x, Shreds: y})
	case 9:
		r.Expects(ref, time.Duration(x)*time.Millisecond)
	case 10:
		r.hear(from, &wire.Done{Block: ref, Advice: wire.Advice{PushPercent: x, BurstKB: y}})
	case 11:
		r.hear(from, &wire.Audit{Block: ref})
		if y%2 == 1 {
			r.hear(from, &wire.Decline{Block: ref})
		}
	case 12:
		r.hear(from, &wire.Seen{Block: ref, Done: y%2 == 1, Stripes: []byte{byte(x)}[:y>>1%2]})
	case 13:
		r.Announced(from, ref)
	case 14:
		r.Saved(ref)
	case 15:
		r.Originate(b.Header, b.coded, nil)
	case 16:
		from.UpKbit, from.DownKbit = uint32(x)<<(x%17), uint32(y)<<(y%17)
	case 17:
		from.Depth, from.Reachable, from.Gone, from.RTT = uint8(x), y&1 == 0, y&2 != 0, time.Duration(y>>5)*time.Millisecond
	case 18:
		for i := range x % 400 {
			r.estimator.Handle(from, &wire.Train{Asked: y&1 == 0, Count: x, Kbit: uint32(y), Fill: make([]byte, min(1, i^y>>7))}, time.Duration(i*y%997)*time.Microsecond)
		}
	case 19:
		r.hear(from, &wire.TrainAsk{Count: x, Kbit: uint32(y)}, &wire.TrainReport{ID: x % 8, LowerKbit: uint32(x) << (y % 17), UpperKbit: uint32(y)})
	case 20:
		r.hear(from, &wire.Probe{ID: x}, &wire.ProbeAck{ID: x})
	case 21:
		manifest.Outline = &withList.list.Outline
		r.hear(from, manifest, withList.list.Piece(ref, int(x%manifest.Outline.Pieces)), &wire.ListPiece{Block: ref, Index: y})
		r.hear(from, b.shreds(stripe)...)
	case 22:
		r.hear(from, &wire.Need{Block: ref, Shreds: x, Holds: wire.Holding(y)})
	case 23:
		if f := r.flights[ref]; f != nil && !f.own && f.room > 0 && f.idle() {
			r.shed(f)
		}
	}
}
