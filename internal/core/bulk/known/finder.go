// Package known gives a block a head start: it collects the list that comes with a push, looks up its spans in the node's
// pool, and learns how much the node usually holds.
//
// Invariants:
//   - The pool is called only in jobs, and no block waits for its answer.
//   - No peer is blamed for what a list or the pool says.
package known

import (
	"math"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/listing"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// maxLookups bounds the jobs that have not returned, and so what a pool that hangs can hold on to.
	maxLookups = 4
	// A node expects to lack lackFactor times the most that it has of late, and lackMargin more. Less costs round trips, and more upload.
	lackFactor, lackMargin = 1.25, 0.05
	// lackDecay is how far that most falls towards each lower lack.
	lackDecay = 0.25
	// All neighbours must hear of a change, so a node expects to hold more only once that spares worthTelling of its lack.
	worthTelling = 0.3
)

// Finder is one node's use of its pool.
type Finder struct {
	env     *env.Env
	pool    listing.Pool // or nil
	hints   Hints        // or nil
	lookups int
	// peak is the most of a block's listed transactions that the node has lacked of late, or negative before the first.
	peak  float64
	holds wire.Holding
}

// NewFinder returns the Finder of a pool and of hints. Either may be nil.
func NewFinder(e *env.Env, pool listing.Pool, hints Hints) *Finder {
	f := &Finder{env: e, pool: pool, hints: hints, peak: -1}
	if pool != nil {
		f.holds = wire.HoldsNone
	}
	return f
}

// Holds returns what the node expects of the next block.
func (f *Finder) Holds() wire.Holding { return f.holds }

// Learn takes how many shreds the node turned out to need of a block, and reports whether Holds has changed.
func (f *Finder) Learn(o *wire.Outline, shreds int) (changed bool) {
	if f.pool == nil || o.Unpooled == o.Least {
		return false
	}
	lack := min(max(float64(shreds-int(o.Least))/float64(o.Unpooled-o.Least), 0), 1)
	f.peak = max(lack, f.peak+(lack-f.peak)*lackDecay)
	before, expected := f.holds, min(1, f.peak*lackFactor+lackMargin)
	if told := lackOf(f.holds); lack > told || expected < told*(1-worthTelling) {
		f.holds = wire.HoldsNone + wire.Holding((1-expected)*float64(wire.HoldsAll-wire.HoldsNone))
	}
	return f.holds != before
}

func lackOf(h wire.Holding) float64 {
	return min(1, float64(wire.HoldsAll-h)/float64(wire.HoldsAll-wire.HoldsNone))
}

// Expected returns how many shreds of a block a node should need, by what it expects to hold.
func Expected(o *wire.Outline, h wire.Holding) int {
	return int(o.Least) + int(math.Ceil(lackOf(h)*float64(o.Unpooled-o.Least)))
}

// Reads reports whether a node has a use for a block's list.
func Reads(o *wire.Outline, h wire.Holding, dataShreds int) bool {
	return h != wire.NoPool || int(o.Unpooled) < dataShreds
}
