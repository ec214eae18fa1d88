package cometbft

import (
	"sync"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/types"
)

// hasLeftCommit reports whether the votes of a later round have pulled consensus out of the step in which it waited for a decided block.
// CometBFT returns to that step only at a new precommit of the deciding round, and it may have them all.
func hasLeftCommit(rs *cstypes.RoundState) bool {
	return rs.CommitRound >= 0 && rs.Step != cstypes.RoundStepCommit
}

// recommit makes such a consensus forget the votes of its height, which is decided, and gives it the deciding ones anew.
func (n *Node) recommit() error {
	var deciding []*types.Vote
	n.whileConsensusWaits(func(rs *cstypes.RoundState) {
		if hasLeftCommit(rs) && rs.Votes.Precommits(rs.CommitRound).HasTwoThirdsMajority() {
			deciding = votesOf(rs.Votes.Precommits(rs.CommitRound))
			rs.Votes.Reset(rs.Height, rs.Validators)
			rs.Votes.SetRound(rs.Round + 1)
		}
	})
	for _, v := range deciding {
		if _, err := n.consensus.AddVote(v, sourceID(n.key)); err != nil {
			return err
		}
	}
	return nil
}

// whileConsensusWaits runs f under the lock of consensus, which would panic if votes went in the middle of a step.
// SetPrivValidator is the one exported call that runs its caller's code under that lock.
func (n *Node) whileConsensusWaits(f func(*cstypes.RoundState)) {
	validator := n.comet.PrivValidator()
	n.consensus.SetPrivValidator(watchedValidator{validator, sync.OnceFunc(func() { f(&n.consensus.RoundState) })})
	n.consensus.SetPrivValidator(validator)
}

type watchedValidator struct {
	types.PrivValidator
	asked func()
}

func (v watchedValidator) GetPubKey() (crypto.PubKey, error) {
	v.asked()
	return v.PrivValidator.GetPubKey()
}
