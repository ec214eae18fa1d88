package publish

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/larkcast/larkcast/internal/core/bulk/assembly"
	"github.com/larkcast/larkcast/internal/core/bulk/hints"
	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/listing"
	"github.com/larkcast/larkcast/internal/proto/shred"
)

const (
	// maxBuilding bounds the open blocks of one key, and maxHinting its hints that are being coded or signed.
	maxBuilding, maxHinting = 16, 2
	// hintEvery is how often an open block's new bytes leave. Less leaves less for the seal, and costs
	// upload and packets. See journal/streamed-publish.md.
	hintEvery = 300 * time.Millisecond
	// Hints that end in no block add to the relays' upload for the blocks that there are. So a key sends none while it has wasted
	// over maxWasted bytes, and each of its blocks makes up for 1/wasteShare of its size. See journal/bugs/abandoned-drafts-break-upload-mean.md.
	maxWasted, wasteShare = 2 << 20, 4
)

// Opening is what is known of a block before its body is.
type Opening struct {
	Producer ident.Key
	Seq      uint64 // or zero for the next
	Label    string
	// Written returns the body so far. Those bytes never change.
	Written func() []byte
}

// Building is a block that is still being written. Its bytes are pushed as hints meanwhile.
type Building struct {
	Opening
	key   *publisher
	timer *env.Timer
	cut   int // the bytes that have gone into hints
	hints []hint
	// refused says that no more are sent: the signer would not sign one, or the key had wasted too many when the block began.
	refused bool
}

// hint is one that has been sent, or is about to be.
type hint struct {
	header *block.Header
	at     env.Time
	sum    func() ident.Hash // for jobs
	sig    *block.Signature  // zero until the signer has given it
}

func (h hint) unsigned() bool { return *h.sig == block.Signature{} }

// Built is a Building with all of its body.
type Built struct {
	*Building
	// Hash is the body's, which the writer has worked out on the way.
	Hash ident.Hash
}

// ahead is what has gone ahead of a draft: so many bytes, as hints for a number.
type ahead struct {
	seq   uint64
	bytes int
}

// Begin opens a block, until its End or the Request that seals it. It uses no number.
func (ks *Keys) Begin(o Opening) (*Building, error) {
	if err := ks.MayPublish(o.Producer); err != nil {
		return nil, err
	}
	p := ks.publisher(o.Producer)
	if len(p.building) >= maxBuilding {
		return nil, fmt.Errorf("%w: the key has %d drafts open", ErrBusy, maxBuilding)
	}
	b := &Building{Opening: o, key: p, refused: p.wasted() > maxWasted}
	b.timer = ks.node.Env.After(hintEvery, func() {
		b.timer.Reset(hintEvery)
		ks.sendHint(b, b.Written(), slices.Index(p.building, b))
	})
	p.building = append(p.building, b)
	return b, nil
}

// End closes the block, unless it is closed.
func (b *Building) End() {
	b.timer.Stop()
	b.key.building = slices.DeleteFunc(b.key.building, func(other *Building) bool { return other == b })
}

// wasted returns the bytes of a key's hints that no block has made up for, and that no open block or draft may yet use.
func (p *publisher) wasted() int {
	bytes := p.hinted
	for _, b := range p.building {
		bytes -= b.cut
	}
	for _, d := range p.drafts {
		if d.Built != nil {
			bytes -= d.Built.cut
		}
	}
	return bytes
}

// redeemHints credits a key with the block that a finished draft has become.
func (p *publisher) redeemHints(d *draft, seq uint64) {
	p.hinted -= min(p.wasted(), len(d.Body)-d.unhinted(seq)+len(d.Body)/wasteShare)
}

// expectedSeq returns the new number that a block will get if so many open ones are sealed before it, or zero if it will get none.
func (ks *Keys) expectedSeq(b *Building, behind int) uint64 {
	if ks.MayPublish(b.Producer) != nil {
		return 0
	}
	top := ks.logs.Of(b.Producer).Top
	if b.Seq != 0 && b.Seq <= top {
		return 0
	}
	return cmp.Or(b.Seq, top+uint64(1+len(b.key.drafts)+behind))
}

