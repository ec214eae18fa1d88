package wire_test

import (
	"bytes"
	"errors"
	"reflect"
	"testing"

	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func largeVote(size int) *wire.Vote {
	v := &wire.Vote{Time: 7, Rank: 9, Data: make([]byte, size), Sig: [64]byte{1, 2}}
	for i := range v.Data {
		v.Data[i] = byte(i * 7 % 251)
	}
	v.Name(ident.Key{3, 4}, wire.VoteDomain("test"))
	return v
}

func TestTheLargeVoteOfEveryMessageIsCutIntoDatagramsAndJoined(t *testing.T) {
	for size := wire.MaxVoteSize + 1; size <= wire.MaxLargeVote; size += 1 + size/2500*53%97 {
		vote := largeVote(size)
		votes := []*wire.Vote{vote}
		m := []wire.Message{
			&wire.VoteBatch{More: true, Votes: votes}, &wire.VoteBatch{Answer: true, Votes: votes}, &wire.VoteExpress{Depth: 3, Votes: votes},
			&wire.VoteHandoff{Seq: 300, Depth: 2, Passes: 1, Gather: true, Votes: votes}, &wire.VoteHandoff{Patient: true, StandIn: true, Votes: votes},
		}[size%5]
		var parts []*wire.VotePart
		for _, part := range wire.AppendCut(nil, m) {
			parsed, err := new(wire.Parser).Parse(wire.Append(nil, part)) // which refuses what is too long
			if err != nil {
				t.Fatalf("%d bytes: %v", size, err)
			}
			parts = append(parts, parsed.(*wire.VotePart))
		}
		joined := wire.Join(parts)
		joined.Name(vote.Voter, wire.VoteDomain("test"))
		if got := parts[size%len(parts)].Around(joined); !reflect.DeepEqual(got, m) {
			t.Fatalf("a %T with %d bytes has changed", m, size)
		}
	}
	if parts := wire.PartsOf(wire.MaxLargeVote); parts > 32 {
		t.Errorf("a want cannot name %d parts", parts)
	}
}

func TestAPartThatFitsNoVoteIsMalformed(t *testing.T) {
	for name, change := range map[string]func(*wire.VotePart){
		"small vote":    func(p *wire.VotePart) { p.Size = wire.MaxVoteSize },
		"one byte over": func(p *wire.VotePart) { p.Size = wire.MaxLargeVote + 1 },
		"past the end":  func(p *wire.VotePart) { p.Index = 3 },
		"short":         func(p *wire.VotePart) { p.Data = bytes.Clone(p.Data[1:]) },
	} {
		part := largeVote(3400).Part(wire.Wrapping{Kind: wire.PartOfBatch}, 1)
		change(part)
		if _, err := new(wire.Parser).Parse(wire.Append(nil, part)); !errors.Is(err, wire.ErrMalformed) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
