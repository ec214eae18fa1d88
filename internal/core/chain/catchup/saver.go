package catchup

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/bulk/assembly"
	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// Saver is the queue for the disk. One job runs at a time, so the order is decided here.
type Saver struct {
	ground
	wants    *Wants
	receipts Receipts
	endings  *Endings
	progress Progress

	queue      []*Want
	own        []ownSave
	bytes      int
	writing    bool
	stages     []*Stage // oldest first
	staging    bool     // a job writes for one of them
	passedOver bool     // the last batch left old blocks waiting for live ones
	withheld   bool     // seals were awaited at the last review
	batch      batchSize
	hold       *env.Timer
	retry      *env.Timer
	soon       *env.Timer
	err        error        // of the last batch
	backlog    bool         // saves have failed, and the queue has not been empty since
	since      env.Time     // when the backlog began
	refusals   *ownRefusals // nil once one of its own blocks is saved
	// shown has when peers were last told of each block that waits for a failing disk.
	shown map[block.Ref]env.Time

	onSaved func(*block.Header) // or nil
	fetched uint64
}

// newSaver returns an idle Saver. onSaved, if set, is called for each block once it is on disk.
func newSaver(ws *Wants, onSaved func(*block.Header)) *Saver {
	sv := &Saver{ground: ws.ground, wants: ws, endings: ws.endings, progress: ws.progress, receipts: ws.receipts}
	sv.onSaved = onSaved
	sv.retry, sv.hold, sv.soon = sv.node.Env.NewTimer(sv.SaveNext), sv.node.Env.NewTimer(sv.SaveNext), sv.node.Env.NewTimer(sv.SaveNext)
	return sv
}

const (
	// maxUnsaved bounds the bytes that wait for the disk. No producer takes more of them than it leaves.
	maxUnsaved = 96 << 20
	saveRetry  = 500 * time.Millisecond
	// After a write with this node's own block, the others wait 1/nextOwn of its time for the next.
	// An application that awaits each answer would otherwise find the disk taken every time.
	nextOwn = 8
)

// ownSave is the blocks that one of this node's keys is publishing.
type ownSave struct {
	items []store.Item
	done  func([]error)
}

// Failing reports whether the last batch could not be saved.
func (sv *Saver) Failing() bool { return sv.err != nil }

// BatchBytes returns how many bytes are worth saving with the same syncs on this disk. A live block waits for one batch at most.
func (sv *Saver) BatchBytes() int { return sv.batch.most() }

// hasRoom reports whether one more body may wait for the disk. The later blocks of its producer cannot shut out
// the next one, without which no stream can reach them.
func (sv *Saver) hasRoom(w *Want, size int) bool {
	l := w.Log
	if w.Header.Seq == l.Through+1 && sv.Failing() && sv.bytes <= maxUnsaved {
		return true
	}
	return sv.wants.backlogs.Of(l).unsaved+size <= maxUnsaved-sv.bytes
}

// count adds a body to the bytes that wait, or with a sign of -1 takes it off.
func (sv *Saver) countBody(w *Want, sign int) {
	sv.bytes += sign * len(w.body)
	sv.wants.backlogs.Of(w.Log).unsaved += sign * len(w.body)
}

// Withholds reports whether blocks wait for the trusted nodes' word on seals.
func (sv *Saver) Withholds() bool { return len(sv.queue) > 0 && sv.endings.AwaitsSeals() }

// Review saves those blocks once that wait is over.
func (sv *Saver) Review() {
	sv.dropAbandonedStages()
	withheld := sv.withheld
	if sv.withheld = sv.endings.AwaitsSeals(); withheld && !sv.withheld {
		sv.SaveNext()
	}
}

// DropForbidden gives up the bodies that wait for the disk, and that the lists rule out by now. A body that came while its
// key was open stays, unless a list has sealed that key or the trusted nodes' word on it is awaited.
func (sv *Saver) DropForbidden() {
	withholds := sv.Withholds()
	sv.queue = slices.DeleteFunc(sv.queue, func(w *Want) bool {
		sealedOut := (withholds || w.Log.Sealed) && !w.refills && !sv.endings.Permits(w.Log, w.Header)
		if !w.Log.Unlisted && !sealedOut {
			return false
		}
		sv.countBody(w, -1)
		sv.wants.unwant(w)
		return true
	})
	if len(sv.queue) == 0 && !sv.writing {
		sv.err, sv.backlog = nil, false
	}
}

// save queues a body whose hash has been checked.
func (sv *Saver) save(w *Want, body []byte) {
	w.body = body
	sv.queue = append(sv.queue, w)
	sv.countBody(w, 1)
	sv.SaveNext()
}

