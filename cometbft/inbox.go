package cometbft

import (
	"errors"
	"maps"
	"slices"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/types"

	"github.com/larkcast/larkcast"
)

// What the inbox holds for each validator, at most. The oldest gives way.
const (
	maxWaitingProposals = 1024 // without their bodies, which stay on Larkcast's disk
	maxWaitingVotes     = 16
	maxPartialVotes     = 4
)

// inbox holds what arrives by broadcast until consensus can take it, since CometBFT discards a message that is early.
// One goroutine owns it.
type inbox struct {
	*Node
	to      consumer
	stepped chan struct{}
	arrived chan func()

	voters    map[larkcast.Key]*voter
	early     []passedVote
	proposals map[larkcast.Key][]*proposal // in the stream's order
	offered   turn                         // the last for which consensus was given a proposal
	shared    *types.PartSetHeader         // of that proposal, if it came in shares
	positions positions                    // just before each producer's first waiting proposal
	moved     bool                         // since the positions were last saved
}

// consumer is the queue of CometBFT's consensus state.
type consumer interface {
	SetProposal(*types.Proposal, p2p.ID) error
	AddProposalBlockPart(height int64, round int32, _ *types.Part, _ p2p.ID) error
	AddVote(*types.Vote, p2p.ID) (bool, error)
}

// proposal is an event of the block stream. One that is no proposal has height 0.
type proposal struct {
	turn
	id      larkcast.BlockID
	reached larkcast.Position
	header  *types.PartSetHeader // nil until the body has been read
	given   turn                 // when consensus last got the block
}

// voter is what one validator has sent.
type voter struct {
	partial []*partialVote
	waiting []*types.Vote
}

type partialVote struct {
	sum    uint32
	pieces [][]byte
}

func newInbox(n *Node, heads map[larkcast.Key]uint64) (*inbox, error) {
	stored, err := loadPositions(n.lark.DataDir(), heads)
	return &inbox{
		Node: n, stepped: make(chan struct{}, 1), arrived: make(chan func(), 64),
		voters: map[larkcast.Key]*voter{}, proposals: map[larkcast.Key][]*proposal{}, positions: stored,
	}, err
}

func (in *inbox) start(to consumer) {
	in.to = to
	from, unsaved := maps.Clone(in.positions), make(chan positions, 1)
	in.spawn(func() error { return in.readBlocks(from) })
	in.spawn(in.readVotes)
	in.spawn(func() error {
		defer close(unsaved)
		return in.loop(unsaved)
	})
	in.running.Go(func() {
		for p := range unsaved {
			if err := p.save(in.lark.DataDir()); err != nil { // old positions only make the next start read more
				in.log.Error("Cannot save the positions", "err", err)
			}
		}
	})
}

func (in *inbox) enqueue(apply func()) {
	select {
	case in.arrived <- apply:
	case <-in.ctx.Done():
	}
}

func (in *inbox) readVotes() error {
	stream := in.lark.VotesInWindow()
	defer stream.Close()
	for {
		votes, missed, err := stream.Next(in.ctx)
		if err != nil {
			return err
		}
		in.count(&in.stats.Dropped, int(missed))
		in.enqueue(func() {
			for _, v := range votes {
				in.addVote(v)
			}
		})
	}
}

// readBlocks passes over gaps: what has expired was decided long ago, and comes by block sync or catch-up.
func (in *inbox) readBlocks(from positions) error {
	for {
		err := in.readUntilError(from)
		gap, ok := errors.AsType[*larkcast.GapError](err)
		if !ok {
			return err
		}
		for _, m := range append(gap.Others, larkcast.Missing{Producer: gap.Producer, Last: gap.Last, Lineage: gap.Lineage}) {
			in.count(&in.stats.Gaps, 1)
			in.pass(from, larkcast.Position{BlockID: larkcast.BlockID{Producer: m.Producer, Seq: m.Last}, Lineage: m.Lineage}, larkcast.Block{})
		}
	}
}

