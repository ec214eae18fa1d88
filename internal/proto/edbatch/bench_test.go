//go:build amd64 && !purego

package edbatch

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/larkcast/larkcast/internal/proto/votetest"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const benchVoters = 5000

func report(b *testing.B, each int, unit string) {
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*each), unit)
}

// BenchmarkPlans finds the sizes in planFor.
func BenchmarkPlans(b *testing.B) {
	r := newRig(b)
	good := votetest.Good(benchVoters)
	r.expect(true, largePlan, good)
	for _, size := range []int{1, 10, 20, 30, 40, 64, 128, 192, 256, 600} {
		for _, p := range plans {
			b.Run(fmt.Sprintf("%d/%v", size, p), func(b *testing.B) {
				for at := 0; b.Loop(); at = (at + size) % (benchVoters - size) {
					r.check(p, good[at:at+size])
				}
				report(b, size, "ns/vote")
			})
		}
	}
}

// BenchmarkParts gives the figures that journal/vector-verifier.md sets against the roofline.
func BenchmarkParts(b *testing.B) {
	r := newRig(b)
	w, good := r.workspace, votetest.Good(chunkSize)
	r.expect(true, largePlan, good)
	keys := slices.Clone(w.signers.list[:chunkSize])
	d, f := &w.decoder, fieldFor(chunkSize)
	for _, part := range []struct {
		name  string
		count int
		run   func()
	}{
		{"mul", int(f), func() { f.mul(&d.t, &d.t, &d.u) }},
		{"square", 100 * int(f), func() { f.square(&d.t, &d.t, 100) }},
		{"square alone", 100, func() { field(1).square(&d.t, &d.t, 100) }},
		{"add", 1, func() { asm.addPoints(&w.spare, &w.spare, &w.sum.running, &twoDs[0]) }},
		{"double", 100, func() { asm.doublePoint(&w.spare, 100) }},
		{"hash", lanes, func() { w.hasher.hash(votetest.Domain, good[:lanes]) }},
		{"hash and scalars", chunkSize, func() {
			w.signers.count = 0
			w.setScalars(votetest.Domain, good)
		}},
		{"decode", chunkSize, func() { w.setNonces(good) }},
		{"cached key", chunkSize, func() { w.setKeys(&r.cache, keys) }},
		{"new key", chunkSize, func() { w.setKeys(new(keyCache), keys) }},
		{"fill", 2 * chunkSize * len(largePlan), func() { w.sum.add(w.keys[:], 2*chunkSize) }},
		{"finish", 1, w.sum.finish},
		{"reset", 1, func() { w.sum.reset(largePlan) }},
		{"self-test", 1, func() { selfTest() }},
	} {
		b.Run(part.name, func(b *testing.B) {
			for b.Loop() {
				part.run()
			}
			report(b, part.count, "ns/each")
		})
	}
}

// BenchmarkStorm shows what larger batches gain where 5,000 keys vote as unevenly as in the lab's storm.
func BenchmarkStorm(b *testing.B) {
	r := newRig(b)
	good := votetest.Good(benchVoters)
	r.expect(true, largePlan, good)
	votes := make([]*wire.Vote, 1<<16)
	for i := range votes {
		const skew = 0.8
		least, most := math.Pow(0.5, 1-skew), math.Pow(benchVoters, 1-skew)
		votes[i] = good[int(math.Pow(least+rand.Float64()*(most-least), 1/(1-skew)))]
	}
	for _, size := range []int{512, 1024, 2048, 4096} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			for at := 0; b.Loop(); at = (at + size) % len(votes) {
				r.check(largePlan, votes[at:at+size])
			}
			report(b, size, "ns/vote")
		})
	}
}
