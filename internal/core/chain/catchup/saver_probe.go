package catchup

import (
	"errors"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/log"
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
func (sv *Saver) noteOwnSave(h *block.Header, err error) {
	now := sv.node.Now()
	if err == nil {
		sv.refusals = nil
	}
	if err == nil || errors.Is(err, store.ErrShare) || errors.Is(err, store.ErrVersions) {
		return
	}
	first := now
	if r := sv.refusals; r != nil && (r.failing || now-r.last <= refusalsApart) {
		first = r.first
	}
	sv.refusals = &ownRefusals{header: *h, first: first, last: now, probed: now, failing: true}
}

// cannotSaveOwn reports whether the disk has been refusing this node's blocks for too long.
func (sv *Saver) cannotSaveOwn() bool {
	r := sv.refusals
	return r != nil && r.failing && sv.node.Now()-r.first > log.LateAfter
}

// ProbeDisk tries the disk, if that is due.
func (sv *Saver) ProbeDisk() {
	now := sv.node.Now()
	r := sv.refusals
	if r == nil || !r.failing || sv.writing || now-r.probed < probeEvery {
		return
	}
	like := r.header
	// One large block must not make a node unready that has room for the usual ones.
	if r.last-r.first < log.LateAfter {
		like.Size = 1
	}
	var err error
	sv.writing = true
	sv.node.StartOnDisk(env.Job{
		Work: env.Write, Units: int(like.Size),
		Run: func() { err = sv.node.Store.Probe(like) },
		Done: func() {
			sv.writing, r.probed, r.failing = false, sv.node.Now(), err != nil
			if errors.Is(err, store.ErrFull) {
				sv.node.PruneSoon()
			}
			if err == nil && r.last-r.first >= log.LateAfter {
				sv.refusals = nil
			}
			sv.SaveNext()
		},
	})
}
