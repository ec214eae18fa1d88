package wire_test

import (
	"testing"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// BenchmarkCodec times the writing and reading of the datagrams that come by the thousand.
func BenchmarkCodec(b *testing.B) {
	shred := &wire.Shred{Data: make([]byte, block.MaxShred)}
	votes := &wire.VoteBatch{}
	for range 5 {
		votes.Votes = append(votes.Votes, &wire.Vote{Data: make([]byte, 128)})
	}
	cases := []struct {
		name    string
		message wire.Message
	}{
		{"shred", shred},
		{"shred+ack", &wire.Bundle{Piggybacks: []wire.Message{&wire.Ack{}}, Carrier: shred}},
		{"shred+unknown", &wire.Bundle{Piggybacks: []wire.Message{&wire.Note{}}, Carrier: &wire.Marked{Message: shred}}},
		{"manifest", manifest},
		{"votes", votes},
		{"ack", &wire.Ack{}},
	}
	for _, c := range cases {
		b.Run(c.name, func(b *testing.B) {
			var p wire.Parser
			buf := make([]byte, 0, wire.MaxMessage)
			b.ReportAllocs()
			for b.Loop() {
				_, err := p.Unpack(wire.Append(buf, c.message))
				if err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
