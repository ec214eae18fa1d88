package main

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larkcast/larkcast"
)

// roundTime is how long a height's first round lasts without a decision.
const roundTime = 500 * time.Millisecond

// Settings are what a validator is started with.
type Settings struct {
	Node larkcast.Config
	// Signer has the validator's key, which is not its node's. It is a larkcast.Guard, or a remote signer behind one.
	Signer  crypto.Signer
	Genesis []larkcast.Key
	// Fill gives a new block its text, and may change its validators.
	Fill func(*Block)
}

// Validator joins the consensus rules to a node. While its key is not among the validators it only follows.
type Validator struct {
	Settings
	node      *larkcast.Node
	key       larkcast.Key
	committed atomic.Pointer[Ledger] // for the judges, which the node calls

	// These belong to Run.
	state
	proposals []proposal
	votes     map[Ballot]map[larkcast.Key]larkcast.Vote
	proposed  bool
	timer     *time.Ticker
}

// Start goes on from the state in the data folder, or from genesis.
func Start(ctx context.Context, s Settings) (*Validator, error) {
	v := &Validator{
		Settings: s, key: larkcast.Key(s.Signer.Public().(ed25519.PublicKey)), votes: map[Ballot]map[larkcast.Key]larkcast.Vote{},
		state: state{Ledger: &Ledger{Genesis: slices.Clone(s.Genesis)}, Positions: map[larkcast.Key]larkcast.Position{}},
	}
	text, err := os.ReadFile(v.path())
	if err == nil {
		err = json.Unmarshal(text, &v.state)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	v.committed.Store(v.Ledger)

	s.Node.Signers = []crypto.Signer{s.Signer}
	s.Node.JudgeBlock = func(b larkcast.Block) larkcast.Verdict { return v.Committed().judgeBlock(b) }
	s.Node.JudgeVote = func(vote larkcast.Vote) larkcast.Verdict { return v.Committed().judgeVote(vote) }
	v.node, err = larkcast.Start(ctx, s.Node)
	return v, err
}

// Committed returns the chain so far.
func (v *Validator) Committed() *Ledger { return v.committed.Load() }

// Run takes part until ctx ends or something fails, and closes the node.
func (v *Validator) Run(ctx context.Context) error {
	defer v.node.Close()
	blocks, err := v.node.ResumeFrom(slices.Collect(maps.Values(v.Positions)))
	if err != nil {
		return err
	}
	votes := v.node.VotesInWindow()
	defer votes.Close()

	group, ctx := errgroup.WithContext(ctx)
	inbox := make(chan func())
	read := func(next func() (apply func(), err error)) {
		group.Go(func() error {
			for {
				apply, err := next()
				if err != nil {
					return err
				}
				select {
				case inbox <- apply:
				case <-ctx.Done():
				}
			}
		})
	}
	read(func() (func(), error) {
		event, err := blocks.Next(ctx)
		reached := blocks.Reached()
		return func() { v.onEvent(event, reached) }, err
	})
	read(func() (func(), error) {
		some, _, err := votes.Next(ctx) // voters repeat what matters, so missed votes cost only time
		return func() { v.onVotes(some) }, err
	})
	group.Go(func() error { return v.decide(ctx, inbox) })
	return group.Wait()
}

func (v *Validator) decide(ctx context.Context, inbox <-chan func()) error {
	v.timer = time.NewTicker(roundTime)
	defer v.timer.Stop()
	err := v.announce() // again, in case of a crash between the commit and that call
	for more := true; err == nil; {
		if more {
			more, err = v.step(ctx)
			continue
		}
		select {
		case apply := <-inbox:
			apply()
		case <-v.timer.C:
			err = v.timeout(ctx)
		case <-ctx.Done():
			err = ctx.Err()
		}
		more = true
	}
	return err
}

// onEvent keeps a proposal. One whose body is no JSON counts as an invalid block. A sibling is a proposal like any
// other, since the votes choose between the versions. So a conflict needs no care, and a repeat does no harm.
func (v *Validator) onEvent(event larkcast.Event, reached []larkcast.Position) {
	var p proposal
	switch event.Kind {
	case larkcast.EventBlock, larkcast.EventSibling:
		p.height, p.round = parseLabel(event.Block.Label)
		_ = json.Unmarshal(event.Block.Body, &p.Proposal)
	case larkcast.EventRejected: // it counts for no height, and only its position is kept
	default:
		return
	}
	p.position = reached[0]
	v.proposals = append(v.proposals, p)
}

// onVotes counts each voter once for a ballot, so a vote that comes again does no harm.
func (v *Validator) onVotes(votes []larkcast.Vote) {
	for _, vote := range votes {
		var ballot Ballot
		_ = json.Unmarshal(vote.Data, &ballot) // judgeVote has read it
		if v.votes[ballot] == nil {
			v.votes[ballot] = map[larkcast.Key]larkcast.Vote{}
		}
		v.votes[ballot][vote.Voter] = vote
	}
}

// propose and send fail while the node is not ready. The next timeout tries again.
func (v *Validator) propose(ctx context.Context) bool {
	draft := larkcast.Draft{Producer: v.key, Label: label(v.Ledger.height(), v.Round), Body: encode(Proposal{v.choose(), v.Ledger.Proof})}
	_, err := v.node.SubmitDraft(ctx, draft)
	if doubt, ok := errors.AsType[*larkcast.AmbiguousError](err); ok && doubt.Earlier == 0 {
		draft.Seq = doubt.Next // a proposal that comes twice does no harm
		_, err = v.node.SubmitDraft(ctx, draft)
	}
	// The key runs on this node alone. So a number that only the guard knows of was signed just before a crash
	// or a failed save, and never left. With a standby node, this would be an operator's decision.
	if signed, ok := errors.AsType[*larkcast.SignedError](err); ok {
		draft.Seq, draft.Replace = signed.Seq, true
		_, err = v.node.SubmitDraft(ctx, draft)
	}
	return err == nil || errors.Is(err, larkcast.ErrAmbiguous) // it made this proposal before a restart
}

func (v *Validator) send(ctx context.Context, ballot Ballot) {
	_, _ = v.node.VoteAs(ctx, v.key, encode(ballot))
}

// announce tells the judges and the node of the ledger.
func (v *Validator) announce() error {
	v.committed.Store(v.Ledger)
	return v.node.SetMembers(v.Ledger.members())
}

func (v *Validator) path() string { return filepath.Join(v.Node.DataDir, "chain.json") }

// save stands in for a database's transaction: the chain and the positions change together.
func (v *Validator) save() error {
	f, err := os.Create(v.path() + ".new")
	if err != nil {
		return err
	}
	_, err = f.Write(encode(v.state))
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	if err := os.Rename(f.Name(), v.path()); err != nil {
		return err
	}
	dir, err := os.Open(v.Node.DataDir)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
