package publish

import (
	"fmt"
	"slices"

	"github.com/larkcast/larkcast/internal/core/bulk/assembly"
	"github.com/larkcast/larkcast/internal/core/bulk/window"
	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/shred"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// Group commit: the drafts that wait behind a key's next block are numbered with it, signed in order and saved with
// the same syncs. No draft waits for others to come, so a group is what has gathered during the last one's syncs.

// smallGroup blocks take less time to send and check than a slow disk takes to sync, so splitting them gains nothing.
const smallGroup = 16

// group returns a key's first draft, and those behind it that nothing would refuse or hold as its next blocks.
//
// A large group is at most half of the key's unconfirmed blocks. Callers that await their answers would otherwise all move as
// one group, and this node's disk, the links and the peers' disks would take turns where they can work at once.
//
// A signer that is called takes one block at a time. It may keep a record, and then each number that it has signed for
// a save that failed would need a replacement.
func (ks *Keys) group(p *publisher, held func(following window.Load) bool) []*draft {
	n, bytes, rate, leaving := 0, 0, p.rate, ks.leaving(p)
	half := (len(p.drafts) + len(p.pending) + 1) / 2
	for ; n < min(len(p.drafts), max(half, smallGroup)); n++ {
		d, within := p.drafts[n], true
		if d.state != signed { // which has been charged
			rate, within = rate.After(ks.node.Now(), uint32(len(d.Body)), ks.node.Network.Limits, log.OwnBurst)
		}
		// One with the same content may be a retry, which only the outcome of the earlier one can tell.
		same := func(earlier *draft) bool { return earlier.hash == d.hash && earlier.Label == d.Label }
		leaving.Draft = len(d.Body)
		fits := within && bytes < ks.saver.BatchBytes() && len(d.Body) <= ks.node.Network.MaxBlockBytes && len(p.pending)+n < maxPending && !held(leaving)
		if n > 0 && (p.InMemory() == nil || d.state != coded || d.Replace || !fits || slices.ContainsFunc(p.drafts[:n], same)) {
			break
		}
		bytes, leaving.Blocks, leaving.Bytes = bytes+len(d.Body), leaving.Blocks+1, leaving.Bytes+len(d.Body)
	}
	return slices.Clone(p.drafts[:n])
}

// signGroup signs the drafts that follow a key's first, which is signed, and returns all that are to be saved together.
func (ks *Keys) signGroup(p *publisher, l *log.Log) []*draft {
	group := ks.group(p, ks.networkBusy)
	for i, d := range group[1:] {
		before := group[i].header
		seq := before.Seq + 1
		numbered := (d.Number == nil || d.asked == seq) && (d.Seq == 0 || d.Seq == seq)
		if !numbered || d.apart && before.Version != block.V3 || seq != l.Top+uint64(i)+2 || ks.signed(p, l, d) != nil || ks.spendRate(p, l, d, seq) != nil {
			return group[:i+1]
		}
		d.header = p.headerOf(d, seq, before.Hash, formIn(before.Version, before.LongLineage()))
		ks.signWithOutline(p, d, func() bool { return true }, func(sig block.Signature, _ error) { d.header.Sig = sig }) // at once, with a key in memory
	}
	return group
}

// originate saves a key's first drafts, and only then lets them out. One that was signed before comes with its restored
// body, and is left to be fetched: its first push may have spent the bound on upload.
func (ks *Keys) originate(p *publisher, l *log.Log, group []*draft, restored *shred.Body) {
	items := make([]store.Item, len(group))
	for i, d := range group {
		d.state, items[i] = writing, store.Item{Header: d.header, Body: d.Body, Named: true, Own: true, Follows: i > 0, Stage: d.stage.Ahead()}
	}
	ks.saver.SaveOwn(items, func(errs []error) {
		if err := errs[len(errs)-1]; err != nil {
			ks.noteUnsaved(err)
		}
		for i, d := range group {
			if errs[i] != nil && restored == nil {
				if ks.refundRate(p, d); p.InMemory() == nil {
					errs[i] = fmt.Errorf("%w. Its signer has signed number %d, and if it keeps a record takes only the same bytes or a replacement", errs[i], d.header.Seq)
				}
			}
			if errs[i] != nil {
				ks.finish(p, Progress{Err: errs[i]})
			} else {
				ks.letOut(p, l, d, restored)
			}
		}
		ks.served(p)
		ks.publishNext()
	})
}

func (ks *Keys) noteUnsaved(err error) {
	ks.cannotSave = true
	ks.node.Env.Count("save_failed")
	ks.node.Env.Log.Error("cannot save this node's own block, so it is not published", "error", err)
}

// letOut spreads and reports a key's first draft, which is on disk.
func (ks *Keys) letOut(p *publisher, l *log.Log, d *draft, body *shred.Body) {
	h := d.header
	ks.cannotSave = false
	if p.last == nil || h.Seq >= p.last.Seq {
		p.last = h
	}
	p.topAtPublish = max(l.Top, h.Seq)
	ks.unsent += pushCopies * float64(d.unhinted(h.Seq))
	ks.wants.StopFetching(h.Ref())
	if body == nil {
		body = &shred.Body{Tree: d.shreds.Tree, Bytes: d.Body}
		ks.node.Bulk.Send(h, d.shreds, d.list, d.called)
	}
	ks.saver.SavedOwn(l, assembly.Of(h, body))
	ks.node.Env.Count("published_blocks")
	ks.accept(p, d, h)
}

// headerOf returns a coded draft's header, unsigned.
func (p *publisher) headerOf(d *draft, seq uint64, prev ident.Hash, f form) *block.Header {
	root := d.shreds.Root()
	if d.apart {
		root.Parity = block.Digest{}
	}
	return &block.Header{
		Producer: p.Key, Seq: seq, Prev: prev, Parent: f.parent.Short, ParentTail: f.parent.Tail, Hash: d.hash,
		Version: f.version, Replaces: f.replaces, Revision: f.revision,
		Root: root, Size: uint32(len(d.Body)), Beta: uint8(d.beta), Label: d.Label,
	}
}
