package cometbft

import (
	"testing"
	"time"

	dbm "github.com/cometbft/cometbft-db"
	consensuspb "github.com/cometbft/cometbft/proto/tendermint/consensus"
	"github.com/cometbft/cometbft/types"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

// CountPositions returns how many positions a start would resume from.
func CountPositions(t *testing.T, node *larkcast.Node) int {
	heads, err := headsOf(node)
	nodetest.Must(t, err)
	kept, err := loadPositions(node.DataDir(), heads)
	nodetest.Must(t, err)
	return len(kept)
}

var (
	StartLarkcast = &startLarkcast
	FavourStreams = &favourStreams
	WriteMessage  = writeMessage
	EncodeVote    = encodeVote
	Take          = (*Node).take

	JudgeTransactions = (*Node).judgeTransactions
)

// SplitNoProposal makes the process propose as an earlier release does.
func SplitNoProposal() {
	bodiesOf = func(p *types.Proposal, parts *types.PartSet) ([][]byte, error) {
		whole, err := encodeProposal(p, parts)
		return [][]byte{whole}, err
	}
}

// SawVote tells the node that a validator has voted for a block at a height.
func (n *Node) SawVote(voter larkcast.Key, height int64) {
	n.chain.sawVote(voter, height, false)
	n.chain.sawBlockVote(voter, height)
}

// AgeHeights makes the saved time of the last commit earlier.
func AgeHeights(t *testing.T, db dbm.DB, by time.Duration) {
	h := heights{db: db}
	last, err := h.load()
	nodetest.Must(t, err)
	nodetest.Must(t, h.save(arrival{last.height, last.at.Add(-by)}))
}

// Stamp returns what precedes a transaction with that stamp.
func Stamp(height int64) string { return string(encodeStamp(height)) }

// Clock returns what follows a stamp with that reading of a clock.
func Clock(reading time.Duration) string { return string(encodeClock(reading)) }

// ClockOf returns the reading that follows a message's stamp.
func ClockOf(t *testing.T, message string) time.Duration {
	t.Helper()
	_, rest, _ := decodeStamp([]byte(message))
	reading, _, ok := decodeClock(rest)
	if !ok {
		t.Fatalf("%q has no time", message)
	}
	return reading
}

// TakePassed gives the node a vote as a peer does that it has asked for it.
func (n *Node) TakePassed(v *types.Vote) error {
	n.askHeights()
	return n.takePassed(&streamPeer{}, &consensuspb.Vote{Vote: v.ToProto()})
}

// EarlyVotes counts the passed votes that wait for their height.
func (n *Node) EarlyVotes() int {
	count := make(chan int)
	n.inbox.enqueue(func() { count <- len(n.inbox.early) })
	return <-count
}

// Swap is a search in which a peer is swapped.
func (n *Node) Swap() { n.peers.refill(true) }

const (
	CatchUpService, PeerService, LightService = catchUpService, peerService, lightService
	SilentPeer                                = silentPeer
	PostField                                 = postField
	PositionsFile                             = positionsFile
)

// HeightOnRecord returns the height whose commit's arrival a restart would find.
func HeightOnRecord(t *testing.T, n *Node) int64 {
	last, err := n.heights.load()
	nodetest.Must(t, err)
	return last.height
}

// ChainTime returns the validators' time, as a node has it.
func ChainTime(n *Node) time.Time { return n.clock.now() }
