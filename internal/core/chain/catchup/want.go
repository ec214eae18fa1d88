package catchup

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/bulk"
	"github.com/larkcast/larkcast/internal/core/bulk/fetch"
	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// Want is a genuine header whose body is not on disk yet. Other packages only read its fields.
type Want struct {
	bulk.Transfer
	Log     *log.Log
	Noted   env.Time
	charged log.Allowance // to its producer, and given back unless it is saved
	doubt   *ageCheck     // set while Born is the word of one peer, and long ago
	// seconded says that another peer has given an age too, and datedBy has the trusted nodes that have.
	seconded bool
	datedBy  []ident.Key
	// unchecked says that no trusted node could be asked yet.
	unchecked bool
	// news says that the header was the highest of its producer's when a ready node first saw it.
	news  bool
	body  []byte // set from its arrival until it is saved
	stage *Stage // or nil
	// Unserved is set once its holders have failed to deliver it. It holds up readiness no longer, unless
	// another peer that this node chose claims it, or more of it arrives than ever did.
	Unserved bool
	// Deferred is set while the application says not yet. The fetcher does not know of the block then.
	Deferred bool
	// Pending says that it is Deferred only because the application has yet to answer.
	Pending bool
	// rejected says that the application has rejected it, and that it is taken only so that streams can pass it.
	rejected bool
	// passing says that only its header is to be saved. Its body is then empty.
	passing bool
	// refills says that it is the fetch of a passed block's body, and so in no backlog.
	refills bool
	// passedByPeer says that a peer has listed it without having the body.
	passedByPeer bool
	// replaced says that the application has deferred it, and that the node holds its replacement.
	replaced bool
	// listers is the peers that have listed it while it was Pending. Its verdict shows whether that was of use.
	listers  []lister
	asked    bool // the application has read it by its hash
	credited int  // the bytes that have counted as service
}

// Awaited reports whether the node is incomplete without the block. All that decides readiness goes by it.
// A block that the application rejects is no want, unless a stream or a read needs it.
func (w *Want) Awaited() bool { return w.body != nil || !w.Unserved && !w.replaced }

// Owed reports whether the block is awaited, and some peer is believed to serve it.
func (w *Want) Owed() bool { return w.Awaited() && (w.body != nil || w.Offered()) }

// NotYet reports whether that is the application's latest answer. Its silence is none.
func (w *Want) NotYet() bool { return w.Deferred && !w.Pending }

// Lags reports whether a running node is behind for the lack of a block, if that is old. Above a
// rejected one the application first has SettleTime for its verdict, since in a long run some verdict is always to come.
func (ws *Wants) Lags(w *Want) bool {
	inRun := w.Log.Through < w.Header.Seq && ws.Surveyed(w.Log, w.Log.Through+1)
	return w.Awaited() && (!w.Pending || !inRun || ws.node.Now()-w.Noted >= log.SettleTime)
}

// savable reports whether the age is settled that the block is to be saved with, and its turn has come.
func (ws *Wants) savable(w *Want) bool {
	return !ws.endings.AwaitsSeals() && (w.doubt == nil || w.Noted-w.Born <= minorAge) && !ws.Yields(w) && !ws.contested(w)
}

// Yields reports whether a rejected block waits for an accepted version of its number that is being served.
// Streams deliver a number's first version as its block, and that should be the accepted one.
func (ws *Wants) Yields(w *Want) bool {
	if !w.rejected || w.refills {
		return false
	}
	versions, _ := ws.Between(w.Log, w.Header.Seq, w.Header.Seq)
	return slices.ContainsFunc(versions, func(other *Want) bool { return !other.rejected && other.Owed() })
}

// Late reports whether the block was overdue when the node first heard of it.
func (w *Want) Late() bool { return w.refills || w.Noted-w.Born >= log.LateAfter }

// Between returns the wants from first to last, and the index after them.
func (ws *Wants) Between(l *log.Log, first, last uint64) ([]*Want, int) {
	bySeq := func(w *Want, seq uint64) int { return cmp.Compare(w.Header.Seq, seq) }
	from, _ := slices.BinarySearchFunc(ws.Of(l), first, bySeq)
	end, _ := slices.BinarySearchFunc(ws.Of(l), min(last, log.MaxSeq)+1, bySeq)
	return ws.Of(l)[min(from, end):end], end
}

// Owes reports whether peers are believed to serve an awaited block from first to last.
func (ws *Wants) Owes(l *log.Log, first, last uint64) bool {
	wants, _ := ws.Between(l, first, last)
	return slices.ContainsFunc(wants, (*Want).Owed)
}

