package serve

import (
	"maps"
	"math"
	"math/bits"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/session"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// What a node may send on request, in bytes on the wire. The bound on a whole run's upload rests on these.
const (
	// Copies are earned by each saved block, of at least block.LeastCounted bytes each.
	// At beta 1 that and the push would be over beta + 2, so it is minCopies.
	Copies, minCopies = 2, 1.5
	// Trickle is earned each second.
	Trickle = 64 << 10
	// A start brings Start, and 1/StoreShare of what the store holds, besides the balance that
	// was recorded (balance.go). Reserve is the part of the bucket that is kept from catch-up.
	Start      = 8 << 20
	Reserve    = 6 << 20
	StoreShare = 4
)

// Tuning of the budget.
const (
	// halfLife is how soon an asker's use is forgotten. Longer leaves more standing for newcomers during a
	// flood, and holds a lone joiner to half of the balance for longer.
	halfLife = 5 * time.Minute
	// favourHalfLife is the same for the use of favour. It is short, so that one peer may have all that its live blocks lack.
	favourHalfLife = 10 * time.Second
	// 1/favourShare of the income may go as favour. More feeds more working peers amid a flood, and leaves less for catch-up.
	favourShare = 4
	// maxTokens is two copies of an hour of the reference chain. More would serve more joiners at once,
	// and let a flood run at the uplink's rate for longer.
	maxTokens = 4 << 30
	// With fewer other nodes that can serve, delivery comes first and there is no cap.
	minServers = 4
	// Where askers outnumber servers, a block earns at least so many copies for each asker that falls to this node.
	copiesPerAsker = 1.25
	// Askers whose recent use is within a factor of two share a tier of the queue. The first goes up to
	// tierBytes, which is more than live repair takes.
	tiers, tierBytes = 16, 4 << 20
)

// The parts of the bucket. Live repair spends the reserve first; catch-up never touches it.
const (
	general = iota
	reserve
	// favour holds no bytes of its own. It is how much of the general pool may go, beyond their shares, to the live
	// repair of peers that work. An even share is too little for that where most askers do nothing but ask.
	favour
	pools
)

// budget is one token bucket, shared out by dynamic thresholds: an asker may have more of a pool only while
// its recent use of it, with its subnet's, is below what is left. So those who take most are refused first,
// greedy subnets settle at equal rates whatever their number of identities, so do the peers of one subnet,
// and a newcomer always finds as much left as each of them has had lately.
type budget struct {
	tokens [pools]float64
	// advance is how far the general pool may be overdrawn: what the blocks that are arriving will earn, and the arrears.
	// Nodes that catch up together must serve each other before any of them has saved anything.
	advance float64
	at      env.Time
	demand  float64
	// stored is the bytes of the node's blocks, and copies what they have earned in the mean.
	stored, copies float64
	peers          map[*peer.Peer]*account
	subnets        map[session.Subnet]*usage
}

// usage is the bytes granted lately.
type usage [pools]float64

func (u *usage) sum() float64 { return u[general] + u[reserve] + u[favour] }

// fade reports whether the use is as good as forgotten.
func (u *usage) fade(by [pools]float64) bool {
	for pool := range u {
		u[pool] *= by[pool]
	}
	return u.sum() < block.MaxShred
}

type account struct {
	peer     *peer.Peer
	own      usage
	subnet   *usage // or own, at an address that is not public
	requests env.Bucket
	seeks    int // that wait
	waiting  int // its part of Server.waiting
}

func newBudget(now env.Time, balance float64) budget {
	return budget{
		tokens: [pools]float64{general: balance, reserve: Reserve}, at: now, copies: Copies,
		peers: map[*peer.Peer]*account{}, subnets: map[session.Subnet]*usage{},
	}
}

func (b *budget) account(p *peer.Peer) *account {
	a, subnet := b.peers[p], session.SubnetOf(p.Addr)
	if a == nil {
		a = &account{peer: p}
		b.peers[p] = a
	}
	if a.subnet = b.subnets[subnet]; subnet == 0 {
		a.subnet = &a.own
	} else if a.subnet == nil {
		a.subnet = new(usage)
		b.subnets[subnet] = a.subnet
	}
	return a
}

func (a *account) tier() int {
	return min(bits.Len(uint((a.own.sum()+a.subnet.sum())/tierBytes)), tiers-1)
}

// share returns the most that an asker may have of a pool now: each byte both leaves the pool and adds
// to the use, which is the mean of its own and its subnet's.
func (b *budget) share(a *account, pool int) float64 {
	left := b.tokens[pool]
	if pool == general {
		left += b.advance
	}
	return max(0, left-(a.own[pool]+a.subnet[pool])/2) / 2
}

// favoured returns the most that an asker may have for live repair beyond its shares. Together they leave half of the general pool.
func (b *budget) favoured(a *account) float64 {
	if !a.peer.Works() {
		return 0
	}
	beyondShare := (b.tokens[general]+b.advance)/2 - b.share(a, general)
	return max(0, min(b.share(a, favour), beyondShare))
}

func (b *budget) allowance(a *account, class wire.Class) int {
	bytes := b.share(a, general)
	if math.IsInf(b.demand, 1) {
		return math.MaxInt32
	} else if class == wire.Repair {
		bytes += b.share(a, reserve) + b.favoured(a)
	}
	return int(min(bytes, math.MaxInt32))
}

func (b *budget) spend(a *account, class wire.Class, bytes int) {
	var taken usage
	if class == wire.Repair {
		taken[reserve] = min(float64(bytes), b.share(a, reserve))
		beyondShares := float64(bytes) - taken[reserve] - b.share(a, general)
		taken[favour] = min(max(0, beyondShares), b.favoured(a))
	}
	taken[general] = float64(bytes) - taken[reserve] - taken[favour]
	b.draw(general, taken[favour])
	for pool, n := range taken {
		b.draw(pool, n)
		if a.own[pool] += n; a.subnet != &a.own {
			a.subnet[pool] += n
		}
	}
}

func (b *budget) draw(pool int, bytes float64) {
	b.tokens[pool] = max(b.tokens[pool]-bytes, min(b.tokens[pool], -b.advance))
}

// add gives the reserve no more than half, so that a flood of live requests cannot stop catch-up.
func (b *budget) add(bytes float64) {
	reserved := min(bytes/2, Reserve-b.tokens[reserve])
	b.tokens[reserve] += reserved
	b.tokens[general] = min(b.tokens[general]+bytes-reserved, maxTokens)
	b.tokens[favour] = min(b.tokens[favour]+bytes/favourShare, Reserve)
}

func (b *budget) earn(h *block.Header) {
	copies := float64(Copies)
	if h.Beta == 1 {
		copies = minCopies
	}
	if !math.IsInf(b.demand, 1) {
		copies = max(copies, copiesPerAsker*b.demand)
	}
	size := float64(max(h.Size, block.LeastCounted))
	b.copies += (max(copies, Copies) - b.copies) * size / (b.stored + size)
	b.add(copies * size)
}

// arrears returns how much more the stored blocks would have earned at today's demand. Askers that come later need them too.
func (b *budget) arrears() float64 {
	if math.IsInf(b.demand, 1) {
		return 0
	}
	return max(0, copiesPerAsker*b.demand-b.copies) * b.stored
}

// payArrears covers an overdraft. They are not paid ahead, since demand may be high for only a moment.
func (b *budget) payArrears() {
	if paid := min(-b.tokens[general], b.arrears()); paid > 0 {
		b.tokens[general] += paid
		b.copies += paid / b.stored
	}
}

func (b *budget) tick(now env.Time, demand float64) {
	b.payArrears()
	b.add((now - b.at).Seconds() * Trickle)
	left := func(half time.Duration) float64 { return math.Exp2(-float64(now-b.at) / float64(half)) }
	decay := [pools]float64{general: left(halfLife), reserve: left(halfLife), favour: left(favourHalfLife)}
	b.at, b.demand = now, demand
	maps.DeleteFunc(b.subnets, func(_ session.Subnet, u *usage) bool { return u.fade(decay) })
	maps.DeleteFunc(b.peers, func(p *peer.Peer, a *account) bool {
		a.own.fade(decay)
		return p.Gone
	})
}

// demand returns how many askers fall to each server of the neighbourhood, or infinity if the whole table
// has too few servers. Those behind NAT count once for each public subnet, since identities cost nothing,
// and not at all if they have links: then they earn copies themselves, and serve each other.
func (s *Server) demand() float64 {
	serves := func(p *peer.Peer) bool { return p.Reachable && !p.Gone && !p.Suspect() }
	known := 0
	for _, p := range s.Table.Within(ident.Subtree{}) {
		if serves(p) {
			known++
		}
	}
	if known < minServers {
		return math.Inf(1)
	}
	servers, others, subnets := 1, 0, map[session.Subnet]bool{}
	for _, p := range s.Table.Within(s.Self.Subtree(s.Table.Depth())) {
		switch subnet := session.SubnetOf(p.Addr); {
		case serves(p):
			servers++
		case !canServe(p) && (subnet == 0 || !subnets[subnet]):
			others, subnets[subnet] = others+1, true
		}
	}
	return float64(servers+others) / float64(servers)
}

// canServe reports whether other nodes behind NAT can pull from a peer.
func canServe(p *peer.Peer) bool { return p.Reachable || len(p.Links) > 0 }