// sendHint pushes the next bytes of a body, if there are enough and the links and the key's rate have room.
func (ks *Keys) sendHint(b *Building, body []byte, behind int) {
	p, n, size := b.key, ks.node, min(min(len(body), ks.node.Network.MaxBlockBytes)-b.cut, block.MaxHint)
	if size < block.MinHint || b.refused || p.NoHints || p.overRate || p.hinting == maxHinting || n.Network.Beta == 1 {
		return
	}
	seq := ks.expectedSeq(b, behind)
	sent, within := p.sent.AfterBytes(n.Now(), size, n.Network.Limits, log.OwnBurst)
	if seq == 0 || !within || ks.cannotSave || ks.networkBusy(ks.leaving(nil)) || !n.Bulk.MayHint() {
		return
	}
	data, h := body[b.cut:][:size:size], block.NewHint(p.Key, seq, b.Label, b.cut, size, n.Network.Beta)
	sum := sync.OnceValue(func() ident.Hash { return n.Suite.Sum(data) })
	b.cut, b.hints = b.cut+size, append(b.hints, hint{new(*h), n.Now(), sum, &h.Sig})
	p.sent, p.hinting, p.hinted = sent, p.hinting+1, p.hinted+size
	var shreds *shred.Coded
	n.Env.Start(env.Job{
		Work: env.Encode, Units: size, Arithmetic: assembly.Encoding(h.Layout(), false).Plus(env.Arithmetic{Chained: size}),
		Run: func() {
			shreds = n.Suite.EncodeAs(h.Layout(), data)
			h.Hash, h.Root = sum(), shreds.Root()
		},
		Done: func() {
			p.Sign(n.Env, n.Suite, h.Signed(n.Network.Name), func(sig block.Signature, err error) {
				if p.hinting--; err != nil {
					n.Env.Count("drop_hint_unsigned")
					b.refused, b.hints = true, slices.DeleteFunc(b.hints, func(other hint) bool { return other.header.Offset() == h.Offset() })
					return
				}
				h.Sig = sig
				ks.unsent += pushCopies * float64(size)
				n.Bulk.SendHint(h, shreds, data)
			})
		},
	})
}

// seal ends the Building of a draft, and gives the draft its hints. The last bytes leave as one too, and so travel while the
// block is coded and synced. An outside signer is not asked for that, since the header might wait behind it.
func (ks *Keys) seal(d *draft) {
	b := d.Built.Building
	if len(b.hints) > 0 && len(d.Body)-b.cut <= block.MaxHint && b.key.InMemory() != nil {
		ks.sendHint(b, d.Body, 0)
	}
	d.ahead.seq = ks.expectedSeq(b, 0)
	for _, h := range b.hints {
		if h.header.Seq == d.ahead.seq && ks.node.Now()-h.at < hints.Life {
			d.hints, d.ahead.bytes = append(d.hints, h), d.ahead.bytes+int(h.header.Size)
		}
	}
}

// spans returns what a draft's list has: its hints, and the known spans that follow them. It is for a job.
func (d *draft) spans() []listing.Span {
	if len(d.hints) == 0 {
		return d.Known
	}
	var spans []listing.Span
	for _, h := range d.hints {
		spans = append(spans, listing.Span{Offset: h.header.Offset(), Length: int(h.header.Size), ID: h.sum(), Hint: true})
	}
	last := spans[len(spans)-1]
	first, _ := slices.BinarySearchFunc(d.Known, last.Offset+last.Length, func(s listing.Span, end int) int { return cmp.Compare(s.Offset, end) })
	return append(spans, d.Known[first:]...)
}

// unhinted returns the bytes of a draft that have yet to be sent if it gets a number.
func (d *draft) unhinted(seq uint64) int {
	if seq != d.ahead.seq {
		return len(d.Body)
	}
	return len(d.Body) - d.ahead.bytes
}

// sum returns the hash of a request's body, and its midstates if it is hashed here.
func (r *Request) sum() (ident.Hash, []block.Midstate) {
	switch {
	case r.Built != nil:
		return r.Built.Hash, nil
	case r.Hasher != nil:
		return r.Hasher.Sum(r.Body)
	}
	return shred.NewHasher(len(r.Body)).Sum(r.Body)
}
