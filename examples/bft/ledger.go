package main

import (
	"crypto/sha256"
	"encoding/json"
	"slices"

	"github.com/larkcast/larkcast"
)

// networkName is in the network file, and in the signed bytes of every vote.
const networkName = "bft"

// Block is what the validators agree on. It stays the same if another round proposes it again.
type Block struct {
	Height int
	Parent larkcast.Hash
	Text   string
	// Validators decide Height+2. The delay lets every node list a newcomer before its first turn.
	Validators []larkcast.Key
}

func (b Block) digest() larkcast.Hash { return sha256.Sum256(encode(b)) }

// Proposal is the body of a Larkcast block. Its label is "HEIGHT/ROUND".
type Proposal struct {
	Block Block
	// Proof commits the parent, so that a node which missed the votes can follow from blocks alone.
	Proof Certificate
}

// Step is one of a round's two votes.
type Step string

// The steps.
const (
	Prevote   Step = "prevote"
	Precommit Step = "precommit"
)

// Ballot is the data of a Larkcast vote. A zero Block is a vote for nothing.
type Ballot struct {
	Height, Round int
	Step          Step
	Block         larkcast.Hash
}

// Certificate is a quorum of votes with one ballot. It reuses the signatures that carried them.
type Certificate []larkcast.Vote

// Ledger is the committed chain. A value is never changed, so goroutines can share it.
type Ledger struct {
	Genesis []larkcast.Key
	Blocks  []Block
	Proof   Certificate // of the last block
}

// height returns the one that is being decided.
func (l *Ledger) height() int { return len(l.Blocks) + 1 }

func (l *Ledger) tip() (digest larkcast.Hash) {
	if len(l.Blocks) > 0 {
		digest = l.Blocks[len(l.Blocks)-1].digest()
	}
	return digest
}

// validators is known up to height()+1.
func (l *Ledger) validators(height int) []larkcast.Key {
	if height <= 2 {
		return l.Genesis
	}
	return l.Blocks[height-3].Validators
}

func (l *Ledger) proposer(height, round int) larkcast.Key {
	validators := l.validators(height)
	return validators[(height+round)%len(validators)]
}

// quorum is over two thirds of the present validators.
func (l *Ledger) quorum() int { return 2*len(l.validators(l.height()))/3 + 1 }

// extendedBy is the chain's rule of validity. A real one would run the transactions here.
// A list of validators that SetMembers refuses would stop every node for good, so none is valid.
func (l *Ledger) extendedBy(b Block) bool {
	return b.Height == l.height() && b.Parent == l.tip() && len(b.Validators) > 0 && len(b.Validators) <= larkcast.MaxMembers/3 &&
		!slices.ContainsFunc(b.Validators, func(key larkcast.Key) bool { return larkcast.CheckKey(key) != nil })
}

// commits reports whether a certificate from anybody commits a block at the present height.
func (l *Ledger) commits(c Certificate, digest larkcast.Hash) bool {
	signers := map[Ballot]map[larkcast.Key]bool{}
	for _, claim := range c {
		vote, err := larkcast.VerifyVote(networkName, claim.Voter, claim.Signed, claim.Signature)
		var b Ballot
		if err != nil || json.Unmarshal(vote.Data, &b) != nil || b != (Ballot{l.height(), b.Round, Precommit, digest}) ||
			!slices.Contains(l.validators(b.Height), vote.Voter) {
			return false
		}
		if signers[b] == nil {
			signers[b] = map[larkcast.Key]bool{}
		}
		if signers[b][vote.Voter] = true; len(signers[b]) == l.quorum() {
			return true
		}
	}
	return false
}

func (l *Ledger) with(b Block, proof Certificate) *Ledger {
	return &Ledger{l.Genesis, append(slices.Clip(l.Blocks), b), proof}
}

func encode(value any) []byte {
	text, err := json.Marshal(value)
	if err != nil {
		panic(err) // none of the chain's types can fail
	}
	return text
}
