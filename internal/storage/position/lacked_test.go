package position_test

import (
	"testing"

	"github.com/larkcast/larkcast/internal/storage/position"
	"github.com/larkcast/larkcast/internal/storage/store"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
)

func TestASiblingThatTheReaderIsKnownToLackIsOwedThoughItsRivalIsNotHeld(t *testing.T) {
	sibling := st.Extend(st.After(chain[24]), "fork", 1)[0]
	history := st.History(append([]store.Item{sibling}, chain[36:]...)...)
	if h, _ := position.NewReader(taken(chain...), history, new(position.Memory)).Owed(); h != nil {
		t.Fatalf("block %d is owed, though nothing shows a fork", h.Seq)
	}

	r := position.NewReader(taken(chain...), history, new(position.Memory))
	if !r.Lacks(sibling.Header, []position.Link{{Seq: 32, Lineage: chain[31].Header.Lineage()}}) {
		t.Fatal("the record of the fork does not show that the reader lacks the sibling")
	}
	for name, r := range map[string]*position.Reader{"the same stream": r, "the next": position.NewReader(r.Mark(), history, new(position.Memory))} {
		if h, _ := r.Owed(); h == nil || h.Hash != sibling.Header.Hash {
			t.Fatalf("%s is owed %v", name, h)
		}
		r.Take(sibling.Header, position.NetworkOf(network))
		if h, _ := position.NewReader(r.Mark(), history, new(position.Memory)).Owed(); h != nil {
			t.Errorf("after %s, block %d is owed again", name, h.Seq)
		}
	}
}
