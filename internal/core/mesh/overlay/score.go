package overlay

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/route"
	"github.com/larkcast/larkcast/internal/core/mesh/session"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// Claimed uplinks are believed between these bounds.
	slowestKbit, fastestKbit = 5_000, peer.BelievedKbit
	// speedBias below 1 leaves work for nodes of middling speed.
	speedBias = 0.7
	// nearEnough keeps differences between short round trips from counting for much.
	nearEnough = 20 * time.Millisecond
	// A contact in the table counts incumbency times, and up to twice that once it is longLived.
	incumbency = 1.5
	longLived  = 10 * time.Minute
	// crowdedWeight has a crowded node named less often.
	crowdedWeight = 0.1
)

// peakRate is the highest uplink that a node has lately claimed, in kbit/s. The table goes by it. Claims fall whenever
// links are full, and choosing other contacts then would fill them further.
type peakRate float32

func (r *peakRate) note(kbit uint32) { *r = max(*r, peakRate(min(kbit, fastestKbit))) }

// fade lets a tick pass, in which the claim was kbit.
func (r *peakRate) fade(kbit uint32) {
	*r *= peakRate(tickFade)
	r.note(kbit)
}

// bytes returns the rate in bytes a second, as the router would take it.
func (r peakRate) bytes() float64 { return route.Uplink(&peer.Peer{UpKbit: uint32(r)}) }

func speed(upKbit uint32) float32 {
	return float32(math.Pow(float64(min(max(upKbit, slowestKbit), fastestKbit)), speedBias))
}

// luck is a fixed random factor for one node in the eyes of another. The greatest products of luck
// and weight are a weighted sample without replacement (Efraimidis and Spirakis), and the sample
// is the same whenever and in whatever order the candidates are met.
func luck(salt, top uint64) float32 {
	var source rand.PCG
	source.Seed(salt, top)
	source.Uint64()
	return float32(-1 / math.Log((float64(source.Uint64()>>12)+0.5)/(1<<52)))
}

// standing ranks options ahead of any score.
type standing uint8

const (
	unfit standing = iota
	unsettled
	crowded // it has asked this node to prefer others
	sound
)

// option is a candidate for a place in a cell: a contact, or a node that a peer has named.
type option struct {
	contact  *contact
	referral *wire.Contact
	subnet   session.Subnet
	standing standing
	// favour is what experience adds to a score: conduct, age and incumbency.
	favour, speed, luck float32
	rtt                 time.Duration
	score               float32
}

func (c *contact) option(now env.Time) option {
	score := c.Score(now)
	favour := score * score * (1 + min(1, float64(now-c.opened)/float64(longLived)))
	if c.chosen {
		favour *= incumbency
	}
	p := option{contact: c, subnet: c.subnet, standing: sound, favour: float32(favour), speed: speed(uint32(c.uplink)), luck: c.luck, rtt: c.RTT}
	switch {
	case !c.fit(now):
		p.standing = unfit
	case !c.flags.Has(wire.Settled):
		p.standing = unsettled
	case c.flags.Has(wire.Crowded):
		p.standing = crowded
	}
	return p
}

func (cs *cells) referredOption(h *wire.Contact) option {
	worth := cs.classes.Of(h.UpKbit).Worth(cs.env.Now())
	standing := sound
	if worth < minScore {
		standing = unfit
	}
	return option{
		referral: h, subnet: cs.roster.subnetOf(h.Addr), standing: standing, favour: float32(worth * worth),
		speed: speed(h.UpKbit), luck: luck(cs.salt, h.Top), rtt: time.Duration(h.RTTMillis) * time.Millisecond,
	}
}

// fast scores a random sample that is weighted by uplink.
func fast(p *option) float32 { return p.speed * p.luck }

// fastAndNear gives luck less say, because few nodes are both.
func fastAndNear(p *option) float32 {
	delay := float32((p.rtt + nearEnough).Seconds())
	return p.speed * float32(math.Sqrt(float64(p.luck))) / (delay * delay)
}

// anyone ignores claims, so boasting cannot win every place.
func anyone(p *option) float32 { return p.luck * p.favour }

// rank sorts options, best first.
func rank(options []option, score func(*option) float32) {
	for i := range options {
		options[i].score = options[i].favour * score(&options[i])
	}
	slices.SortFunc(options, func(a, b option) int {
		if a.standing != b.standing {
			return cmp.Compare(b.standing, a.standing)
		}
		return cmp.Compare(b.score, a.score)
	})
}

// perSubnet is how many places in one cell a public subnet can take. It never takes all of several.
const perSubnet = 2

// award fills the places from taken up to upTo, of a cell's quota, with the best of the other options, and returns how
// many places are taken then. Those that hold a place are at the front.
func award(options []option, taken, upTo, quota int, score func(*option) float32) int {
	rank(options[taken:], score)
	for i := taken; i < len(options) && taken < upTo; i++ {
		rivals := 0
		for _, p := range options[:taken] {
			if p.subnet != 0 && p.subnet == options[i].subnet {
				rivals++
			}
		}
		if rivals < min(perSubnet, (quota+1)/2) {
			options[taken], options[i] = options[i], options[taken]
			taken++
		}
	}
	return taken
}
