package log

import (
	"errors"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/storage/store"
)

const (
	// A producer may be OwnBurst ahead of its rate limits. Other nodes allow more, since the network
	// bunches blocks up.
	OwnBurst  = 4 * time.Second
	LiveBurst = 10 * time.Second
	// replayedBlocks bounds the held blocks from which an initial sync works out what a producer had used.
	replayedBlocks = 4096
	// limitedFor is how long a producer counts as limited after a refusal. It outlasts the pauses
	// between a node's attempts, or readiness would come and go.
	limitedFor = 30 * time.Second
)

// Usage is what one producer takes of this node.
type Usage struct {
	// pushed bounds the bursts that the node relays. saved bounds all its blocks, however they come,
	// and keeps what was not used while the node ran: a partition may have held those blocks back.
	pushed, saved Allowance
	// missed is the time before this run that saved may use too. mayMiss is the most that peers can make it,
	// or nil until the producer's first header of this run.
	missed  Allowance
	mayMiss *Allowance
	// found is how far the history went when the node first met it in this run, or zero. The node has not seen
	// those blocks being published, so they may be of any time that it has missed, whatever ages they are given.
	found uint64
	// backlog is the number up to which blocks need no room, since most peers held them when the node met them.
	backlog uint64
	refused uint64 // the highest number that was refused for a limit

	limit        Limit
	limitedAt    env.Time
	limitedSince env.Time // the first of the refusals that have followed each other within limitedFor
	pardoned     bool     // the room has grown since the last refusal
	outgrown     bool     // at the last refusal for the share, the store was not nearly full and had been pruned
	roomy        bool     // and it had room for several such blocks
}

// Quote returns a producer's usage after a new header, what saved was charged for it, and the limit
// that forbids it, if any. It spends nothing, since the signature has yet to be checked.
// unsaved is the producer's bytes that wait for the disk.
//
// A block below the base is free: a stream has asked for it, and it is of no time that the allowance covers.
func (lm *Limiter) Quote(l *Log, h *block.Header, age time.Duration, unsaved int) (u Usage, charged Allowance, over Limit) {
	use := lm.usages.Of(l)
	lm.measureAbsence(l)
	u = *use
	if h.Seq >= l.Base {
		charged = Price(h.Size, lm.node.Network.Limits)
		lm.allowFound(l, &u, h.Seq, charged)
		switch fits, usesBurst := lm.chargeSaved(&u, charged); {
		case usesBurst && lm.inBacklog(l, h.Seq):
			// Most peers took it within the limits of its time. Ages can be too low, and limits can have been
			// lowered since. The burst is left for live blocks, since a producer at its limit never pays it back.
			u, charged = *use, Allowance{}
			if !fits {
				u.pardon()
			}
		case !fits:
			return u, charged, OverRate
		}
	}
	// On a disk that is full for everybody, blocks are still relayed, and wait in memory.
	if errors.Is(lm.node.Store.Room(h, lm.node.Now()-age, int64(unsaved)), store.ErrShare) {
		return u, charged, OverShare
	}
	return u, charged, ""
}

// allowFound adds as much missed time to a usage as a block needs, if the block was there when the node met the history.
// That gives a greedy key no more than it could take by calling its blocks old.
func (lm *Limiter) allowFound(l *Log, u *Usage, seq uint64, price Allowance) {
	if u.found == 0 {
		u.found = max(seq, lm.heads.HighestClaimed(l))
	}
	if now := lm.node.Now(); seq <= u.found {
		needed := u.saved.since(lm.node.Started).plus(price).minus(Allowance{now, now})
		u.missed = u.missed.AtLeast(needed.atMost(*u.mayMiss))
	}
}

// chargeSaved adds a block's price to a usage, and reports whether there was room for it, and whether
// the usage is then ahead of the rate.
func (lm *Limiter) chargeSaved(u *Usage, price Allowance) (fits, usesBurst bool) {
	now := lm.node.Now()
	// What was left unused is kept for the longest history, be it of this run, of the time before or of a sleep.
	missed := u.missed.plus(Allowance{lm.node.Slept(), lm.node.Slept()})
	oldest := missed.plus(lm.oldestAllowance())
	u.saved = u.saved.since(lm.node.Started).AtLeast(oldest).plus(price)
	used := u.saved.minus(missed)
	return used.within(now, price, lm.node.Network.Limits, LiveBurst), !used.within(now, price, lm.node.Network.Limits, 0)
}

// oldestAllowance is where the most that there can be to catch up begins.
func (lm *Limiter) oldestAllowance() Allowance {
	oldest := lm.node.Now() - lm.node.Network.LongestHistory()
	return Allowance{oldest, oldest}
}

