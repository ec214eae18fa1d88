package answers

import (
	"encoding/json"
	"reflect"
	"testing"

	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/durable"
)

func TestLine_IsReadAsByTheJSONPackage(t *testing.T) {
	whole := line{
		Producer: key, Hash: ident.Hash{2}, Label: []byte("\xff,\"}"), Seq: 1 << 62, State: stateConfirmed, Witnessed: true,
		RequestSum: []byte{0xfb, 0xff}, Unsaved: true, AboveHole: true, Clock: 7, Made: 8,
	}
	old, early := whole, whole
	old.Request, early.Clock = `a,"made":1`, -7
	for plain, lines := range map[bool][]line{true: {{}, whole}, false: {old, early}} {
		for _, want := range lines {
			text, err := json.Marshal(want)
			must(t, err)
			var got line
			must(t, durable.Unseal(durable.Seal(want), &got))
			if !reflect.DeepEqual(got, want) || new(line).UnmarshalPlain(text) != plain {
				t.Errorf("%s is read as %+v, and should be plain: %v", text, got, plain)
			}
		}
	}
}
