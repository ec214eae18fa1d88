package chain

import (
	"errors"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/storage/store"
)

const (
	// A producer may be ownBurst ahead of its rate limits. Other nodes allow more, since the network
	// bunches blocks up.
	ownBurst  = 4 * time.Second
	liveBurst = 10 * time.Second
	// historyBurst is the most that there can be to catch up.
	historyBurst = 2 * time.Hour
	// replayedBlocks bounds the held blocks from which a start works out what a producer had used.
	replayedBlocks = 4096
	// limitedFor is how long a producer counts as limited after a refusal. It outlasts the pauses
	// between a node's attempts, or readiness would come and go.
	limitedFor = 30 * time.Second
	// fullPruneEvery is the period of pruning while the disk refuses blocks. Pruning also finds room that others have made.
	fullPruneEvery = 2 * time.Second
)

// Limit says why a producer's blocks wait.
type Limit string

// The limits.
const (
	OverRate  Limit = "rate"
	OverShare Limit = "share"
)

// Limited is a producer whose blocks this node has lately refused.
type Limited struct {
	Producer ident.Key
	Limit    Limit
}

// usage is what one producer takes of this node.
type usage struct {
	// pushed bounds the bursts that the node relays. saved bounds all its blocks, however they come,
	// and keeps what was not used while the node ran: a partition may have held those blocks back.
	pushed, saved allowance
	// missed is the time before this run that saved may use too, and mayMiss the most that it can be.
	missed  allowance
	mayMiss *allowance
	unsaved int // bytes that wait for the disk

	limit     Limit
	limitedAt env.Time
	roomy     bool // the store had room for others at the last refusal for the share
}

// allowance is the times up to which a producer has used its two rates.
type allowance struct{ blocks, bytes env.Time }

// price returns how much of each rate a block uses.
func price(size uint32, limits network.Limits) allowance {
	seconds := func(s float64) env.Time { return env.Time(min(s, 1e9) * float64(time.Second)) }
	return allowance{seconds(1 / limits.BlocksPerSecond), seconds(float64(size) / limits.BlockBytesPerSecond)}
}

// since returns the allowance without what was left unused before a time.
func (a allowance) since(t env.Time) allowance { return a.atLeast(allowance{t, t}) }

func (a allowance) atLeast(b allowance) allowance {
	return allowance{max(a.blocks, b.blocks), max(a.bytes, b.bytes)}
}

func (a allowance) plus(b allowance) allowance {
	return allowance{a.blocks + b.blocks, a.bytes + b.bytes}
}
func (a allowance) minus(b allowance) allowance {
	return allowance{a.blocks - b.blocks, a.bytes - b.bytes}
}

// within reports whether the allowance is at most a burst ahead. ownBurst always fits the largest block.
func (a allowance) within(now env.Time, limits network.Limits, burst time.Duration) bool {
	largest := price(block.MaxSize, limits)
	fits := func(used, least env.Time) bool {
		return float64(used-now) <= float64(max(ownBurst, least))*float64(burst)/float64(ownBurst)
	}
	return fits(a.blocks, largest.blocks) && fits(a.bytes, largest.bytes)
}

// after returns the allowance after one more block, and whether there was enough. It saves nothing up.
func (a allowance) after(now env.Time, size uint32, limits network.Limits, burst time.Duration) (allowance, bool) {
	a = a.since(now).plus(price(size, limits))
	return a, a.within(now, limits, burst)
}

// quote returns a producer's usage after a new header, what saved was charged for it, and the limit
// that forbids it, if any. It changes nothing, since the signature has yet to be checked.
func (c *Chain) quote(l *log, h *block.Header, pushed bool) (u usage, charged allowance, over Limit) {
	u, now, limits := l.usage, c.Env.Now(), c.Network.Limits
	if pushed {
		var ok bool
		if u.pushed, ok = u.pushed.after(now, h.Size, limits, liveBurst); !ok {
			return u, charged, OverRate
		}
	}
	// What was left unused is kept for historyBurst, be it of this run, of the time before or of a sleep.
	missed := u.missed.plus(allowance{c.readiness.slept, c.readiness.slept})
	oldest := missed.plus(allowance{now - historyBurst, now - historyBurst})
	charged = price(h.Size, limits)
	u.saved = u.saved.since(c.saver.started).atLeast(oldest).plus(charged)
	if !u.saved.minus(missed).within(now, limits, liveBurst) {
		return u, charged, OverRate
	}
	// On a disk that is full for everybody, blocks are still relayed, and wait in memory.
	if errors.Is(c.Store.Room(h, int64(u.unsaved)), store.ErrShare) {
		return u, charged, OverShare
	}
	return u, charged, ""
}