// SaveOwn has a key's blocks written next, with the same syncs as those of other keys and the received blocks that wait.
func (sv *Saver) SaveOwn(items []store.Item, done func([]error)) {
	sv.own = append(sv.own, ownSave{items, done})
	sv.SaveNext()
}

// SaveNext starts the next write.
func (sv *Saver) SaveNext() {
	now := sv.node.Now()
	if sv.writing || sv.own == nil && (sv.hold.Active() || sv.retry.Active() || !slices.ContainsFunc(sv.queue, sv.wants.savable)) {
		return
	}
	var (
		own   = sv.own
		batch []*Want
		items []store.Item
		bytes int
		errs  []error
	)
	if own == nil || !sv.Failing() {
		batch = sv.takeBatch()
	}
	for _, save := range own {
		items = append(items, save.items...)
	}
	for _, w := range batch {
		age, downtime := sv.wants.savedAge(w)
		items = append(items, store.Item{
			Header: w.Header, Body: w.body, Age: age, Downtime: downtime, Rejected: w.rejected, Passed: w.passing, Stage: w.stage.Ahead(),
			Named: w.asked || sv.endings.Ends(w.Log, w.Header), Own: sv.node.Signs(w.Log.Key), Old: w.Header.Seq < w.Log.Base,
		})
	}
	for i := range items {
		bytes += items[i].Unwritten()
	}
	sv.writing, sv.own = true, nil
	sv.node.StartOnDisk(env.Job{
		Work: env.Write, Units: bytes,
		Run: func() { errs = sv.node.Store.SaveAll(items, now) },
		Done: func() {
			if errors.Join(errs...) == nil {
				sv.batch.wrote(len(items), bytes, sv.node.Now()-now)
				sv.node.Bulk.Window.Wrote(sv.batch.least)
			}
			if own != nil {
				sv.hold.Reset((sv.node.Now() - now) / nextOwn)
			}
			for _, save := range own {
				for i, item := range save.items {
					sv.noteRefusal(item.Header, errs[i])
					sv.noteOwnSave(item.Header, errs[i])
				}
				save.done(errs[:len(save.items)])
				errs = errs[len(save.items):]
			}
			if len(batch) > 0 {
				sv.finishSaves(batch, errs)
			}
			sv.writing = false
			sv.SaveNext()
			sv.stageNext()
		},
	})
}

// takeBatch takes from the queue the live blocks that fit a batch. A batch of old ones follows if there are none, or
// if the last batch passed them over, so that one producer's stream cannot stop catch-up. Producers with less
// waiting go first.
func (sv *Saver) takeBatch() (batch []*Want) {
	slices.SortStableFunc(sv.queue, func(a, b *Want) int {
		return cmp.Compare(sv.wants.backlogs.Of(a.Log).unsaved, sv.wants.backlogs.Of(b.Log).unsaved)
	})
	if sv.backlog {
		return sv.takeLowest()
	}
	take := func(late bool) {
		bytes, most := 0, sv.BatchBytes()
		sv.queue = slices.DeleteFunc(sv.queue, func(w *Want) bool {
			if bytes >= most || w.Late() != late || !sv.wants.savable(w) {
				return false
			}
			batch, bytes = append(batch, w), bytes+len(w.body)
			return true
		})
	}
	if take(false); len(batch) == 0 || sv.passedOver {
		take(true)
		sv.passedOver = false
	} else {
		sv.passedOver = slices.ContainsFunc(sv.queue, (*Want).Late)
	}
	return batch
}

// takeLowest is takeBatch after saves have failed. Room may be scarce then, and a stream reaches no block above a hole,
// so it takes the lowest numbers of one producer. Those that have been refused take turns behind the others, since another's block may fit.
func (sv *Saver) takeLowest() (batch []*Want) {
	slices.SortStableFunc(sv.queue, func(a, b *Want) int {
		return cmp.Compare(sv.wants.backlogs.Of(a.Log).refused, sv.wants.backlogs.Of(b.Log).refused)
	})
	for _, w := range sv.queue {
		if sv.wants.savable(w) && (len(batch) == 0 || w.Log == batch[0].Log) {
			batch = append(batch, w)
		}
	}
	slices.SortStableFunc(batch, func(a, b *Want) int { return cmp.Compare(a.Header.Seq, b.Header.Seq) })
	bytes := 0
	for i, w := range batch {
		// A failing disk may sync for each block that it refuses, so it is tried with one.
		if bytes >= sv.BatchBytes() || sv.Failing() && i > 0 {
			batch = batch[:i]
			break
		}
		bytes += len(w.body)
	}
	sv.queue = slices.DeleteFunc(sv.queue, func(w *Want) bool { return slices.Contains(batch, w) })
	return batch
}