func (ws *Wants) want(l *log.Log, h *block.Header, ref block.Ref, age time.Duration) *Want {
	now, header := ws.node.Now(), *h // a copy, so that the store does not keep a whole message alive
	w := &Want{Log: l, Noted: now}
	w.Target = fetch.Target{Header: &header, Ref: ref, Born: now - age, Patient: ws.node.Signs(l.Key), Missed: now-age < ws.node.Awake()}
	if u := ws.failureOf(l, ref); u != nil {
		w.Unserved, w.credited = true, u.credited
	}
	_, end := ws.Between(l, h.Seq, h.Seq)
	ws.backlogs.Of(l).wants, ws.byRef[ref] = slices.Insert(ws.Of(l), end, w), w
	w.Trace.Heard = now
	ws.noteEarlier(w)
	ws.adoptAnnouncement(w)
	return w
}

func (ws *Wants) unwant(w *Want) {
	ws.saver.Unstage(w.stage)
	if w.refills {
		ws.endRefill(w)
		return
	}
	ws.node.Bulk.Cancel(&w.Transfer)
	delete(ws.byRef, w.Ref)
	ws.limiter.Refund(w.Log, w.charged)
	w.charged = log.Allowance{}
	awaited := ws.backlogs.Of(w.Log)
	versions, end := ws.Between(w.Log, w.Header.Seq, w.Header.Seq)
	if i := slices.Index(versions, w); i >= 0 {
		at := end - len(versions) + i
		awaited.wants = slices.Delete(awaited.wants, at, at+1)
	}
	if len(awaited.wants) == 0 {
		awaited.earned = 0
	}
}

// InOrder returns all wants, in an order that does not depend on the map's.
func (ws *Wants) InOrder() (all []*Want) {
	for _, w := range ws.byRef {
		all = append(all, w)
	}
	slices.SortFunc(all, func(a, b *Want) int { return cmp.Compare(a.Ref, b.Ref) })
	return all
}

// Known returns the highest number that the node holds or is fetching.
func (ws *Wants) Known(l *log.Log) uint64 {
	for _, w := range slices.Backward(ws.Of(l)) {
		if w.Owed() {
			return max(l.Top, w.Header.Seq)
		}
	}
	return l.Top
}

// Whole reports whether the body is here, and waits for the disk.
func (w *Want) Whole() bool { return w.body != nil }

// Credit notes that so many of the block's bytes count as service, and returns how many of them had not before.
func (w *Want) Credit(bytes int) (fresh int) {
	fresh = max(0, bytes-w.credited)
	w.credited += fresh
	return fresh
}

// Find returns the want with a ref, or nil.
func (ws *Wants) Find(ref block.Ref) *Want { return ws.byRef[ref] }

// All returns the wants of all producers, in no order.
func (ws *Wants) All() iter.Seq[*Want] { return maps.Values(ws.byRef) }

// Len returns how many those are.
func (ws *Wants) Len() int { return len(ws.byRef) }

// Of returns a producer's wants, by sequence number.
func (ws *Wants) Of(l *log.Log) []*Want { return ws.backlogs.Of(l).wants }

// UnwantBelow stops fetching a producer's blocks below a number, apart from those that were asked for by hash.
func (ws *Wants) UnwantBelow(l *log.Log, seq uint64) {
	wants, _ := ws.Between(l, 0, seq-1)
	for _, w := range slices.Clone(wants) {
		if !w.asked {
			ws.StopFetching(w.Ref)
		}
	}
}

// hurryNext follows a save that has failed. The store may have kept its room for the blocks that streams need next, so those are fetched.
func (ws *Wants) hurryNext() {
	for _, w := range ws.InOrder() {
		if w.Log.WaitsAt(w.Header.Seq) {
			ws.hurryFrom(w.Log, w.Header.Seq)
		}
	}
}

// hurryFrom hurries the blocks that could be saved in a row from a number on. It adds nothing behind one that the disk has refused.
func (ws *Wants) hurryFrom(l *log.Log, first uint64) {
	run, _ := ws.Between(l, first, first+log.NextInLine-1)
	next, bytes := first, int64(0)
	for _, w := range run {
		if w.Header.Seq > next || w.Whole() {
			return
		}
		if w.Owed() && !w.Deferred && ws.node.Store.Room(w.Header, w.Born, bytes) == nil {
			next, bytes = w.Header.Seq+1, bytes+int64(w.Header.Size)
			ws.node.Bulk.Hurry(&w.Transfer)
		}
	}
}

// StopFetching gives up a block, if it is awaited and its body has not come.
func (ws *Wants) StopFetching(ref block.Ref) {
	if w := ws.byRef[ref]; w != nil && w.body == nil {
		ws.unwant(w)
	}
}

// DropForbidden stops fetching the blocks that new lists rule out.
func (ws *Wants) DropForbidden() {
	for _, w := range ws.InOrder() {
		if w.body == nil && (w.Log.Unlisted || !ws.endings.Permits(w.Log, w.Header)) {
			ws.unwant(w)
		}
	}
}
