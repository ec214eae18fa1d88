package catchup

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/bulk/assembly"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// A wide body goes to the disk while it arrives, or while it is hashed, so that its save has little left but the sync.
// That takes only time in which the disk is idle: one that is behind saves whole batches, with fewer syncs.

// stageBytes bounds one such write, and so how long a save waits for it.
const stageBytes = 4 << 20

// Stage is a body that is being written ahead of its save.
type Stage struct {
	*store.Stage
	parts *assembly.Assembly // nil for a body of this node's own, which is whole
	begun bool               // a job has been started for it
}

func (st *Stage) final(from, to int) bool { return st.parts == nil || st.parts.Final(from, to) }

// Ahead returns what goes into the body's store.Item. st may be nil.
func (st *Stage) Ahead() *store.Stage {
	if st == nil {
		return nil
	}
	return st.Stage
}

// StageOwn begins to write a body for which a header like this one is to be signed. It returns nil for one that is not
// worth that. The caller passes the result to Unstage, whether the block is saved or not.
func (sv *Saver) StageOwn(like *block.Header, body []byte) *Stage {
	if !sv.node.Store.Stages(len(body)) {
		return nil
	}
	st := &Stage{Stage: sv.node.Store.NewStage(like, body)}
	sv.stages = append(sv.stages, st)
	sv.stageNext()
	return st
}

// Grew implements bulk.Owner. Old blocks come many at once, and nobody waits for any one of them.
func (ws *Wants) Grew(ref block.Ref) {
	w, sv := ws.fetching(ref), ws.saver
	if w.Late() {
		return
	}
	if parts := w.Parts(); w.stage == nil || w.stage.parts != parts {
		sv.Unstage(w.stage)
		w.stage = &Stage{Stage: sv.node.Store.NewStage(w.Header, parts.Unfinished()), parts: parts}
		sv.stages = append(sv.stages, w.stage)
	}
	sv.stageNext()
}

// Unstage ends a Stage, which may be nil or have ended. What no save has taken is deleted.
func (sv *Saver) Unstage(st *Stage) {
	i := slices.Index(sv.stages, st)
	if i < 0 {
		return
	}
	if sv.stages = slices.Delete(sv.stages, i, i+1); st.begun && !st.Ended() {
		sv.node.Env.Start(env.Job{Work: env.Write, Unsynced: true, Run: st.Close, Done: func() {}})
	}
	st.Stage, st.parts = nil, nil
}

// dropAbandonedStages lets go of the bodies whose assemblies have made room for others.
func (sv *Saver) dropAbandonedStages() {
	for _, st := range slices.Clone(sv.stages) {
		if st.parts != nil && st.parts.State() == assembly.Abandoned {
			sv.Unstage(st)
		}
	}
}

// stageNext starts a write for the oldest stage that has something new, if the disk is idle.
func (sv *Saver) stageNext() {
	if sv.writing || sv.staging || sv.Failing() {
		return
	}
	for _, st := range sv.stages {
		parts := st.parts
		write, bytes := st.Plan(stageBytes, st.final)
		if write == nil {
			continue
		}
		if parts != nil {
			parts.Hold() // the fetcher's hold lasts as long as the stage, which the job may outlast
		}
		sv.staging, st.begun = true, true
		sv.node.StartOnDisk(env.Job{Work: env.Write, Unsynced: true, Units: bytes, Run: write, Done: func() {
			if parts != nil {
				parts.Release()
			}
			sv.node.Env.Add("written_ahead_bytes", bytes)
			sv.staging = false
			sv.stageNext()
		}})
		return
	}
}
