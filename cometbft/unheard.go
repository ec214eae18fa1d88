package cometbft

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/p2p/conn"
	consensuspb "github.com/cometbft/cometbft/proto/tendermint/consensus"
	"github.com/cometbft/cometbft/types"

	"github.com/larkcast/larkcast"
)

// The broadcast carries no vote between nodes whose clocks are over 5 s apart. So a node names to its peers the validators
// that it does not hear, and they send it each vote of those that their consensus takes. While all are heard, nothing is sent.

// unheardField begins a request for a peer's height, before the length of those validators' addresses and the addresses.
// It is protobuf's field 15, which earlier releases skip. They name nobody, and so are sent nothing on voteChannel, which they lack.
const unheardField = "\x7a"

var voteChannel = conn.ChannelDescriptor{
	ID: consensus.VoteChannel, Priority: 10, SendQueueCapacity: 512,
	RecvMessageCapacity: maxPieces * larkcast.MaxVoteSize, MessageType: &consensuspb.Message{},
}

// flushLimit bounds the time for which a connection gathers messages. An unheard validator's precommit waits
// that long at each hop, as did the prevotes that it answers, and must still come within the commit's timeout.
func flushLimit(commit time.Duration) time.Duration { return max(commit/10, 10*time.Millisecond) }

// addresses is a set of validators. It never changes.
type addresses map[[crypto.AddressSize]byte]bool

func (a *addresses) has(v *types.Vote) bool {
	return a != nil && (*a)[[crypto.AddressSize]byte(v.ValidatorAddress)]
}

func encodeUnheard(a addresses) (field []byte) {
	if len(a) > 0 {
		field = binary.AppendUvarint([]byte(unheardField), uint64(len(a)*crypto.AddressSize))
	}
	for address := range a {
		field = append(field, address[:]...)
	}
	return field
}

func decodeUnheard(request []byte) addresses {
	rest, ok := bytes.CutPrefix(request, []byte(unheardField))
	length, size := binary.Uvarint(rest)
	if !ok || size <= 0 || length > uint64(min(len(rest)-size, types.MaxVotesCount*crypto.AddressSize)) || length%crypto.AddressSize != 0 {
		return nil
	}
	a := addresses{}
	for address := range slices.Chunk(rest[size:][:length], crypto.AddressSize) {
		a[[crypto.AddressSize]byte(address)] = true
	}
	return a
}

// passOn sends a vote to the peers that do not hear its validator. It never waits: catch-up supplies what a quorum then lacks.
func (n *Node) passOn(v *types.Vote) {
	var data []byte
	for _, peer := range n.comet.Switch().Peers().List() {
		p := peer.(*streamPeer)
		if !p.unheard.Load().has(v) {
			continue
		}
		if data == nil {
			var err error
			if data, err = marshal(&consensuspb.Vote{Vote: v.ToProto()}); err != nil || len(data) > voteChannel.RecvMessageCapacity {
				return
			}
		}
		p.write(voteChannel.ID, data, p.channels.TrySend)
	}
}

// takePassed gives consensus a vote that the node has asked its peers for.
func (n *Node) takePassed(from *streamPeer, raw *consensuspb.Vote) error {
	if raw.GetVote() == nil {
		return errMalformed
	}
	m, err := consensus.MsgFromProto(raw)
	if err != nil {
		return err
	}
	v := m.(*consensus.VoteMessage).Vote
	if !n.unheard.Load().has(v) {
		return nil
	}
	// No peer passes a vote twice, so one for a later height waits, also while the node syncs.
	rs := n.consensus.GetRoundState()
	if in := n.inbox; v.Height > rs.Height {
		in.enqueue(func() { in.keepEarly(passedVote{v, from.key}) })
	}
	// The votes that end this height may be ahead of the next one's in the queue of consensus.
	if !n.comet.ConsensusReactor().WaitSync() && (v.Height == rs.Height+1 || takesVote(rs, v)) {
		_, err = n.consensus.AddVote(v, sourceID(from.key))
	}
	return err
}

// maxEarlyVotes bounds the passed votes that wait for their height, from all peers together. The oldest gives way.
const maxEarlyVotes = 256

type passedVote struct {
	*types.Vote
	from larkcast.Key
}

// keepEarly keeps one copy of a vote, of which each peer passes one.
func (in *inbox) keepEarly(v passedVote) {
	if !slices.ContainsFunc(in.early, func(kept passedVote) bool { return bytes.Equal(kept.Signature, v.Signature) }) {
		in.early, _ = push(in.early, v, maxEarlyVotes)
	}
}

// giveEarly gives consensus the passed votes that came before their height. It ignores those that it has.
func (in *inbox) giveEarly(rs *cstypes.RoundState) (err error) {
	in.early = slices.DeleteFunc(in.early, func(v passedVote) bool {
		if err == nil && takesVote(rs, v.Vote) {
			_, err = in.to.AddVote(v.Vote, sourceID(v.from))
		}
		return v.Height <= rs.Height
	})
	return err
}