// allowMissed gives a starting node room to catch up on a producer, back to a block that a peer calls so old.
// The age is the peer's word, so the room ends where the node's own blocks show that it was still there.
// Being unready thus lifts no limit: only time that the node has really missed does.
func (c *Chain) allowMissed(l *log, age time.Duration) {
	before := age - (c.Env.Now() - c.saver.started)
	if !c.starting() || before <= 0 {
		return
	}
	if l.mayMiss == nil {
		started := allowance{c.saver.started, c.saver.started}
		l.mayMiss = new(started.minus(c.usedByHeld(l)))
	}
	l.missed = l.missed.atLeast(allowance{min(before, l.mayMiss.blocks), min(before, l.mayMiss.bytes)})
}

// usedByHeld returns the allowance that a producer's latest held blocks used, each at the time of its publishing.
// Those above a hole count by their size alone, since the time of the hole is still to be caught up on.
func (c *Chain) usedByHeld(l *log) allowance {
	now := c.Env.Now()
	used := allowance{now - historyBurst, now - historyBurst}
	for _, h := range c.Store.Between(l.key, l.through-min(l.through, replayedBlocks), min(l.top, l.through+replayedBlocks)) {
		if h.Seq <= l.through {
			age, _ := c.Store.Age(h, now)
			used = used.since(now - age - c.Store.Downtime(h))
		}
		used = used.plus(price(h.Size, c.Network.Limits))
	}
	return used
}

// limited returns the limit for which a producer's blocks have lately been refused, or "".
func (c *Chain) limited(l *log) Limit {
	if c.Env.Now()-l.limitedAt >= limitedFor {
		return ""
	}
	return l.limit
}

// greedy reports whether a producer is over its limits by its own doing, so that its blocks must not keep the
// node from being ready. On a disk that is nearly full every producer is over its share.
func (c *Chain) greedy(l *log) bool {
	limit := c.limited(l)
	return c.publisher(l.key) == nil && (limit == OverRate || limit == OverShare && l.roomy)
}

// refusing reports whether a producer's blocks are being refused for a limit right now.
func (c *Chain) refusing(l *log, limit Limit) bool {
	return l.limit == limit && c.Env.Now()-l.limitedAt <= 2*time.Second
}

// noteLimited takes note that a genuine header was refused.
func (c *Chain) noteLimited(l *log, h *block.Header, limit Limit) {
	if l.limit == "" {
		c.saver.limited = append(c.saver.limited, l)
	}
	l.limit, l.limitedAt = limit, c.Env.Now()
	if limit == OverShare {
		l.roomy = c.Store.Roomy(h)
		c.pruneSoon()
	}
}

// Limited returns the producers whose blocks wait for a limit.
func (c *Chain) Limited() (all []Limited) {
	c.saver.limited = slices.DeleteFunc(c.saver.limited, func(l *log) bool {
		if l.unlisted || c.limited(l) == "" {
			l.limit = ""
			return true
		}
		all = append(all, Limited{l.key, l.limit})
		return false
	})
	return all
}

// shareDisk tells the store who shares it, and has it free what keys that have left the list took.
func (c *Chain) shareDisk() {
	n, retired := c.Network, map[ident.Key]bool{}
	for _, r := range n.Retired {
		retired[r.Key] = true
	}
	for _, l := range c.saver.limited {
		if c.limited(l) != "" && !n.IsProducer(l.key) {
			c.Store.NoteGreedy(l.key)
		}
	}
	if c.Store.SetProducers(len(n.Producers), func(key ident.Key) bool { return retired[key] || n.IsProducer(key) }) {
		c.pruneSoon()
	}
	c.dropQueued(func(w *want) bool { return w.log.unlisted })
}

// pruneSoon brings the next pruning forward.
func (c *Chain) pruneSoon() {
	c.pruned = min(c.pruned, c.Env.Now()-pruneEvery+fullPruneEvery)
}
