package turnstile

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestReadersEnterOneAtATimeInTheOrderOfTheirComing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var gate Turnstile
		var all sync.WaitGroup
		var order, want []int
		if err := gate.Enter(t.Context()); err != nil {
			t.Fatal(err)
		}
		for i := range 100 {
			want = append(want, i)
			all.Go(func() {
				if gate.Enter(t.Context()) == nil {
					order = append(order, i)
					gate.Leave()
				}
			})
			synctest.Wait()
		}
		if len(order) > 0 {
			t.Fatalf("%v entered beside the first", order)
		}
		gate.Leave()
		if all.Wait(); !slices.Equal(order, want) {
			t.Fatalf("they entered as %v", order)
		}
	})
}

func TestAReaderThatGivesUpTakesNoTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var gate Turnstile
		if err := gate.Enter(t.Context()); err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if err := gate.Pass(ctx); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("a reader that gave up got %v", err)
		}
		gate.Leave()
		if err := gate.Pass(t.Context()); err != nil || gate.waiting.Load() != 0 {
			t.Fatalf("the next got %v, and %d still wait", err, gate.waiting.Load())
		}
	})
}

// Each turn takes a twentieth of a period here, so readers that are never shut out take twenty turns in one.
func TestOnlyACrowdLeavesTheProcessorsIdleForAPartOfTheTime(t *testing.T) {
	const periods, turn = 50, period / 20
	for readers, want := range map[int]time.Duration{1: period, crowd: period, 10 * crowd: open} {
		synctest.Test(t, func(t *testing.T) {
			var gate Turnstile
			var all sync.WaitGroup
			var busy time.Duration
			end := time.Now().Add(periods * period)
			for range readers {
				all.Go(func() {
					for gate.Enter(t.Context()) == nil {
						over := !time.Now().Before(end)
						if !over {
							time.Sleep(turn)
							busy += turn
						}
						if gate.Leave(); over {
							return
						}
					}
				})
			}
			if all.Wait(); busy != periods*want {
				t.Errorf("%d readers were inside for %v of each period, want %v", readers, busy/periods, want)
			}
		})
	}
}
