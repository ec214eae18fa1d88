package known_test

import (
	"testing"

	"github.com/larkcast/larkcast/internal/core/bulk/known"
	"github.com/larkcast/larkcast/internal/proto/listing"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

var outline = &wire.Outline{Least: 100, Unpooled: 1100}

func TestANodeExpectsAtLeastWhatItLastNeededAndSeldomSaysSo(t *testing.T) {
	f := known.NewFinder(nil, struct{ listing.Pool }{}, nil)
	for i, step := range []struct {
		needs int
		news  bool
	}{{150, true}, {160, false}, {130, false}, {170, false}, {500, true}, {150, false}, {1100, true}} {
		if news := f.Learn(outline, step.needs); news != step.news || known.Expected(outline, f.Holds()) < step.needs {
			t.Fatalf("after block %d it expects %d, and tells: %v", i, known.Expected(outline, f.Holds()), news)
		}
	}
	for range 15 {
		f.Learn(outline, 150)
	}
	if got := known.Expected(outline, f.Holds()); got > 300 {
		t.Errorf("long after a bad block it still expects %d", got)
	}
}

func TestANodeWithNoPoolExpectsEverything(t *testing.T) {
	f := known.NewFinder(nil, nil, nil)
	if f.Learn(outline, 150) || known.Expected(outline, f.Holds()) != 1100 || known.Reads(outline, f.Holds(), 1100) {
		t.Errorf("its holding is %d", f.Holds())
	}
}
