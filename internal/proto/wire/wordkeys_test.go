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
	payload := wire.Marshal(&word)
	var got wire.KeysWord
	if err := wire.Unmarshal(payload, &got); err != nil || !reflect.DeepEqual(got, word) || len(payload) > 1000 {
		t.Errorf("%d bytes give %+v, %v", len(payload), got, err)
	}
	for cut := range payload {
		if wire.Unmarshal(payload[:cut], new(wire.KeysWord)) == nil {
			t.Errorf("the first %d bytes are read", cut)
		}
	}
	word.Keys[0].Ends = append(word.Keys[0].Ends, end)
	if wire.Unmarshal(wire.Marshal(&word), new(wire.KeysWord)) == nil {
		t.Error("one end more is read")
	}
}
