package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/bulk"
	"github.com/larkcast/larkcast/internal/core/bulk/spread"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/judge"
)

func TestAPushIsPendingUntilItsVerdictComesOrIsLate(t *testing.T) {
	t.Parallel()
	for answer, want := range map[judge.Verdict]spread.Verdict{
		judge.Accept: spread.Wanted, judge.Reject: spread.Refused, judge.NotYet: spread.Refused, judge.Pending: spread.Refused,
	} {
		w, verdict := newWorld(t, 2, 1), judge.Pending
		n, h := w.nodes[1], w.sign(0, 1, ident.Hash{}, w.body(100))
		n.Validate = func(*block.Header) judge.Verdict { return verdict }
		if got := n.Owner().Admit(h); got != spread.Pending || n.count("blocks_deferred") > 0 {
			t.Fatalf("before the answer: %v", got)
		}
		verdict = answer
		n.turn(n.VerdictsCame)
		if w.run(time.Millisecond); answer == judge.Pending {
			w.run(bulk.MaxHold)
		}
		if got := n.Owner().Admit(h); got != want {
			t.Errorf("after the answer %v: %v, want %v", answer, got, want)
		}
	}
}
