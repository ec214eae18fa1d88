package chain

import (
	"errors"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/block"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/store"
)

const (
	// maxUnsaved bounds the bytes that wait for the disk, beyond which a pushed block is left to be fetched.
	maxUnsaved = 96 << 20
	// batchBytes ends a batch of blocks that share a sync. A live block waits for one batch at most.
	batchBytes = 1 << 20
	saveRetry  = 500 * time.Millisecond
	// After a write with this node's own block, the others wait 1/nextOwn of its time for the next.
	// An application that awaits each answer would otherwise find the disk taken every time.
	nextOwn = 8
)

// saver is the queue for the disk. One job runs at a time, so the order is decided here.
type saver struct {
	queue   []*want
	own     *ownSave
	bytes   int
	writing bool
	hold    *env.Timer
	retry   *env.Timer
	err     error    // of the last batch
	since   env.Time // when saves began to fail
}

// ownSave is a block that this node is publishing.
type ownSave struct {
	item store.Item
	done func(error)
}

func (s *saver) failing() bool { return s.err != nil }

// save queues a body whose hash has been checked.
func (c *Chain) save(w *want, body []byte) {
	w.body, w.fetching = body, false
	c.saver.queue, c.saver.bytes = append(c.saver.queue, w), c.saver.bytes+len(body)
	c.saveNext()
}

// saveOwn has a block written next, with one sync for it and the received blocks that wait.
func (c *Chain) saveOwn(h *block.Header, body []byte, done func(error)) {
	c.saver.own = &ownSave{store.Item{Header: h, Body: body, Named: true}, done}
	c.saveNext()
}

// saveNext starts the next write.
func (c *Chain) saveNext() {
	s, now := &c.saver, c.Env.Now()
	if s.writing || s.own == nil && (s.hold.Active() || s.retry.Active() || len(s.queue) == 0) {
		return
	}
	var (
		own   = s.own
		batch []*want
		items []store.Item
		bytes int
		errs  []error
	)
	if own == nil || !s.failing() {
		batch = s.takeBatch()
	}
	if own != nil {
		items, bytes = append(items, own.item), len(own.item.Body)
	}
	for _, w := range batch {
		items = append(items, store.Item{Header: w.Header, Body: w.body, Age: now - w.Born, Named: w.log.ends(w.Header)})
		bytes += len(w.body)
	}
	s.writing, s.own = true, nil
	c.Env.Start(env.Job{
		Work: env.Write, Units: bytes,
		Run: func() { errs = c.Store.SaveAll(items, now) },
		Done: func() {
			if own != nil {
				s.hold.Reset((c.Env.Now() - now) / nextOwn)
				own.done(errs[0])
			}
			if len(batch) > 0 {
				c.finishSaves(batch, errs[len(errs)-len(batch):])
			}
			s.writing = false
			c.saveNext()
		},
	})
}

// takeBatch takes from the queue the live blocks that fit a batch, or old ones if there are none.
func (s *saver) takeBatch() (batch []*want) {
	live := func(w *want) bool { return !w.late() }
	onlyLive, bytes := slices.ContainsFunc(s.queue, live), 0
	s.queue = slices.DeleteFunc(s.queue, func(w *want) bool {
		// A failing disk may sync for each block that it refuses, so it is tried with one.
		if bytes >= batchBytes || s.failing() && bytes > 0 || onlyLive && !live(w) {
			return false
		}
		batch, bytes = append(batch, w), bytes+len(w.body)
		return true
	})
	return batch
}

func (c *Chain) finishSaves(batch []*want, errs []error) {
	s, now := &c.saver, c.Env.Now()
	var failure error
	for i, w := range batch {
		if errs[i] != nil && !errors.Is(errs[i], store.ErrVersions) {
			failure, s.queue = errs[i], append(s.queue, w)
			if !w.refused && now-w.Born < lateAfter {
				c.server.Keep(w.Ref, w.body)
			}
			w.refused = true
			continue
		}
		s.bytes -= len(w.body)
		c.unwant(w)
		if errs[i] != nil {
			c.Env.Count("drop_block_versions")
			continue
		}
		c.saved(w.log, w.Header, w.Ref, w.body, now-w.Born)
		for _, p := range w.Holders() {
			c.server.Announced(p, w.Ref)
		}
		w.log.fruitless = 0
		c.noteForeign(w.log)
		if w.fetched {
			c.fetched++
		}
		c.noteArrival(w)
	}
	if failure != nil {
		c.Env.Count("save_failed")
		s.retry.Reset(saveRetry)
	}
	if failure != nil && s.err == nil {
		s.since = now
		c.Env.Log.Error("cannot save blocks, and will keep trying", "error", failure)
	} else if failure == nil && s.err != nil {
		c.Env.Log.Info("blocks are being saved again")
	}
	s.err = failure
}

// unsaved returns the header and age of a block that waits for the disk, or nil.
func (c *Chain) unsaved(ref block.Ref) (*block.Header, time.Duration) {
	if w := c.wants[ref]; w != nil && w.body != nil {
		return w.Header, c.Env.Now() - w.Born
	}
	return nil, 0
}

// saved does all that follows from a block being on disk.
func (c *Chain) saved(l *log, h *block.Header, ref block.Ref, body []byte, age time.Duration) {
	c.Env.Count("saved_blocks")
	c.noteVersions(l, h.Seq)
	c.refresh(l)
	if c.Saved != nil {
		c.Saved(h)
	}
	c.strategy.Saved(ref)
	if age < lateAfter {
		c.server.Keep(ref, body)
		c.announce(ref, age >= pushGrace)
	}
	c.answerAsks(l)
}
