package cometbft

import (
	"slices"
	"testing"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

// recorder notes the root of the block to which each message belongs.
type recorder struct {
	consumer
	given []string
}

func (r *recorder) SetProposal(p *types.Proposal, _ p2p.ID) error {
	r.given = append(r.given, "proposal "+string(p.BlockID.PartSetHeader.Hash))
	return nil
}

func (r *recorder) AddProposalBlockPart(_ int64, _ int32, part *types.Part, _ p2p.ID) error {
	r.given = append(r.given, "part "+string(part.Proof.ComputeRootHash()))
	return nil
}

func TestTheVotesCanChooseASibling(t *testing.T) {
	t.Parallel()
	members, ctx := nodetest.Running(t, 4), nodetest.Context(t)
	producer, key := members[0], members[0].Key()
	in, err := newInbox(&Node{lark: members[1].Node, ctx: ctx, log: log.NewNopLogger()}, nil)
	nodetest.Must(t, err)
	var got recorder
	in.to = &got
	go func() { _ = in.readBlocks(positions{}) }() // until the test ends

	var versions []*types.PartSet
	for _, replace := range []bool{false, true} {
		p, parts := someProposal(turn{7, 0}, 100)
		body, err := encodeProposal(p, parts)
		nodetest.Must(t, err)
		_, err = producer.PublishDraft(ctx, larkcast.Draft{Seq: 1, Label: "7/0", Body: body, Replace: replace})
		nodetest.Must(t, err)
		for versions = append(versions, parts); len(in.proposals[key]) < len(versions); in.release(7) {
			select {
			case apply := <-in.arrived:
				apply()
			case <-ctx.Done():
				t.Fatalf("version %d has not come", len(versions))
			}
		}
	}

	rs := &cstypes.RoundState{Height: 7, Validators: types.NewValidatorSet([]*types.Validator{types.NewValidator(ed25519.PubKey(key[:]), 1)})}
	for _, wanted := range []*types.PartSet{nil, nil, versions[0], versions[1], versions[1]} {
		rs.ProposalBlockParts = wanted
		nodetest.Must(t, in.giveProposals(rs))
	}
	first, second := string(versions[0].Hash()), string(versions[1].Hash())
	if want := []string{"proposal " + first, "part " + first, "part " + second}; !slices.Equal(got.given, want) {
		t.Errorf("consensus got %q, want %q", got.given, want)
	}
	if in.positions[key].Seq != 0 {
		t.Error("a restart would not read the open height's proposals")
	}
	if in.release(8); in.positions[key].Seq != 1 || len(in.proposals) > 0 {
		t.Errorf("after the height, the position is %v and %v wait", in.positions[key], in.proposals)
	}
}

func TestAProposalThatIsLargerThanABlockComesInShares(t *testing.T) {
	t.Parallel()
	producer, ctx := nodetest.Running(t, 1)[0], nodetest.Context(t)
	key := producer.Key()
	in, err := newInbox(&Node{lark: producer.Node, ctx: ctx, log: log.NewNopLogger()}, nil)
	nodetest.Must(t, err)
	var got recorder
	in.to = &got
	p, parts := someProposal(turn{7, 0}, int(types.DefaultBlockParams().MaxBytes))
	bodies, err := bodiesOf(p, parts)
	nodetest.Must(t, err)
	rs := &cstypes.RoundState{Height: 7, Validators: types.NewValidatorSet([]*types.Validator{types.NewValidator(ed25519.PubKey(key[:]), 1)})}
	for _, body := range bodies {
		in.proposals[key] = append(in.proposals[key], &proposal{turn: turn{7, 0}, id: producer.MustPublish(body)})
		nodetest.Must(t, in.giveProposals(rs))
	}
	root := string(parts.Hash())
	if want := append([]string{"proposal " + root}, slices.Repeat([]string{"part " + root}, int(parts.Total()))...); !slices.Equal(got.given, want) {
		t.Errorf("consensus got %d messages, want %d", len(got.given), len(want))
	}
	bodies[1][1000]++
	if _, _, err := decodeBody(turn{7, 0}, bodies[1]); err == nil {
		t.Error("a share with a false part has passed")
	}
}

func TestALowerHeightVoidsTheKeysEarlierProposals(t *testing.T) {
	in := inbox{Node: &Node{}, proposals: map[larkcast.Key][]*proposal{}}
	for _, p := range []struct {
		seq    uint64
		height int64
	}{{1, 1}, {2, 5}, {3, 9}, {4, 1}, {5, 5}, {6, 0}, {2, 4}} { // the last two are no proposal, and a late sibling
		in.addProposal(&proposal{turn: turn{height: p.height}, id: larkcast.BlockID{Seq: p.seq}})
	}
	var heights []int64
	for _, p := range in.proposals[larkcast.Key{}] {
		heights = append(heights, p.height)
	}
	if want := []int64{1, 0, 0, 1, 5, 0, 4}; !slices.Equal(heights, want) {
		t.Errorf("the heights are %v, want %v", heights, want)
	}
}

func TestAProposalOutOfTurnHoldsUpNoLaterOne(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		network, ctx := nodetest.New(t, 4), nodetest.Context(t)
		producer, reader := network.Members[0], network.Members[1]
		n := &Node{ctx: ctx, log: log.NewNopLogger()}
		reader.Config.Judges.Blocks = each(n.chain.judgeProposal)
		network.StartAll()
		key := producer.Key()
		own := types.NewValidatorSet([]*types.Validator{types.NewValidator(ed25519.PubKey(key[:]), 1)})
		others, _ := types.RandValidatorSet(1, 1)
		n.chain.enter(state.State{LastBlockHeight: 6, LastValidators: others, Validators: own, NextValidators: others})
		n.lark = reader.Node
		in, err := newInbox(n, nil)
		nodetest.Must(t, err)
		var got recorder
		in.to = &got
		go func() { _ = in.readBlocks(positions{}) }() // until the test ends

		var root string
		for _, height := range []int64{8, 500, 7} { // out of turn, far ahead, and due
			p, parts := someProposal(turn{height, 0}, 100)
			body, err := encodeProposal(p, parts)
			nodetest.Must(t, err)
			_, err = producer.SubmitDraft(ctx, larkcast.Draft{Label: turn{height, 0}.String(), Body: body})
			nodetest.Must(t, err)
			root = string(parts.Hash())
		}
		for time.Sleep(5 * time.Second); len(in.arrived) > 0; {
			(<-in.arrived)()
		}
		nodetest.Must(t, in.giveProposals(&cstypes.RoundState{Height: 7, Validators: own}))
		if in.release(7); !slices.Equal(got.given, []string{"proposal " + root, "part " + root}) || in.positions[key].Seq != 2 {
			t.Errorf("consensus got %q, and the position is %v", got.given, in.positions[key])
		}
	})
}
