package chain

import (
	"errors"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/storage/store"
)

const (
	probeEvery = time.Second
	// refusalsApart is the longest pause within one series of refusals.
	refusalsApart = time.Minute
)

// ownRefusals is a series of this node's own blocks that the disk has refused, with none saved in between.
// Unlike received blocks they are not tried again, so probes have to tell whether the node can save.
type ownRefusals struct {
	header      block.Header // the last
	first, last env.Time
	probed      env.Time
	failing     bool // no probe has succeeded since the last
}

// noteOwnSave takes the outcome of saving one of this node's blocks.
func (c *Chain) noteOwnSave(h *block.Header, err error) {
	s, now := &c.saver, c.Env.Now()
	if err == nil {
		s.refusals = nil
	}
	if err == nil || errors.Is(err, store.ErrShare) || errors.Is(err, store.ErrVersions) {
		return
	}
	first := now
	if r := s.refusals; r != nil && (r.failing || now-r.last <= refusalsApart) {
		first = r.first
	}
	s.refusals = &ownRefusals{header: *h, first: first, last: now, probed: now, failing: true}
}

// cannotSaveOwn reports whether the disk has been refusing this node's blocks for too long.
func (c *Chain) cannotSaveOwn() bool {
	r := c.saver.refusals
	return r != nil && r.failing && c.Env.Now()-r.first > lateAfter
}

// probeDisk tries the disk, if that is due.
func (c *Chain) probeDisk() {
	s, now := &c.saver, c.Env.Now()
	r := s.refusals
	if r == nil || !r.failing || s.writing || now-r.probed < probeEvery {
		return
	}
	like := r.header
	// One large block must not make a node unready that has room for the usual ones.
	if r.last-r.first < lateAfter {
		like.Size = 1
	}
	var err error
	s.writing = true
	c.Env.Start(env.Job{
		Work: env.Write, Units: int(like.Size),
		Run: func() { err = c.Store.Probe(like) },
		Done: func() {
			s.writing, r.probed, r.failing = false, c.Env.Now(), err != nil
			if errors.Is(err, store.ErrFull) {
				c.pruneSoon()
			}
			if err == nil && r.last-r.first >= lateAfter {
				s.refusals = nil
			}
			c.saveNext()
		},
	})
}
