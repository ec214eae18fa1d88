package peer

import "github.com/larkcast/larkcast/internal/env"

// Upkeep and repair share one budget of unanswered requests. A request takes a token, and its answer gives the token
// back. So sound paths allow a window of requests in each round trip, and paths that lose a share p of them allow
// unansweredPerSecond/p a second. Both thus shrink as loss rises, however many sessions there are, and wherever
// the full link is. See journal/one-budget.md.

const (
	// unansweredPerSecond is how many requests may be lost. More repairs sooner after a burst of loss, and keeps a full link fuller.
	unansweredPerSecond = 5
	// suspectCost is the price of a request to a peer that is suspect already. Its silence says little of the links.
	suspectCost = 0.2
)

// Need is how much a request matters: how many tokens may be out once it has left.
type Need float64

// The needs. Each leaves the higher ones some room.
const (
	// Routine is for a request that no work is waiting for.
	Routine Need = 32
	// Useful is for one that may speed work up, while another way to the same end is open.
	Useful Need = 48
	// Urgent is for one without which work stands still.
	Urgent Need = 64
)

// Budget is one node's tokens. A nil Budget allows everything.
type Budget struct {
	env *env.Env
	out env.Bucket
}

// NewBudget returns the Budget of the node that owns e.
func NewBudget(e *env.Env) *Budget { return &Budget{env: e} }

// Spend takes a token for a request to the peer. If it returns false, the request must wait.
func (p *Peer) Spend(need Need) bool {
	b, cost := p.Budget, float32(1)
	if b == nil {
		return true
	}
	if p.Suspect() {
		cost = suspectCost
	}
	if !b.out.Take(b.env.Now(), float64(cost), unansweredPerSecond, float64(need)) {
		return false
	}
	p.owed = min(p.owed+cost, float32(Urgent))
	return true
}

// Repay gives back the token of a request that the peer has answered. A peer can return no more than was spent on it.
func (p *Peer) Repay() {
	if due := min(p.owed, 1); due > 0 {
		p.owed -= due
		p.Budget.out.Refund(float64(due))
	}
}

// Forgive gives back the tokens of all requests that the peer has left unanswered, since no link has lost them.
func (p *Peer) Forgive() {
	if p.owed > 0 {
		p.Budget.out.Refund(float64(p.owed))
		p.owed = 0
	}
}
