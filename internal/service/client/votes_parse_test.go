package client

import (
	"crypto/sha256"
	"encoding/json"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
)

func plainEvent(at time.Time) []byte {
	event, _ := json.Marshal(larkcast.Vote{Voter: sha256.Sum256(nil), Data: make([]byte, 128), ID: sha256.Sum256([]byte("id")), Time: at.UTC()})
	return event
}

// Each byte of an event is given every value.
func TestVotesAreParsedAsJSONWould(t *testing.T) {
	var parser voteParser
	for _, at := range []time.Time{time.Unix(18e8, 0), time.Unix(18e8, 120e6), time.Unix(18e8+1, 999_999e3)} {
		whole := plainEvent(at)
		if !parser.parsePlain(whole, new(larkcast.Vote)) {
			t.Fatalf("%s takes the slow way", whole)
		}
		for i := range len(whole) * 256 {
			event := slices.Clone(whole)
			if event[i/256] = byte(i); byte(i) == '\r' || byte(i) == '\n' { // which end the line
				continue
			}
			var got, want larkcast.Vote
			if parser.parsePlain(event, &got) && (json.Unmarshal(event, &want) != nil || !reflect.DeepEqual(got, want)) {
				t.Fatalf("%q gave %+v, not %+v", event, got, want)
			}
		}
	}
}

func BenchmarkParseVote(b *testing.B) {
	var parser voteParser
	var vote larkcast.Vote
	for event := plainEvent(time.Unix(18e8, 123_456e3)); b.Loop(); {
		if err := parser.parse(event, &vote); err != nil {
			b.Fatal(err)
		}
	}
}
