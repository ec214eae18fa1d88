package sim

import (
	"math"
	"time"

	"github.com/larkcast/larkcast/internal/core/votes"
	"github.com/larkcast/larkcast/internal/host/votefeed"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// voteReader is one life of a node's application, which reads a stream of the whole window from the product's feed.
type voteReader struct {
	process *process
	spec    *plan.Node
	feed    votefeed.Feed
	stream  *votefeed.Stream // nil while it reads nothing
	reads   wire.Groups
	born    uint64 // in vote time
	// old is the votes from before the start, and takenBy the stream that each vote came on.
	old     map[ident.Hash]bool
	takenBy map[ident.Hash]*votefeed.Stream
}

func newVoteReader(p *process, spec *plan.Node) *voteReader {
	return &voteReader{
		process: p, spec: spec, reads: wire.NoGroups, born: uint64(p.host.wall().UnixMicro()),
		old: map[ident.Hash]bool{}, takenBy: map[ident.Hash]*votefeed.Stream{},
	}
}

func (r *voteReader) now() votefeed.Now {
	return votefeed.Now{Steady: r.process.host.now, Wall: r.process.host.wall()}
}

// begin opens the stream, once the core is there.
func (r *voteReader) begin() {
	reads := r.spec.ReadsAt(r.process.host.clock())
	r.regroup(plan.Regroup{Groups: reads})
	tell := func() { r.process.core.Votes.Read(r.feed.Read()) }
	if r.feed.Changed = tell; reads != wire.AllGroups || r.spec.Regroups != nil {
		tell()
	}
}

// regroup changes the groups in one of the two ways that the API has.
func (r *voteReader) regroup(to plan.Regroup) {
	switch former := r.stream; {
	case former != nil && !to.Reopen:
		former.SetGroups(to.Groups, r.now())
	case to.Groups != wire.NoGroups:
		if r.stream = r.feed.Open(votefeed.Options{Window: true, Groups: to.Groups}, r.now()); former != nil {
			former.Close()
		}
	}
	r.reads = to.Groups
	r.take()
}

// deliver takes a vote from the core. A reader that never changes its groups needs no window, which
// for thousands of nodes would take most of the simulator's memory.
func (r *voteReader) deliver(v *wire.Vote, early bool) {
	if r.spec.Regroups == nil {
		if r.reads.Takes(v) {
			r.got(v, early)
		}
		return
	}
	if early && v.Time < r.born {
		r.old[v.ID] = true
	}
	r.feed.Add([]votefeed.Entry{{Vote: v, Early: early}}, r.process.host.now)
	r.take()
}

func (r *voteReader) miss(loss votes.Loss) {
	r.feed.Miss(loss)
	r.take()
}

// take reads all that the stream has. It leaves out the votes that an earlier stream has carried, as an application does by their IDs.
func (r *voteReader) take() {
	for r.stream != nil {
		taken, missed, _ := r.stream.Take(nil, nil, math.MaxInt, r.now()) // it is open
		if len(taken)+len(missed) == 0 {
			return
		}
		for _, v := range taken {
			if by := r.takenBy[v.ID]; by == nil || by == r.stream {
				r.got(v, r.old[v.ID])
			}
			r.takenBy[v.ID] = r.stream
		}
		for _, m := range missed {
			r.missed(m)
		}
	}
}

func (r *voteReader) got(v *wire.Vote, early bool) {
	h := r.process.host
	if r.process.spend(voteCost); early {
		h.recorder.GotOldVote(h.clock(), &v.Voter, v.Data, &v.ID)
	} else {
		h.recorder.GotVote(h.clock(), &v.Voter, v.Data, &v.ID)
	}
}

// missed records a report. The count of votes that were too old for a new stream says nothing of its predecessor.
func (r *voteReader) missed(m votefeed.Missed) {
	h := r.process.host
	planTime := func(micros uint64) time.Duration { return time.UnixMicro(int64(micros)).Sub(epoch.Add(h.world.origin)) }
	h.recorder.Votes.Missed = append(h.recorder.Votes.Missed, record.Missed{
		From: planTime(m.From), To: planTime(m.To), Count: int(m.Count), Exact: m.Exact() && m.Cause != votefeed.TooOld,
	})
}

// regroup has the application change its groups. If its process is paused, that happens when it runs again.
func (h *host) regroup(to plan.Regroup) {
	if p := h.process; p != nil {
		p.do(func() { p.votes.regroup(to) })
	}
}
