package main

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

func TestASiblingsPositionIsNotStoredOverAnOpenProposal(t *testing.T) {
	key := larkcast.Key{1}
	m := nodetest.Running(t, 1)[0]
	v := &Validator{
		Settings: Settings{Node: m.Config}, node: m.Node, timer: time.NewTicker(time.Hour),
		state: state{Ledger: &Ledger{Genesis: []larkcast.Key{m.Key()}}, Positions: map[larkcast.Key]larkcast.Position{}},
	}
	defer v.timer.Stop()
	arrives := func(kind larkcast.EventKind, seq uint64, height int) larkcast.Position {
		at := larkcast.Position{BlockID: larkcast.BlockID{Producer: key, Seq: seq, Hash: larkcast.Hash(nodetest.Random(32))}}
		v.onEvent(larkcast.Event{Kind: kind, Block: larkcast.Block{Label: label(height, 0)}}, []larkcast.Position{at})
		return at
	}
	arrives(larkcast.EventBlock, 1, 1)
	want := arrives(larkcast.EventRejected, 2, 9)
	arrives(larkcast.EventBlock, 3, 2)
	arrives(larkcast.EventSibling, 1, 1)
	nodetest.Must(t, v.commit(Block{Height: 1, Validators: v.Ledger.Genesis}, nil))
	if v.Positions[key] != want {
		t.Errorf("it would resume after %v, want %v", v.Positions[key], want)
	}
}