func (sv *Saver) finishSaves(batch []*Want, errs []error) {
	now := sv.node.Now()
	if sv.Failing() {
		sv.node.Bulk.DiskFailing(sv.since)
	}
	var failure error
	var passed []*Want
	for i, w := range batch {
		if w.refills {
			sv.refilled(w, errs[i])
			continue
		}
		sv.noteRefusal(w.Header, errs[i])
		overShare := errors.Is(errs[i], store.ErrShare)
		old := errors.Is(errs[i], store.ErrKeptForLive)
		diskFailed := errs[i] != nil && !overShare && !old && !errors.Is(errs[i], store.ErrVersions)
		if diskFailed && !w.Log.Unlisted {
			failure, sv.queue = errs[i], append(sv.queue, w)
			sv.wants.backlogs.Of(w.Log).refused = now
			continue
		}
		sv.countBody(w, -1)
		parts := w.Parts()
		if errs[i] == nil {
			w.charged = log.Allowance{}
		}
		sv.wants.unwant(w)
		switch {
		case overShare:
			sv.node.Env.Count("drop_block_share")
			sv.wants.UnwantBelow(w.Log, log.MaxSeq+1)
			continue
		case old:
			sv.node.Env.Count("drop_block_too_many_awaited")
			continue
		case errs[i] != nil:
			sv.node.Env.Count("drop_block_versions")
			continue
		case w.passing:
			passed = append(passed, w)
			continue
		}
		sv.wants.timeSaved(w)
		age := now - w.Born
		sv.saved(w.Log, parts, age, sv.wants.audienceOf(w))
		if w.news && age >= log.LateAfter { // its age may be one peer's word
			sv.wants.announce(w.Ref, true, many)
		}
		sv.wants.noteServed(w.Log, w)
		if w.Pulled() {
			sv.fetched++
		}
		parts.Release() // the disk has the body, and the server holds what it wants to keep
	}
	sv.passed(passed)
	if failure != nil {
		sv.node.Env.Count("save_failed")
		sv.retry.Reset(saveRetry)
		sv.showUnsaved()
		sv.wants.hurryNext()
	}
	if !sv.backlog {
		sv.since = now
	}
	if failure != nil && sv.err == nil {
		sv.node.Env.Log.Error("cannot save blocks, and will keep trying", "error", failure)
	} else if failure == nil && sv.err != nil {
		sv.node.Env.Log.Info("blocks are being saved again")
	}
	sv.err, sv.backlog = failure, failure != nil || sv.backlog && len(sv.queue) > 0
	if failure != nil {
		sv.DropForbidden() // the lists may have changed during the write
	}
}

// noteRefusal acts on the store's answer to a save, if that is for lack of room.
func (sv *Saver) noteRefusal(h *block.Header, err error) {
	if errors.Is(err, store.ErrFull) {
		sv.node.PruneSoon()
	}
	if l := sv.logs.Of(h.Producer); l != nil && errors.Is(err, store.ErrShare) {
		sv.limiter.NoteLimited(l, h, log.OverShare)
	}
}

// saved does all that follows from a block being on disk.
func (sv *Saver) saved(l *log.Log, parts *assembly.Assembly, age time.Duration, tell audience) {
	h, ref := parts.Header, parts.Ref
	sv.node.Env.Count("saved_blocks")
	sv.logs.NoteBlock(l, h)
	sv.progress.NoteSaved(l, h, sv.node.Now()-age-sv.node.Store.Downtime(h))
	if sv.onSaved != nil {
		sv.onSaved(h)
	}
	sv.node.Bulk.Saved(parts, age)
	if age < log.LateAfter {
		sv.wants.announce(ref, age >= log.PushGrace, tell)
	}
	sv.wants.tellAskers(h, ref)
	sv.wants.passBelow(l, h)
	sv.receipts.AnswerRequests(l)
}

// Backlogged reports whether saves have failed, and the queue has not been empty since.
func (sv *Saver) Backlogged() bool { return sv.backlog }

// CannotSave reports whether the disk has been refusing blocks, or not answering, for too long.
func (sv *Saver) CannotSave() bool {
	return sv.backlog && sv.Failing() && sv.node.Now()-sv.since > log.LateAfter || sv.cannotSaveOwn() || sv.node.DiskHangs()
}

// SavedOwn does all that follows from a block of SaveOwn being on disk.
func (sv *Saver) SavedOwn(l *log.Log, parts *assembly.Assembly) { sv.saved(l, parts, 0, many) }

// Fetched counts the blocks that came by fetch in this run.
func (sv *Saver) Fetched() uint64 { return sv.fetched }
