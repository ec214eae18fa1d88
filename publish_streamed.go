package larkcast

import (
	"cmp"
	"context"
	"crypto/sha256"
	"hash"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/larkcast/larkcast/internal/core/chain"
)

// DraftWriter takes the bytes of a block that is still being built. It is safe for concurrent use.
type DraftWriter struct {
	node     *Node
	ctx      context.Context
	unwatch  func() bool
	building *chain.Building
	// written is draft.Body for the event loop, which must not wait for a Write.
	written atomic.Pointer[[]byte]

	mu    sync.Mutex
	draft Draft
	hash  hash.Hash
	ended error
}

var (
	errSealed    = errorOf(ErrInvalid, "the draft has been sealed")
	errAbandoned = errorOf(ErrInvalid, "the draft has been abandoned")
)

// Begin starts a streamed publish. The node sends what is written to its peers at once, so that little is left
// to send at [DraftWriter.Seal]. Peers therefore see the bytes even if the draft is abandoned. Until the seal
// no number is used and nothing is saved or delivered.
//
// d.Body, which may be empty, is the block's first bytes. With NoCopy the node also takes its spare capacity for the rest.
// The draft is abandoned if ctx ends before the seal. A key can have 16 drafts open, and more get [ErrBusy].
func (n *Node) Begin(ctx context.Context, d Draft) (*DraftWriter, error) {
	n.noteFirstTry(d)
	if d = d.opened(); d.read.hasher != nil {
		d.Body = slices.Clip(d.Body) // every copy of the draft shares the room behind those bytes
	}
	if err := cmp.Or(d.checkOptions(), n.CheckBlockSize(d.Producer, len(d.Body)), n.interrupted(ctx)); err != nil {
		return nil, err
	}
	if !d.NoCopy {
		d.Body, d.NoCopy = slices.Clone(d.Body), true
	}
	d.Known = slices.Clone(d.Known)
	w := &DraftWriter{node: n, ctx: ctx, draft: d, hash: sha256.New()}
	w.hash.Write(d.Body)
	w.written.Store(&d.Body)
	opening := chain.Opening{Producer: cmp.Or(d.Producer, n.key), Seq: d.Seq, Label: d.Label, Written: func() []byte { return *w.written.Load() }}
	var err error
	if closed := n.driver.Do(func() { w.building, err = n.core.Chain.Begin(opening) }); closed != nil || err != nil {
		return nil, cmp.Or(closed, translate(err))
	}
	w.unwatch = context.AfterFunc(ctx, func() { w.abandon(ctx.Err()) })
	return w, nil
}

// Write appends to the block. It never waits for the network, and does not keep p.
// Going beyond what [Node.CheckBlockSize] allows abandons the draft with [ErrTooLarge], so a block is never published with a part missing.
func (w *DraftWriter) Write(p []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	body := w.draft.Body
	size := len(body) + len(p)
	if err := cmp.Or(w.ended, w.node.interrupted(w.ctx), w.node.CheckBlockSize(w.draft.Producer, size)); err != nil {
		return 0, w.end(err)
	}
	if size > cap(body) { // append grows by a quarter, and would copy a large block five times over
		body = append(make([]byte, 0, min(2*size, MaxBlockSize)), body...)
	}
	body = append(body, p...)
	w.draft.Body = body
	w.written.Store(&body)
	return w.hash.Write(p)
}

// Seal publishes what has been written, and is [Node.SubmitDraft] in every other way. It ends the draft whatever it
// returns. To retry, publish the same bytes again, streamed or not.
func (w *DraftWriter) Seal(ctx context.Context) (*Publication, error) {
	w.unwatch()
	w.mu.Lock()
	if err := cmp.Or(w.ended, w.ctx.Err()); err != nil {
		defer w.mu.Unlock()
		return nil, w.end(err)
	}
	w.ended = errSealed
	w.mu.Unlock()
	defer w.release()
	p, err := w.node.submit(ctx, w.draft, &chain.Built{Building: w.building, Hash: Hash(w.hash.Sum(nil))})
	if err == nil {
		p.noteReturn(true)
	}
	return p, err
}

// Abandon ends the draft without a block. It does nothing once Seal has been called, so it can be deferred.
func (w *DraftWriter) Abandon() {
	w.unwatch()
	w.abandon(errAbandoned)
}

func (w *DraftWriter) abandon(why error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	_ = w.end(why)
}

// end abandons the draft unless it has ended, and returns why it has. The caller holds the mutex.
func (w *DraftWriter) end(why error) error {
	if w.ended == nil {
		w.ended = why
		w.release()
	}
	return w.ended
}

func (w *DraftWriter) release() {
	_ = w.node.driver.Do(w.building.End) // a closed node has no drafts
}
