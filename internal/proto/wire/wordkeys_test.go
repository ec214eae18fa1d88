package wire_test

import (
	"math"
	"reflect"
	"slices"
	"testing"

	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func TestTheLargestStateOfAKeyFitsOnePayloadAndNoLargerIsRead(t *testing.T) {
	end := wire.KeyEnd{Seq: math.MaxUint64, Hash: ident.Hash{1}, Lineage: 2, Listed: true}
	state := wire.KeyState{Key: ident.Key{3}, Sealed: true, OpenSeconds: math.MaxUint32, Ends: slices.Repeat([]wire.KeyEnd{end}, wire.MaxKeyEnds)}
	word := wire.KeysWord{Run: 4, Through: math.MaxUint64, Agreed: 5, SealsDate: math.MaxUint64, More: true, Keys: []wire.KeyState{state}}
	word.Listed, word.Revision = 6, math.MaxUint64
	payload := wire.Marshal(&word)
	var got wire.KeysWord
	if err := wire.Unmarshal(payload, &got); err != nil || !reflect.DeepEqual(got, word) || len(payload) > 1000 {
		t.Errorf("%d bytes give %+v, %v", len(payload), got, err)
	}
	const revision, listed = 10, 8 // the bytes of the fields that dfdd41a6 lacks
	for cut := range payload {
		lost := len(payload) - cut
		if read := wire.Unmarshal(payload[:cut], new(wire.KeysWord)) == nil; read != (lost == revision || lost == revision+listed) {
			t.Errorf("the first %d bytes are read: %v", cut, read)
		}
	}
	if wire.Unmarshal(payload[:len(payload)-revision-listed], &got) != nil || got.Listed != word.Agreed || got.Revision != 0 {
		t.Errorf("an answer of dfdd41a6 gives the sum %d and the revision %d", got.Listed, got.Revision)
	}
	word.Reused = math.MaxUint32
	if payload = wire.Marshal(&word); wire.Unmarshal(payload, &got) != nil || !reflect.DeepEqual(got, word) || len(payload) > 1000 {
		t.Errorf("with a sum of reused numbers, %d bytes give %+v", len(payload), got)
	}
	word.Keys[0].Ends = append(word.Keys[0].Ends, end)
	if wire.Unmarshal(wire.Marshal(&word), new(wire.KeysWord)) == nil {
		t.Error("one end more is read")
	}
}

// Nodes compare these sums with those of dfdd41a6, which has given this one.
func TestFactSumIsThatOfTheRelease(t *testing.T) {
	if sum := wire.FactSum(ident.Key{1}, true, wire.KeyEnd{Seq: 2, Hash: ident.Hash{3}, Lineage: 4, Listed: true}); sum != 0xe4c2922a0942024a {
		t.Errorf("the sum is %#x", sum)
	}
}
