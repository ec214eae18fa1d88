package cometbft

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"github.com/larkcast/larkcast"
)

// maxRound bounds the work of finding a round's proposer. With CometBFT's default timeouts, a height takes days to reach it.
const maxRound = 1000

// chain is what the judges know of consensus, whose own lock is held while the application executes a block.
type chain struct {
	mu      sync.Mutex
	height  int64                  // the one being decided, or 0 before the state is loaded
	sets    [3]*types.ValidatorSet // of the height before, this one and the next
	members map[larkcast.Key]voted // their keys
	past    timeline               // of proposed
}

// voted is the highest heights at which a validator has voted at all, precommitted a block, and cast a vote that was not late.
type voted struct{ atAll, forBlock, inTime int64 }

func keyOf(public crypto.PubKey) (larkcast.Key, bool) {
	if key, ok := public.(ed25519.PubKey); ok && len(key) == ed25519.PubKeySize {
		return larkcast.Key(key), true
	}
	return larkcast.Key{}, false
}

func proposerOf(set *types.ValidatorSet) larkcast.Key {
	key, _ := keyOf(set.GetProposer().PubKey)
	return key
}

// advance tells the judges and Larkcast of the state that consensus has reached.
func (n *Node) advance() error {
	keys := n.chain.enter(n.consensus.GetState())
	if len(keys) > 0 {
		return n.lark.SetMembers(larkcast.Members{Producers: keys, Voters: keys})
	}
	return nil
}

// enter takes over a state, and returns the members if they have changed. CometBFT takes any 32 bytes for a key.
// One that Larkcast would refuse is left out, so that the chain's data cannot end the node.
func (c *chain) enter(s state.State) []larkcast.Key {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.height = max(s.LastBlockHeight+1, s.InitialHeight)
	c.sets = [...]*types.ValidatorSet{s.LastValidators, s.Validators, s.NextValidators}
	before := c.members
	c.members = map[larkcast.Key]voted{}
	for _, set := range c.sets {
		for _, v := range set.Validators {
			if key, ok := keyOf(v.PubKey); ok && larkcast.CheckKey(key) == nil {
				c.members[key] = before[key]
			}
		}
	}
	c.past.reach(c.height - 1)
	if maps.Equal(before, c.members) {
		return nil
	}
	return slices.Collect(maps.Keys(c.members))
}

func (c *chain) current() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.height
}

func (c *chain) sawVote(voter larkcast.Key, height int64, late bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if highest, ok := c.members[voter]; ok {
		if highest.atAll = max(highest.atAll, height); !late {
			highest.inTime = max(highest.inTime, height)
		}
		c.members[voter] = highest
	}
}

// judgeVote also notes a precommit for a block. The inbox would be too late for that, since it waits while a block is executed.
func (c *chain) judgeVote(v larkcast.Vote) larkcast.Verdict {
	if height, ok := heightOfBlockVote(v.Data); ok {
		c.sawBlockVote(v.Voter, height)
	}
	return judgeVote(v)
}

func (c *chain) sawBlockVote(voter larkcast.Key, height int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if highest, ok := c.members[voter]; ok {
		highest.forBlock = max(highest.forBlock, height)
		c.members[voter] = highest
	}
	if height > c.past.top() {
		c.past.reach(c.reached(c.height-1, func(v voted) int64 { return v.forBlock }))
	}
}

// unheard returns the other members of which the broadcast has brought no vote in the last two heights, or only late ones.
func (c *chain) unheard(self larkcast.Key) addresses {
	c.mu.Lock()
	defer c.mu.Unlock()
	silent := addresses{}
	for key, highest := range c.members {
		if key != self && highest.inTime < max(1, c.height-2) {
			silent[[crypto.AddressSize]byte(ed25519.PubKey(key[:]).Address())] = true
		}
	}
	return silent
}

// frontier returns the highest height that this node or over a third of the voting power has reached. So an honest node has.
func (c *chain) frontier() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.reached(c.height, func(v voted) int64 { return v.atAll })
}

// proposed returns the highest height that this node has decided, or at which over a third of the power has precommitted a block.
// Those are locked on it, so no later round makes another. After prevotes one may, with transactions that have come since.
func (c *chain) proposed() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.reached(c.height-1, func(v voted) int64 { return v.forBlock })
}

// proposedAt returns what proposed was at a reading of the clock, or 0 if the node does not remember.
func (c *chain) proposedAt(clock time.Duration) int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.past.at(clock)
}

// reached returns the greater of least and the height of over a third of the power. It is called with mu held.
func (c *chain) reached(least int64, heightOf func(voted) int64) int64 {
	if c.height == 0 {
		return 0
	}
	type claim struct{ height, power int64 }
	var ahead []claim
	for _, v := range c.sets[1].Validators {
		if key, _ := keyOf(v.PubKey); heightOf(c.members[key]) > least {
			ahead = append(ahead, claim{heightOf(c.members[key]), v.VotingPower})
		}
	}
	slices.SortFunc(ahead, func(a, b claim) int { return cmp.Compare(b.height, a.height) })
	var power int64
	for _, a := range ahead {
		if power += a.power; power > c.sets[1].TotalVotingPower()/3 {
			return a.height
		}
	}
	return least
}

// lags reports whether the chain has decided a height beyond the one that this node is at.
func (n *Node) lags() bool { return n.chain.frontier() > n.chain.current()+1 }

// judgeProposal rejects a block that is out of turn. At other heights than its own the node cannot tell, and accepts.
// To defer a height that the chain has not reached would hold up all of the key's later blocks, as after a relaunch.
func (c *chain) judgeProposal(b larkcast.Block) larkcast.Verdict {
	at, ok := parseLabel(b.Label)
	if !ok {
		return larkcast.Reject
	}
	if c.current() == 0 {
		return larkcast.NotYet
	}
	set := c.validators(at.height)
	if set == nil {
		return larkcast.Accept
	}
	for range at.round {
		set.IncrementProposerPriority(1)
	}
	if proposerOf(set) != b.Producer {
		return larkcast.Reject
	}
	return larkcast.Accept
}

// validators returns a copy of a height's set, or nil if that is not at hand.
func (c *chain) validators(height int64) *types.ValidatorSet {
	c.mu.Lock()
	defer c.mu.Unlock()
	if i := height - c.height + 1; i >= 0 && i < int64(len(c.sets)) && !c.sets[i].IsNilOrEmpty() {
		return c.sets[i].Copy()
	}
	return nil
}

func (c *chain) lists(key larkcast.Key) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, ok := c.members[key]
	return ok
}

// waiveQuorum is for a node that has seen two thirds of the voting power decide a block. Larkcast's own quorum counts nodes,
// of which most may be full nodes that stay away. It guards against a number that is signed twice, which consensus does not mind.
func (n *Node) waiveQuorum() {
	if n.lark.Ready() == nil || !hasNote(n.lark, "no_quorum") {
		return
	}
	if err := n.lark.ForceReady(n.ctx); err != nil {
		n.log.Error("Cannot make Larkcast ready", "err", err)
	}
}

// hasNote reports whether a node's status has a note. A closed node has none.
func hasNote(node *larkcast.Node, code string) bool {
	status, _ := node.Status()
	return slices.ContainsFunc(status.Notes, func(note larkcast.Note) bool { return note.Code == code })
}
