package position

import (
	"testing"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// only is a history of one block.
type only struct {
	History
	held Block
}

func (o only) Outline(_, _ uint64, _ []uint64) []Block { return []Block{o.held} }

func TestAChildOfVersion2SettlesWhetherASaltedMarkIsAstray(t *testing.T) {
	const salt Salt = 7
	last := blockOf(&block.Header{Version: block.V3, Seq: 1, Hash: ident.Hash{1}})
	taken := tree{Position: Position{Seq: 1, Hash: last.Hash}, salt: salt, branches: []*branch{{low: 1, first: 1, last: 1, ref: salt.refTo(last)}}}
	for parent, astray := range map[block.Ref]bool{last.Lineage.Short: false, last.Lineage.Short + 1: true} {
		child := blockOf(&block.Header{Version: block.V2, Seq: 2, Prev: last.Hash, Parent: parent})
		if got := (Evidence{History: only{held: child}, Reach: 2}).Astray(taken.Mark()); got != astray {
			t.Errorf("beside a child of %v, astray is %v", parent, got)
		}
	}
}
