package main

import (
	"slices"
	"testing"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

func TestABlockIsValidOnlyIfItsValidatorsCanBeListed(t *testing.T) {
	key, err := larkcast.Init(t.TempDir())
	nodetest.Must(t, err)
	l := Ledger{Genesis: []larkcast.Key{key}}
	for i, validators := range [][]larkcast.Key{{key}, {key, {2}}, {key, {1}}, slices.Repeat(l.Genesis, larkcast.MaxMembers)} {
		if valid := l.extendedBy(Block{Height: 1, Parent: l.tip(), Validators: validators}); valid != (i == 0) {
			t.Errorf("list %d: valid is %v", i, valid)
		}
	}
}
