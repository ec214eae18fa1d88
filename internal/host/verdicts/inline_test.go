package verdicts

import (
	"testing"
	"testing/synctest"

	"github.com/larkcast/larkcast/internal/proto/judge"
)

func TestAnInlineJudgeThatHangsGetsNoSecondCallAndKeepsItsVerdict(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		answers := make(chan judge.Verdict, 2)
		in := NewInline(func(int) judge.Verdict { return <-answers })
		if in.Ask(1) != judge.Pending || in.Ask(2) != judge.Pending || in.Fault() == nil {
			t.Fatal("it does not wait for the judge")
		}
		answers <- judge.Reject
		answers <- judge.Accept
		synctest.Wait()
		if second, first := in.Ask(2), in.Ask(1); first != judge.Reject || second != judge.Accept || in.Fault() != nil {
			t.Errorf("the verdicts are %d and %d", first, second)
		}
	})
}

func BenchmarkInline(b *testing.B) {
	in := NewInline(func(int) judge.Verdict { return judge.Accept })
	for b.Loop() {
		in.Ask(1)
	}
}
