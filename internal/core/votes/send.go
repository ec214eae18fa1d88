package votes

import (
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// packetOverhead is what a datagram of votes puts on the wire beside them.
const packetOverhead = wire.MaxDatagram - wire.VoteRoom + wire.IPOverhead

// The order of the Votes class on the uplink: the more nodes wait for a message, the sooner it goes.
const (
	rankControl   = iota
	rankSecondTry // of own votes, which have little of the window left
	rankHandoff
	rankLastHop
	rankRecovery
)

// sender is the votes' part of the uplink.
type sender struct {
	env    *env.Env
	uplink uplink.Sender
}

func (s *sender) up() float64 {
	up, _ := s.uplink.Rates()
	return up
}

func (s *sender) send(to *peer.Peer, rank int64, messages ...wire.Message) {
	s.uplink.Queue(uplink.Run{To: to, Class: wire.Votes, Rank: rank, Messages: messages})
}

// burst returns the bytes that make half of the backlog that relaying may cause.
func (s *sender) burst() float64 { return burstOf(s.up()) }

// burstOf returns the burst of an uplink of so many bytes a second.
func burstOf(up float64) float64 {
	return max(4*wire.MaxDatagram, min(up*relayBacklog.Seconds(), maxBacklogBytes)/2)
}

// waits reports whether votes queue for the uplink for longer than d.
func (s *sender) waits(d time.Duration) bool {
	return float64(s.uplink.Backlog(wire.Votes)) > 2*s.burst()*float64(d)/float64(relayBacklog)
}

// spend charges bytes to a share of the uplink, if it has room.
func (s *sender) spend(b *env.Bucket, share float64, bytes int) bool {
	return b.Take(s.env.Now(), float64(bytes), s.up()*share, s.burst())
}

// pack cuts votes into datagrams' worth, keeping their order.
func pack(votes []*wire.Vote) (packs [][]*wire.Vote) {
	start, size := 0, 0
	for i, vote := range votes {
		if size += vote.Size(); size > wire.VoteRoom {
			packs = append(packs, votes[start:i:i])
			start, size = i, vote.Size()
		}
	}
	if start < len(votes) {
		packs = append(packs, votes[start:])
	}
	return packs
}

// run makes one run of batches.
func run(packs [][]*wire.Vote, answer bool) []wire.Message {
	messages := make([]wire.Message, len(packs))
	for i, votes := range packs {
		messages[i] = &wire.VoteBatch{More: i+1 < len(packs), Answer: answer, Votes: votes}
	}
	return messages
}

// packedSize returns what a vote puts on the wire in a full datagram of its like.
func packedSize(vote *wire.Vote) int { return vote.Size() + packetOverhead/(wire.VoteRoom/vote.Size()) }

// wireSize returns about what sending some votes once puts on the wire.
func wireSize(votes []*wire.Vote) int {
	size := 0
	for _, vote := range votes {
		size += vote.Size()
	}
	return size + packetOverhead*(1+size/wire.VoteRoom)
}
