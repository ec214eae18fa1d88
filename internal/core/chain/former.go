package chain

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// ending is where the history of a former producer ends. Nobody says where, and nothing in a block proves when it
// was signed. So the end is the highest number that has one of these for it:
//
//   - The node knew of it when the key was removed.
//   - Most peers hold it, or have evicted it.
//   - The node knows nothing of the key, and most of the peers that do hold it, which are as many as confirm a block.
//   - One witness holds it. It may have been confirmed behind a partition, by replicas of which the others have died.
//
// The last is open to a removed key with one accomplice, so it has a deadline and a ceiling. Until that
// deadline a witness also brings in another version of a number that is held.
type ending struct {
	end    uint64
	endTip uint32 // the fingerprint of the version at end, or zero
	// endInDoubt says that most peers that have answered go further, and that others have yet to answer.
	endInDoubt bool

	// Witnesses count until deadline, and for numbers up to ceiling.
	deadline env.Time
	ceiling  uint64

	siblings    []*attested
	holdersSeen int // the most holders for which all contacts have been asked; see medianOfHolders
}

// removal is when a key left the list of producers.
type removal struct {
	key ident.Key
	at  env.Time
}

// noteRemovals remembers the producers that a new list lacks. At a start it takes the removal to be now for the
// former ones that were removed lately, or of which it still holds blocks. If the store has recorded their
// removal, recallEnding corrects that.
func (c *Chain) noteRemovals(next *network.Network) {
	ps, now := &c.producers, c.Env.Now()
	note := func(key ident.Key) { ps.removed[wire.ProducerOf(key)] = removal{key, now} }
	if ps.removed == nil {
		ps.removed = map[wire.Producer]removal{}
		for _, key := range next.Former {
			if c.Store.Count(key) > 0 {
				note(key)
			}
		}
		for _, key := range c.RemovedLately {
			note(key)
		}
	}
	for name, r := range ps.removed {
		if now-r.at > c.Store.Window() {
			delete(ps.removed, name)
		}
	}
	for _, key := range c.Network.Producers {
		if !next.IsProducer(key) {
			note(key)
		}
	}
}

// newEnding returns the ending of a producer that has just become a former one, or whose log is new.
func (c *Chain) newEnding(l *log) (e ending) {
	unseen := c.Store.Window() // the time in which it may have published blocks that are still owed
	if latest := c.latest(l); latest != nil {
		e.end = latest.Seq
	}
	e.end = max(e.end, c.Store.EvictedElsewhere(l.key))
	for _, h := range c.Store.Versions(l.key, c.Store.Head(l.key)) {
		age, _ := c.Store.Age(h, c.Env.Now())
		unseen = min(unseen, age+c.Store.Downtime(h))
	}
	if len(l.wants) > 0 {
		e.end = max(e.end, l.wants[len(l.wants)-1].Header.Seq)
	}
	if r, found := c.producers.removed[l.name]; found {
		e.deadline, e.ceiling = r.at+c.Store.Window(), e.end+c.blocksIn(unseen+liveBurst)
	}
	return e
}

// recallEnding gives a new log the bounds of an earlier run, so that a restart does not renew them.
func (c *Chain) recallEnding(l *log) {
	if stored := c.Store.Removal(l.key); l.former && stored.Ceiling > 0 {
		l.deadline, l.ceiling, l.end = stored.Deadline, stored.Ceiling, stored.End
	}
}

// unsavedRemoval returns what the store is to keep of a log's ending, and whether it has something else.
func (c *Chain) unsavedRemoval(l *log) (r store.Removal, unsaved bool) {
	r.Producer = l.key
	if l.former && l.ceiling > 0 {
		r.Deadline, r.Ceiling, r.End = l.deadline, l.ceiling, l.end
	}
	return r, r != c.Store.Removal(l.key)
}

// saveEnding has a log's ending written if it has changed.
func (c *Chain) saveEnding(l *log) {
	if _, unsaved := c.unsavedRemoval(l); unsaved {
		c.saveSoon(l)
	}
}

// blocksIn returns how many blocks a producer's rate limit allows in a time.
func (c *Chain) blocksIn(d time.Duration) uint64 {
	return uint64(min(c.Network.Limits.BlocksPerSecond*d.Seconds(), 1<<40))
}

// seekEnd raises the end of a former producer's history by what peers say.
func (c *Chain) seekEnd(l *log, respondents respondents) {
	l.endInDoubt = false
	if !l.former {
		return
	}
	most := c.median(l, respondents)
	if most == nil && l.end == 0 && l.ceiling == 0 {
		most = c.medianOfHolders(l)
	}
	for _, cl := range l.claims {
		// A ready sentry has applied these rules itself, and stands for the network.
		if c.Table.BehindSentries() && cl.row.vouches() && (most == nil || cl.Through > most.Through) {
			most = cl
		}
	}
	if most != nil && c.polled(l, respondents) && most.Through >= l.end {
		changes := most.Through != l.end || most.Tip != l.endTip
		l.endInDoubt = changes && !c.heardAll(l)
		if !l.endInDoubt {
			l.end, l.endTip = most.Through, most.Tip
		}
	}
	if c.Env.Now() < l.deadline && l.end < l.ceiling {
		l.hearWitnesses()
	}
	c.saveEnding(l)
}

// heardAll reports whether every contact has had its say on a producer, and asks those that
// have not. A few accomplices can be most of a poll by chance, and each node that believes them adds to their number.
func (c *Chain) heardAll(l *log) bool {
	if s := c.readiness.start; s != nil { // it asks everybody anyway
		return s.waitOver(c.Env.Now()) || c.Table.Joined() && c.table.count((*row).untried) == 0
	}
	return c.sweep(c.contacts(), l.search.since)
}

// awaitsEnds reports whether the node may have to take more of a former producer's blocks once all contacts are heard.
func (c *Chain) awaitsEnds() bool {
	return slices.ContainsFunc(c.table.claimed, func(l *log) bool { return l.endInDoubt })
}
