package main

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/larkcast/larkcast"
)

// state is what a validator must not forget. It is on disk before any vote that follows from it.
//
// Invariant: Cast has at most one ballot for a height, round and step. After a precommit for a block, the
// validator prevotes for another only if a quorum has prevoted for that one in the same round or later.
type state struct {
	Ledger *Ledger
	// Positions lie before each producer's first proposal for an open height, so a restart reads those again.
	Positions   map[larkcast.Key]larkcast.Position
	Round       int
	Cast        []Ballot // at this height and the last
	Locked      *Block
	LockedRound int
}

// proposal is a Proposal as it arrived.
type proposal struct {
	Proposal
	position      larkcast.Position
	height, round int
}

// step applies one rule, and reports whether there may be more to do.
func (v *Validator) step(ctx context.Context) (bool, error) {
	l := v.Ledger
	for _, p := range v.proposals {
		if proof := v.proofOf(p.Block); proof != nil {
			return true, v.commit(p.Block, proof)
		}
	}
	validators := l.validators(l.height())
	switch {
	case !slices.Contains(validators, v.key):
		return false, nil
	case v.reached(v.Round+1) > len(validators)-l.quorum(): // so an honest validator is ahead
		v.enter(v.Round + 1)
		return true, nil
	case l.proposer(l.height(), v.Round) == v.key && !v.proposed && !v.voted(Prevote):
		v.proposed = v.propose(ctx)
	}
	for _, p := range v.proposals {
		digest := p.Block.digest()
		switch {
		case p.height != l.height() || p.round != v.Round:
		case !v.voted(Prevote) && v.acceptable(p.Block):
			return true, v.cast(ctx, Prevote, digest)
		case !v.voted(Prevote):
			return true, v.cast(ctx, Prevote, larkcast.Hash{})
		case !v.voted(Precommit) && l.extendedBy(p.Block) && v.certificate(v.Round, Prevote, digest) != nil:
			v.Locked, v.LockedRound = &p.Block, v.Round
			return true, v.cast(ctx, Precommit, digest)
		}
	}
	return false, nil
}

// timeout gives up on the round once enough have been in it for the others to follow. Waiting for a quorum would
// never end if one of it has missed the last commit, whose proof comes only with a proposal. Votes expire, so it also repeats its own.
func (v *Validator) timeout(ctx context.Context) error {
	for _, ballot := range v.Cast {
		v.send(ctx, ballot)
	}
	switch {
	case !slices.Contains(v.Ledger.validators(v.Ledger.height()), v.key):
	case !v.voted(Prevote):
		return v.cast(ctx, Prevote, larkcast.Hash{})
	case v.reached(v.Round) > len(v.Ledger.validators(v.Ledger.height()))-v.Ledger.quorum():
		v.enter(v.Round + 1)
	}
	return nil
}

func (v *Validator) enter(round int) {
	v.Round, v.proposed = round, false
	v.timer.Reset(roundTime * time.Duration(round+1))
}

func (v *Validator) acceptable(b Block) bool {
	return v.Ledger.extendedBy(b) && (v.Locked == nil || v.Locked.digest() == b.digest() || v.lastPrevoted(b) >= v.LockedRound)
}

// lastPrevoted returns the latest earlier round in which a quorum prevoted for a block, or -1.
func (v *Validator) lastPrevoted(b Block) int {
	round := v.Round - 1
	for round >= 0 && v.certificate(round, Prevote, b.digest()) == nil {
		round--
	}
	return round
}

// choose returns the block to propose: the one that was last prevoted, or else a new one.
func (v *Validator) choose() Block {
	l := v.Ledger
	best, round := Block{Height: l.height(), Parent: l.tip(), Validators: l.validators(l.height() + 1)}, -1
	if v.Fill(&best); v.Locked != nil {
		best, round = *v.Locked, v.LockedRound
	}
	for _, p := range v.proposals {
		if prevoted := v.lastPrevoted(p.Block); prevoted > round {
			best, round = p.Block, prevoted
		}
	}
	return best
}

// proofOf returns what commits a block now: precommits that the validator has heard, or the next proposal's proof.
func (v *Validator) proofOf(b Block) Certificate {
	if !v.Ledger.extendedBy(b) {
		return nil
	}
	digest := b.digest()
	for ballot := range v.votes {
		if proof := v.certificate(ballot.Round, Precommit, digest); proof != nil {
			return proof
		}
	}
	for _, next := range v.proposals {
		if next.Block.Parent == digest && v.Ledger.commits(next.Proof, digest) {
			return next.Proof
		}
	}
	return nil
}

func (v *Validator) certificate(round int, step Step, digest larkcast.Hash) Certificate {
	votes := v.votes[Ballot{v.Ledger.height(), round, step, digest}]
	if len(votes) < v.Ledger.quorum() {
		return nil
	}
	return slices.Collect(maps.Values(votes))
}

// reached counts the validators that have voted in a round or a later one.
func (v *Validator) reached(round int) int {
	voters := map[larkcast.Key]larkcast.Vote{}
	for ballot, votes := range v.votes {
		if ballot.Height == v.Ledger.height() && ballot.Round >= round {
			maps.Copy(voters, votes)
		}
	}
	return len(voters)
}

func (v *Validator) voted(step Step) bool {
	return slices.ContainsFunc(v.Cast, func(b Ballot) bool { return b == Ballot{v.Ledger.height(), v.Round, step, b.Block} })
}

func (v *Validator) cast(ctx context.Context, step Step, digest larkcast.Hash) error {
	ballot := Ballot{v.Ledger.height(), v.Round, step, digest}
	v.Cast = append(v.Cast, ballot)
	if err := v.save(); err != nil {
		return err
	}
	v.send(ctx, ballot)
	return nil
}

func (v *Validator) commit(b Block, proof Certificate) error {
	v.Ledger, v.Locked = v.Ledger.with(b, proof), nil
	v.enter(0)
	v.Cast = slices.DeleteFunc(v.Cast, func(old Ballot) bool { return old.Height < b.Height })
	maps.DeleteFunc(v.votes, func(old Ballot, _ map[larkcast.Key]larkcast.Vote) bool { return old.Height <= b.Height })
	// A position covers all earlier events of its producer, and a sibling can follow a proposal that is still open.
	open := map[larkcast.Key]bool{}
	for _, p := range v.proposals {
		if p.height > b.Height {
			open[p.position.Producer] = true
		} else if !open[p.position.Producer] {
			v.Positions[p.position.Producer] = p.position
		}
	}
	v.proposals = slices.DeleteFunc(v.proposals, func(p proposal) bool { return p.height <= b.Height })
	if err := v.save(); err != nil {
		return err
	}
	return v.announce()
}