// ChargePush adds a pushed block to a usage, and reports whether the node may relay it. Anybody can push
// an old header again, so a refusal says nothing of the producer.
func (lm *Limiter) ChargePush(u *Usage, h *block.Header) (ok bool) {
	u.pushed, ok = u.pushed.After(lm.node.Now(), h.Size, lm.node.Network.Limits, LiveBurst)
	return ok
}

// inBacklog reports whether most peers held a number when the node met it. Blocks that they took while
// the node was refusing the producer are no backlog: those peers only have more room.
func (lm *Limiter) inBacklog(l *Log, seq uint64) bool {
	use := lm.usages.Of(l)
	now := lm.node.Now()
	refusing := use.limit != "" && now-use.limitedAt < limitedFor && now-use.limitedSince > AnswerWait
	if seq > use.backlog && lm.node.Sync.Informed() && (lm.node.Sync.Starting() || !refusing) {
		use.backlog = max(use.backlog, lm.heads.HeldByMost(l))
	}
	return l.Through < seq && seq <= use.backlog
}

// pardon withdraws a refusal for the rate, because it was made before the node knew how much time it had missed.
func (u *Usage) pardon() {
	if u.limit == OverRate {
		u.pardoned = true
	}
}

// AllowMissed gives the node room to catch up on a producer, back to a block that a peer calls so old.
// The age is the peer's word, so the room ends where the node's own blocks show that it was still there.
// Only time that the node has really missed lifts a limit, and it does so whenever the node meets the blocks.
func (lm *Limiter) AllowMissed(l *Log, age time.Duration) {
	use := lm.usages.Of(l)
	before := age - (lm.node.Now() - lm.node.Started)
	if before <= 0 {
		return
	}
	lm.measureAbsence(l)
	missed := use.missed.AtLeast(Allowance{before, before}.atMost(*use.mayMiss))
	if missed != use.missed {
		use.missed = missed
		use.pardon()
	}
}

// measureAbsence works out how much time the node can have missed of a producer. It must do so before it
// saves any block in this run, or that block would be charged twice.
//
// If the node knows when its own last block was published, it has missed all of that, whatever ages peers give.
func (lm *Limiter) measureAbsence(l *Log) {
	use := lm.usages.Of(l)
	if use.mayMiss != nil {
		return
	}
	started := Allowance{lm.node.Started, lm.node.Started}
	use.mayMiss = new(started.minus(lm.usedByHeld(l)))
	for _, h := range lm.node.Store.Headers(l.Key, l.Through) {
		if _, known := lm.node.PublishedHeld(h); known {
			use.missed = use.missed.AtLeast(*use.mayMiss)
		}
	}
}

// usedByHeld returns the allowance that a producer's latest held blocks used, each at the time of its publishing.
// Those above a hole count by their size alone, since the time of the hole is still to be caught up on.
// One of unknown age may be older than any allowance, and does not count.
func (lm *Limiter) usedByHeld(l *Log) Allowance {
	used := lm.oldestAllowance()
	for _, h := range lm.node.Store.Between(l.Key, l.Through-min(l.Through, replayedBlocks), min(l.Top, l.Through+replayedBlocks)) {
		published, known := lm.node.PublishedHeld(h)
		if !known {
			continue
		}
		if h.Seq <= l.Through {
			used = used.since(published)
		}
		used = used.plus(Price(h.Size, lm.node.Network.Limits))
	}
	return used
}

// Commit spends what Quote has returned.
func (lm *Limiter) Commit(l *Log, u Usage) { *lm.usages.Of(l) = u }

// Refund gives back what was charged for a block that is not on disk after all.
func (lm *Limiter) Refund(l *Log, charged Allowance) {
	u := lm.usages.Of(l)
	u.saved = u.saved.minus(charged)
}

// UsedByOwn returns how much of its rates a key that signs here has used in earlier runs and on other nodes.
func (lm *Limiter) UsedByOwn(l *Log) Allowance {
	now, limits := lm.node.Now(), lm.node.Network.Limits
	// Peers' ages can be too low, and the key cannot have been further ahead than its own burst.
	most := Allowance{now, now}.plus(Price(block.MaxSize, limits).since(OwnBurst))
	return lm.usedByHeld(l).atMost(most)
}

// Reprice runs when the limits change.
func (lm *Limiter) Reprice(old, next network.Limits) {
	now := lm.node.Now()
	for u := range lm.usages.All() {
		missed := u.missed.plus(Allowance{lm.node.Slept(), lm.node.Slept()})
		u.pushed = u.pushed.Repriced(now, old, next)
		u.saved = u.saved.minus(missed).Repriced(now, old, next).plus(missed)
	}
}
