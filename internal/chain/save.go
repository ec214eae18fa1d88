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
)

// saver is the queue for the disk. One job runs at a time, so the order is decided here.
type saver struct {
	queue   []*want
	bytes   int
	writing bool
	retry   *env.Timer
	err     error    // of the last batch
	since   env.Time // when saves began to fail
}

func (s *saver) failing() bool { return s.err != nil }

// save queues a body whose hash has been checked.
func (c *Chain) save(w *want, body []byte) {
	w.body, w.fetching = body, false
	c.saver.queue, c.saver.bytes = append(c.saver.queue, w), c.saver.bytes+len(body)
	c.saveNext()
}

// saveNext starts a batch of the live blocks that wait, or of old ones if there are none.
func (c *Chain) saveNext() {
	s, now := &c.saver, c.Env.Now()
	if s.writing || s.retry.Active() || len(s.queue) == 0 {
		return
	}
	live := func(w *want) bool { return !w.late() }
	var (
		onlyLive = slices.ContainsFunc(s.queue, live)
		batch    []*want
		items    []store.Item
		bytes    int
		errs     []error
	)
	s.queue = slices.DeleteFunc(s.queue, func(w *want) bool {
		// A failing disk may sync for each block that it refuses, so it is tried with one.
		if bytes >= batchBytes || s.failing() && bytes > 0 || onlyLive && !live(w) {
			return false
		}
		batch, bytes = append(batch, w), bytes+len(w.body)
		items = append(items, store.Item{Header: w.Header, Body: w.body, Age: now - w.Born, Named: w.log.ends(w.Header)})
		return true
	})
	s.writing = true
	c.Env.Start(env.Job{
		Work: env.Write, Units: bytes,
		Run: func() { errs = c.Store.SaveAll(items, now) },
		Done: func() {
			s.writing = false
			c.finishSaves(batch, errs)
			c.saveNext()
		},
	})
}

func (c *Chain) finishSaves(batch []*want, errs []error) {
	s, now := &c.saver, c.Env.Now()
	var failure error
	for i, w := range batch {
		if errs[i] != nil && !errors.Is(errs[i], store.ErrVersions) {
			failure, s.queue = errs[i], append(s.queue, w)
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