func (in *inbox) readUntilError(from positions) error {
	stream, err := from.resume(in.lark)
	if err != nil {
		return err
	}
	stream.SkipBodies, stream.SkipCursors = true, true
	for {
		e, err := stream.Next(in.ctx)
		if err != nil {
			return err
		}
		if e.Kind != larkcast.EventBlock && e.Kind != larkcast.EventSibling { // the votes choose between siblings
			e.Block = larkcast.Block{}
		}
		for _, reached := range stream.Reached() {
			in.pass(from, reached, e.Block)
		}
	}
}

// pass hands the loop a position of the stream, and the block at it unless that is zero.
func (in *inbox) pass(from positions, reached larkcast.Position, b larkcast.Block) {
	from[reached.Producer] = reached
	at, _ := parseLabel(b.Label)
	if at.height > 0 && at.height < in.chain.current() {
		in.count(&in.stats.Stale, 1)
	}
	in.enqueue(func() { in.addProposal(&proposal{turn: at, id: b.BlockID, reached: reached}) })
}

// addProposal voids the key's earlier proposals for later heights. A validator's heights only fall when its chain is launched again.
func (in *inbox) addProposal(p *proposal) {
	queue := in.proposals[p.reached.Producer]
	for _, earlier := range queue {
		if p.height > 0 && earlier.height > p.height && earlier.id.Seq < p.id.Seq {
			earlier.turn = turn{}
		}
	}
	queue, dropped := push(queue, p, maxWaitingProposals)
	in.proposals[p.reached.Producer] = queue
	in.count(&in.stats.Dropped, dropped)
}

func (in *inbox) addVote(v larkcast.Vote) {
	if v.Voter == in.key {
		return
	}
	if in.voters[v.Voter] == nil {
		in.voters[v.Voter] = &voter{}
	}
	whole, dropped := in.voters[v.Voter].add(v)
	in.count(&in.stats.Dropped, dropped)
	if whole != nil {
		in.chain.sawVote(v.Voter, whole.Height, v.Late)
	}
}

// add takes a piece, and returns the vote if that is now whole and waiting.
func (from *voter) add(v larkcast.Vote) (whole *types.Vote, dropped int) {
	p, err := parsePiece(v.Data)
	if err != nil {
		return nil, 1
	}
	if p.count > 1 {
		i := slices.IndexFunc(from.partial, func(o *partialVote) bool { return o.sum == p.sum && len(o.pieces) == p.count })
		if i < 0 {
			from.partial, dropped = push(from.partial, &partialVote{p.sum, make([][]byte, p.count)}, maxPartialVotes)
			i = len(from.partial) - 1
		}
		pieces := from.partial[i].pieces
		if pieces[p.index] = slices.Clone(p.data); slices.ContainsFunc(pieces, func(b []byte) bool { return b == nil }) {
			return nil, dropped
		}
		from.partial, p.data = slices.Delete(from.partial, i, i+1), slices.Concat(pieces...)
	}
	if whole, err = decodeVote(v.Voter, p.data); err != nil {
		return nil, 1
	}
	from.waiting, dropped = push(from.waiting, whole, maxWaitingVotes)
	return whole, dropped
}

func (in *inbox) loop(unsaved chan<- positions) error {
	save, first := time.Tick(time.Second), int64(0) // the height at which consensus began
	for {
		select {
		case apply := <-in.arrived:
			apply()
			for range len(in.arrived) {
				(<-in.arrived)()
			}
		case <-in.stepped:
		case <-save:
			in.moved = in.moved && !offer(unsaved, maps.Clone(in.positions))
		case <-in.ctx.Done():
			return nil
		}
		if in.comet.ConsensusReactor().WaitSync() {
			continue
		}
		rs := in.consensus.GetRoundState()
		if first == 0 {
			first = rs.Height
			go func() {
				in.consensus.Wait()
				in.fail(errors.New("consensus has halted: see CometBFT's log"))
				close(in.halted)
			}()
		}
		if rs.Height > in.chain.current() {
			if err := in.advance(); err != nil {
				return err
			}
			maps.DeleteFunc(in.voters, func(key larkcast.Key, _ *voter) bool { return !in.chain.lists(key) })
			in.askHeights()
			if rs.Height > first {
				in.waiveQuorum()
			}
		}
		in.release(rs.Height)
		if err := errors.Join(in.giveProposals(rs), in.giveVotes(rs), in.giveEarly(rs)); err != nil {
			return err
		}
	}
}

