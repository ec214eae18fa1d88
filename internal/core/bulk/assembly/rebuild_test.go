package assembly_test

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/larkcast/larkcast/internal/core/bulk/assembly"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/shred"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func (s *sample) addStripe(a *assembly.Assembly, stripe int) {
	a.AddProof(s.coded.Prove(s.header, stripe))
	for i, end := a.Layout.Span(stripe); i < end; i++ {
		a.Stage(new(peer.Peer), &wire.Shred{Index: uint16(i), Data: s.coded.Shreds[i]}, nil, nil)
	}
	a.Check()
}

// endTurn fires the timers, and then finishes up to so many jobs.
func (s *sample) endTurn(jobs int) {
	for s.env.FireTimers(); jobs > 0 && len(s.jobs) > 0; jobs-- {
		job := s.jobs[0]
		s.jobs = s.jobs[1:]
		job.Run()
		job.Done()
	}
}

// The disk is given whatever is Final, and is never told to take it back.
func TestWhatIsFinalIsTheBodyInAnyOrderOfStripesAndJobsEvenWithFalseParity(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := newSample(150_000)
		l := s.coded.Layout
		if rapid.Bool().Draw(t, "false parity") {
			s.coded = shred.Commit(l, slices.Concat(s.coded.Shreds[:l.Data], shred.Encode(make([]byte, l.Size), 3).Shreds[l.Data:]))
			s.header.Root = s.coded.Root()
		}
		var a *assembly.Assembly
		final := 0
		check := func() {
			const piece = 5000
			final = 0
			for from := 0; from < l.Size; from += piece {
				if to := min(l.Size, from+piece); a.Final(from, to) {
					if final += to - from; !bytes.Equal(a.Unfinished()[from:to], s.body[from:to]) {
						t.Fatalf("the bytes from %d on are final and wrong", from)
					}
				}
			}
		}
		a = assembly.New(s.header, assembly.Config{
			Env: s.env, Buffer: s.stock.NewBuffer(s.header), Added: func(*peer.Peer, int) {}, Changed: func() {}, Grew: check,
		})
		order := make([]int, l.Stripes())
		for i := range order {
			order[i] = i
		}
		inOrder := rapid.IntRange(0, l.DataStripes()).Draw(t, "in order")
		for _, stripe := range append(order[:inOrder:inOrder], rapid.Permutation(order[inOrder:]).Draw(t, "rest")...) {
			if s.addStripe(a, stripe); rapid.IntRange(0, 5).Draw(t, "turn ends") == 0 {
				s.endTurn(1)
			}
			check()
		}
		s.endTurn(10)
		if s.endTurn(10); a.State() != assembly.Complete || !bytes.Equal(a.Body(), s.body) || final != l.Size {
			t.Fatalf("the state is %d, with %d bytes final", a.State(), final)
		}
	})
}

func TestDataThatParityOvertakesWithinATurnIsNotDecoded(t *testing.T) {
	s := newSample(1_500_000)
	a := s.start()
	last := a.Layout.DataStripes() - 1
	for stripe := range last + 3 {
		if stripe != last {
			s.addStripe(a, stripe)
		}
	}
	if a.State() != assembly.Rebuilding || !a.Uses(last) {
		t.Fatalf("the state is %d", a.State())
	}
	s.addStripe(a, last)
	if s.endTurn(0); len(s.jobs) != 1 || s.jobs[0].Arithmetic.Coded != 0 {
		t.Fatalf("the jobs are %+v", s.jobs)
	}
	if s.endTurn(1); a.State() != assembly.Complete || !bytes.Equal(a.Body(), s.body) {
		t.Error("the block was not rebuilt")
	}
}
