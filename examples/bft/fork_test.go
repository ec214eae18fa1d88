package main

import (
	"context"
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

// The test plays the only validator, on a plain node. The example follows it.
func TestASiblingIsCommittedAndSoIsTheSuccessorOfARejectedBlock(t *testing.T) {
	t.Parallel()
	net := nodetest.New(t, 2)
	net.Network.Name = networkName
	net.Write()
	leader, config := net.Members[0].Start(), net.Members[1].Config
	config.Bootstrap = []string{leader.Config.Listen}
	ctx, stop := context.WithCancel(nodetest.Context(t))
	v, err := Start(ctx, Settings{Node: config, Signer: ed25519.NewKeyFromSeed(nodetest.Random(32)), Genesis: []larkcast.Key{leader.Key()}})
	nodetest.Must(t, err)
	ended := make(chan error)
	go func() { ended <- v.Run(ctx) }()
	defer func() { stop(); <-ended }()
	nodetest.Must(t, leader.WaitReady(ctx))

	decide := func(d larkcast.Draft) {
		l := v.Committed()
		b := Block{Height: l.height(), Parent: l.tip(), Validators: l.Genesis}
		d.Label, d.Body = label(b.Height, 0), encode(Proposal{Block: b})
		_, err := leader.SubmitDraft(ctx, d)
		nodetest.Must(t, err)
		nodetest.Must(t, leader.Vote(encode(Ballot{b.Height, 0, Precommit, b.digest()})))
		for ; v.Committed().tip() != b.digest(); time.Sleep(10 * time.Millisecond) {
			nodetest.Must(t, ctx.Err())
		}
	}
	_, err = leader.PublishDraft(ctx, larkcast.Draft{Seq: 1, Label: label(1, 0), Body: []byte("the first version")})
	nodetest.Must(t, err)
	decide(larkcast.Draft{Seq: 1, Replace: true})
	_, err = leader.SubmitDraft(ctx, larkcast.Draft{Seq: 2, Label: "no height", Body: []byte("rejected")})
	nodetest.Must(t, err)
	decide(larkcast.Draft{Seq: 3})
}

func TestASiblingsPositionIsNotStoredOverAnOpenProposal(t *testing.T) {
	key := larkcast.Key{1}
	m := nodetest.Running(t, 1)[0]
	v := &Validator{
		Settings: Settings{Node: m.Config}, node: m.Node, timer: time.NewTicker(time.Hour),
		state: state{Ledger: &Ledger{Genesis: []larkcast.Key{m.Key()}}, Positions: map[larkcast.Key]larkcast.Position{}},
	}
	defer v.timer.Stop()
	arrives := func(kind larkcast.EventKind, seq uint64, height int) larkcast.Position {
		at := larkcast.Position{BlockID: larkcast.BlockID{Producer: key, Seq: seq, Hash: larkcast.Hash(nodetest.Random(32))}}
		v.onEvent(larkcast.Event{Kind: kind, Block: larkcast.Block{Label: label(height, 0)}}, []larkcast.Position{at})
		return at
	}
	arrives(larkcast.EventBlock, 1, 1)
	want := arrives(larkcast.EventRejected, 2, 9)
	arrives(larkcast.EventBlock, 3, 2)
	arrives(larkcast.EventSibling, 1, 1)
	nodetest.Must(t, v.commit(Block{Height: 1, Validators: v.Ledger.Genesis}, nil))
	if v.Positions[key] != want {
		t.Errorf("it would resume after %v, want %v", v.Positions[key], want)
	}
}