// release moves each position up to the producer's first proposal that a restart would need again.
func (in *inbox) release(height int64) {
	for producer, queue := range in.proposals {
		for ; len(queue) > 0 && queue[0].height < height; queue = queue[1:] {
			in.positions[producer], in.moved = queue[0].reached, true
		}
		if in.proposals[producer] = queue; len(queue) == 0 {
			delete(in.proposals, producer)
		}
	}
}

// giveProposals gives consensus the round's first proposal, and the block that the votes have chosen, of whatever round.
// In the node's own turn consensus proposes, and a stored proposal may be from before a relaunch.
func (in *inbox) giveProposals(rs *cstypes.RoundState) error {
	if rs.Proposal != nil && rs.ProposalBlock != nil {
		return nil
	}
	now, proposer := turn{rs.Height, rs.Round}, proposerOf(rs.Validators)
	opens := func(p *proposal) bool {
		return p.turn == now && p.id.Producer == proposer && proposer != in.key && rs.Proposal == nil && in.offered != now
	}
	mayFit := func(p *proposal) bool {
		if !lacksBlock(rs) && rs.Proposal == nil && in.offered == now && in.shared != nil { // consensus has yet to take its first share
			return p.header == nil || p.header.Equals(*in.shared)
		}
		return lacksBlock(rs) && (p.header == nil || rs.ProposalBlockParts.HasHeader(*p.header))
	}
	for _, queue := range in.proposals {
		for _, p := range queue {
			if p.height != now.height || p.given == now || !opens(p) && !mayFit(p) {
				continue
			}
			signed, parts, err := in.load(p)
			if err != nil {
				in.log.Error("Dropping a proposal", "producer", p.id.Producer, "seq", p.id.Seq, "err", err)
				in.count(&in.stats.Dropped, 1)
				p.turn = turn{}
				continue
			}
			if p.header = new(parts.Header()); opens(p) {
				in.offered, in.shared, err = now, nil, in.to.SetProposal(signed, sourceID(proposer))
				if !parts.IsComplete() {
					in.shared = p.header
				}
			} else if !mayFit(p) {
				continue
			}
			p.given = now
			in.count(&in.stats.Proposals, 1)
			for i := 0; i < int(parts.Total()) && err == nil; i++ {
				if part := parts.GetPart(i); part != nil {
					err = in.to.AddProposalBlockPart(now.height, now.round, part, sourceID(p.id.Producer))
				}
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// lacksBlock reports whether consensus knows which block it needs, and waits for it.
func lacksBlock(rs *cstypes.RoundState) bool {
	return rs.ProposalBlockParts != nil && rs.ProposalBlock == nil
}

func (in *inbox) load(p *proposal) (*types.Proposal, *types.PartSet, error) {
	b, err := in.lark.Fetch(p.id)
	if err != nil {
		return nil, nil, err
	}
	return decodeBody(p.turn, b.Body)
}

// takesVote reports whether consensus can use a vote now. Late precommits of the last commit go into the next block.
// The chain's first height has no such commit, and there CometBFT would panic at one.
func takesVote(rs *cstypes.RoundState, v *types.Vote) bool {
	return v.Height == rs.Height || v.Height == rs.Height-1 && v.Round == rs.LastCommit.GetRound()
}

func (in *inbox) giveVotes(rs *cstypes.RoundState) (err error) {
	for key, from := range in.voters {
		from.waiting = slices.DeleteFunc(from.waiting, func(v *types.Vote) bool {
			if err == nil && takesVote(rs, v) {
				in.count(&in.stats.Votes, 1)
				_, err = in.to.AddVote(v, sourceID(key))
			}
			return v.Height <= rs.Height
		})
	}
	return err
}
