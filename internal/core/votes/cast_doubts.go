package votes

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// doubts holds back the count of the votes that a starved voter has given up while a first hop had them. A starved push goes on
// for the grace, so their proof is often still to come. They are stranded meanwhile, since waiting would cost recovery that time.
//
// Invariant: such a vote is counted as unacknowledged, unless a node other than its first hop has shown it, or all samples of its batch.
type doubts struct {
	outbox *outbox
	votes  map[*wire.Vote]*doubtedOwnBatch
	open   map[*ownBatch]*doubtedOwnBatch
}

// doubtedOwnBatch is the votes of one batch that were given up. samples are those that a witness has been asked for, or nil.
type doubtedOwnBatch struct {
	ownBatch       *ownBatch
	votes, samples []*wire.Vote
}

func newDoubts(o *outbox) *doubts {
	return &doubts{outbox: o, votes: map[*wire.Vote]*doubtedOwnBatch{}, open: map[*ownBatch]*doubtedOwnBatch{}}
}

func (ds *doubts) add(vote *wire.Vote, c *custody) {
	d := ds.open[c.ownBatch]
	if d == nil {
		d = &doubtedOwnBatch{ownBatch: c.ownBatch}
		ds.open[c.ownBatch] = d
		ds.outbox.env.After(grace, func() { ds.ask(d) })
	}
	d.votes, ds.votes[vote] = append(d.votes, vote), d
}

// left returns the votes of a batch that have no proof.
func (ds *doubts) left(d *doubtedOwnBatch) []*wire.Vote {
	return slices.DeleteFunc(d.votes, func(vote *wire.Vote) bool {
		if ds.outbox.tallied(vote, d.ownBatch) {
			delete(ds.votes, vote)
		}
		return ds.votes[vote] == nil
	})
}

// ask turns to a witness for the votes that the push has not brought back. It has the grace to verify them and answer.
func (ds *doubts) ask(d *doubtedOwnBatch) {
	o := ds.outbox
	delete(ds.open, d.ownBatch)
	if d.votes = ds.left(d); len(d.votes) == 0 {
		return
	}
	d.samples = sample(o.env, d.votes)
	if witness := pick(o.env, o.members(), []*peer.Peer{d.ownBatch.firstHop}, o.firstHops.witnessWeight); witness != nil {
		o.out.send(witness, rankControl, o.window.wantsFor(d.samples, func(vote *wire.Vote) bool { return slices.Contains(d.samples, vote) })...)
	}
	o.env.After(grace, func() {
		if d.votes = ds.left(d); len(d.votes) > 0 {
			o.env.Add("drop_vote_unacknowledged", len(d.votes))
		}
		ds.end(d)
	})
}

// returned notes that a peer has sent a vote which the node holds.
func (ds *doubts) returned(vote *wire.Vote, from *peer.Peer) {
	d := ds.votes[vote]
	if d == nil || from == d.ownBatch.firstHop {
		return
	}
	delete(ds.votes, vote)
	if i := slices.Index(d.samples, vote); i >= 0 {
		if d.samples = slices.Delete(d.samples, i, i+1); len(d.samples) == 0 {
			ds.end(d)
		}
	}
}

func (ds *doubts) end(d *doubtedOwnBatch) {
	for _, vote := range d.votes {
		delete(ds.votes, vote)
	}
	d.votes = nil
}
