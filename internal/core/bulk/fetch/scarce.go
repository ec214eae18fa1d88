package fetch

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/env"
)

// Where many catch up from a few holders, all ask for the oldest block first. Each holder would then send a copy of it, and
// together they would be no faster than one. So a holder that is short of upload is first asked for the blocks that fall to it,
// which are the same for all askers, and they get the others' from each other. See journal/late-arrivals.md.

const (
	// scarceFor is how long a holder counts as short of upload after a refusal.
	scarceFor = 3 * time.Second
	// Beyond fewHolders, each gets too few of the requests to send a whole copy.
	fewHolders = 8
)

func (t *Target) hasFewHolders() bool { return len(t.holders) <= fewHolders }

func (s *source) scarce(now env.Time) bool { return s.busy != 0 && now-s.busy < scarceFor }

// askOld asks for old blocks, and reports whether the pace has room for more. A holder that has run out of its own blocks
// helps with another's from their far end.
func (f *Fetcher) askOld(blocks []*Target, now env.Time) bool {
	full := func(t *Target) bool { return !f.ask(t, now, oldBurst) }
	if slices.ContainsFunc(blocks, (*Target).hasFewHolders) && slices.ContainsFunc(f.active, func(s *source) bool { return s.scarce(now) }) {
		newestFirst := slices.Clone(blocks)
		slices.Reverse(newestFirst)
		for i, order := range [][]*Target{blocks, newestFirst} {
			f.ranks = i + 1
			stopped := slices.ContainsFunc(order, full)
			if f.ranks = 0; stopped {
				return false
			}
		}
	}
	return !slices.ContainsFunc(blocks, full)
}

// leftToOthers reports whether a block falls to other holders than one that is short of upload.
func (f *Fetcher) leftToOthers(t *Target, c *claim, now env.Time) bool {
	if f.ranks == 0 || !c.whole || !c.scarce(now) || !t.hasFewHolders() {
		return false
	}
	ahead, own := 0, t.lot(c)
	for _, other := range t.claims {
		if other.whole && !other.spent() && t.lot(other) < own {
			ahead++
		}
	}
	return ahead >= f.ranks
}

// lot ranks a block's holders by rendezvous hashing, with uplinks for weights. The lowest is first.
func (t *Target) lot(c *claim) float64 {
	draw := rand.NewPCG(uint64(t.Ref), binary.LittleEndian.Uint64(c.peer.Key[:])).Uint64()
	return -math.Log1p(-float64(draw>>11)/(1<<53)) / uplinkOf(c.peer)
}
