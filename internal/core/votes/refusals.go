package votes

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// enoughRefusers is how many peers in a row stand for all. Fewer stop a voter that some peers would hear, and more stop one later.
	enoughRefusers = 16
	// keptRefusers is how many a doubt remembers. It covers a large table, so that the search for a taker reaches every contact.
	keptRefusers = 512
	// askedVoters is how many voters one poll asks about.
	askedVoters = 16
)

// refusals finds the node's keys whose votes no peer takes, because none lists the key or shares the node's time.
// Such peers answer, so there is no silence, and a quiet voter never uses up its credit.
//
// A declined handoff only raises a doubt. Polls settle it, since they go on while casts are refused.
type refusals struct {
	env    *env.Env
	doubts []*doubt // the next to be asked about first
}

// doubt is a key whose vote a peer has declined, and that no peer has since been seen to take.
type doubt struct {
	voter uint32 // its tag
	since env.Time
	// refusers are the latest peers to say that they would not take its votes.
	refusers []*peer.Peer
}

func (r *refusals) find(voter uint32) *doubt {
	i := slices.IndexFunc(r.doubts, func(d *doubt) bool { return d.voter == voter })
	if i < 0 {
		return nil
	}
	return r.doubts[i]
}

func (r *refusals) clear(voter uint32) {
	r.doubts = slices.DeleteFunc(r.doubts, func(d *doubt) bool { return d.voter == voter })
}

// declined notes that a peer could use none of some own votes.
func (r *refusals) declined(votes []*wire.Vote) {
	for _, vote := range votes {
		voter := tagOf(&vote.Voter)
		if r.find(voter) == nil {
			r.doubts = append(r.doubts, &doubt{voter: voter, since: r.env.Now()})
		}
	}
}

// acked notes that a peer has taken some own votes. If they are of several keys, that need not be true of each.
func (r *refusals) acked(votes []*wire.Vote) {
	if len(r.doubts) > 0 && !slices.ContainsFunc(votes, func(v *wire.Vote) bool { return v.Voter != votes[0].Voter }) {
		r.clear(tagOf(&votes[0].Voter))
	}
}

// questions returns the voters that a poll is to ask about.
func (r *refusals) questions() (voters []wire.Listing) {
	asked := r.doubts[:min(len(r.doubts), askedVoters)]
	for _, d := range asked {
		voters = append(voters, wire.Listing{Voter: d.voter})
	}
	r.doubts = slices.Concat(r.doubts[len(asked):], asked)
	return voters
}

// told takes a peer's answer to a poll. sameTime says that its clock is within a window of the node's.
func (r *refusals) told(from *peer.Peer, voters []wire.Listing, sameTime bool) {
	for _, listing := range voters {
		d := r.find(listing.Voter)
		switch {
		case d == nil:
		case listing.Listed && sameTime:
			r.clear(listing.Voter)
		case !slices.Contains(d.refusers, from):
			d.refusers = env.AppendLatest(d.refusers, keptRefusers, from)
		}
	}
}

// mayTake reports whether a peer is live, and has not said that it would refuse the key's votes.
func (d *doubt) mayTake(p *peer.Peer, now env.Time) bool {
	return p.Usable(now) && !slices.Contains(d.refusers, p)
}

// candidates returns the contacts that may yet take the votes of the next key to be asked about, if others have refused them.
func (r *refusals) candidates(contacts []*peer.Peer) []*peer.Peer {
	if len(r.doubts) == 0 || len(r.doubts[0].refusers) == 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(contacts), func(p *peer.Peer) bool { return !r.doubts[0].mayTake(p, r.env.Now()) })
}

// stops reports whether a key's votes would reach none of the members. Lists need not change together, so it waits as for a silence.
func (r *refusals) stops(voter uint32, members func() []*peer.Peer) bool {
	d, now := r.find(voter), r.env.Now()
	if d == nil || len(d.refusers) == 0 || now-d.since <= longestSilence {
		return false
	}
	mayTake := func(p *peer.Peer) bool { return d.mayTake(p, now) }
	return len(d.refusers) >= enoughRefusers || !slices.ContainsFunc(members(), mayTake)
}
