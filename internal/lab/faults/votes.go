package faults

import (
	"math"
	"math/rand/v2"

	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Votes a second, from all voters together.
const (
	// The usual range holds rates with and without a relay set.
	minVotes, maxVotes = 4, 128
	// Votes are gathered from 275 a second, so faults that silence voters also end that and start it again.
	minGatheredVotes, maxGatheredVotes = 320, 480
)

// AddVotes has any share of a drawn trial's first nodes vote for as long as blocks flow. It draws from a
// stream of its own, so the trial's network, blocks and faults stay as they are.
func (t *Trial) AddVotes(load Load) {
	p := t.Plan
	least, most := float64(minVotes), float64(maxVotes)
	if load == Gathered {
		least, most = minGatheredVotes, maxGatheredVotes
	}
	r := rand.New(plan.Source(p.Seed, "fault votes"))
	share, rate := math.Pow(r.Float64(), 2), least*math.Pow(most/least, r.Float64())
	for _, i := range p.Initial() {
		p.Nodes[i].Voter = p.Nodes[i].Voter || r.Float64() < share
	}
	p.Votes.Phases = []plan.Phase{{From: -p.Warmup, Rate: rate}}
	if quiet := storm + longestFault + calm; p.Duration > quiet+silence {
		p.Votes.Phases = append(p.Votes.Phases, plan.Phase{From: quiet}, plan.Phase{From: quiet + silence, Rate: rate})
	}
}

// maxVoteLoad is the most bytes a second of large votes, which the slowest links carry beside their blocks.
const maxVoteLoad = 500_000

// AddLargeVotes gives the votes a size that travels in parts, in half of the trials. It follows AddVotes.
func (t *Trial) AddLargeVotes() {
	if r, v := rand.New(plan.Source(t.Plan.Seed, "fault vote size")), &t.Plan.Votes; r.IntN(2) == 0 {
		least := float64(wire.MaxVoteSize + 1)
		most := min(max(maxVoteLoad/v.Phases[0].Rate, least), wire.MaxLargeVote)
		v.Size = int(least * math.Pow(most/least, r.Float64()))
	}
}

// AddReaders has most nodes read up to two groups of votes, in half of the trials. Without it every node reads all.
func (t *Trial) AddReaders() {
	if r := rand.New(plan.Source(t.Plan.Seed, "fault readers")); r.IntN(2) == 0 {
		t.Plan.Votes.Groups = 4 << r.IntN(4)
		t.Plan.DrawReaders(r, r.Float64()/2, r.IntN(3))
	}
}
