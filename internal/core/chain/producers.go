package chain

import (
	"cmp"
	"slices"

	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// producers is the logs. A listed key has one only once something is known of its blocks, so that
// the size of the list costs nothing.
type producers struct {
	byName    map[wire.Producer]*log
	published []*log // those with a header, in order of name
	retired   []network.Retired
	removed   map[wire.Producer]removal // the keys that have lately left the list of producers
	excluding []*log
	// sums has the XOR of the logs' sums for each range of names down to cachedDepth.
	sums map[ident.Subtree]sums
}

// SetNetwork takes new lists of producers. A former or retired one's history can still be caught up. Of a
// key in no list the node takes nothing more, but still tells peers what it has, so that one which lists it
// gets those blocks or a gap.
func (c *Chain) SetNetwork(n *network.Network) {
	ps := &c.producers
	c.noteRemovals(n)
	c.reprice(c.Network.Limits, n.Limits)
	if !sameProducers(c.Network, n) {
		c.readiness.listed = c.Env.Now()
	}
	c.Network, c.table.compareAll = n, c.Env.Now()+compareAllFor
	ps.retired = slices.SortedFunc(slices.Values(n.Retired), func(a, b network.Retired) int { return a.Key.Compare(b.Key) })
	for name, l := range ps.byName {
		key, listed := c.listed(name)
		closed, unlisted := l.closed(), l.unlisted
		c.classify(l)
		c.saveEnding(l)
		if listed && key != l.key {
			delete(ps.byName, name)
			c.setSum(l, sums{})
		} else if closed != l.closed() || unlisted != l.unlisted {
			c.refresh(l)
		}
	}
	for _, l := range c.table.claimed {
		for _, cl := range l.claims {
			if l.unlisted {
				c.noteUnlisted(cl.row, cl.Head)
			}
		}
	}
	ps.published = slices.DeleteFunc(ps.published, func(l *log) bool { return ps.byName[l.name] != l })
	for _, w := range c.awaited() {
		if w.body == nil && (w.log.unlisted || !w.log.permits(w.Header)) {
			c.unwant(w)
		}
	}
	c.shareDisk()
	for _, key := range c.Store.Producers() {
		if name := wire.ProducerOf(key); c.logNamed(name) == nil && ps.byName[name] == nil {
			c.newLog(key)
		}
	}
	c.loadForks()
	c.keepTorn()
	c.reviewListedKeys()
	c.refreshChanged()
	c.adoptProposals()
	c.adoptListed()
}

func sameProducers(a, b *network.Network) bool {
	return slices.Equal(a.Producers, b.Producers) && slices.Equal(a.Former, b.Former) && slices.Equal(a.Retired, b.Retired)
}

// awaited returns all wants, in an order that does not depend on the map's.
func (c *Chain) awaited() (all []*want) {
	for _, w := range c.wants {
		all = append(all, w)
	}
	slices.SortFunc(all, func(a, b *want) int { return cmp.Compare(a.Ref, b.Ref) })
	return all
}

// firstIn returns the lowest key in a range of names that is listed, former or retired.
func (c *Chain) firstIn(names ident.Subtree) (key ident.Key, found bool) {
	compare := func(key ident.Key, name uint64) int { return cmp.Compare(uint64(wire.ProducerOf(key)), name) }
	offer := func(other ident.Key) {
		if compare(other, names.Last()) <= 0 && (!found || other.Compare(key) < 0) {
			key, found = other, true
		}
	}
	for _, keys := range [...][]ident.Key{c.Network.Producers, c.Network.Former} {
		if i, _ := slices.BinarySearchFunc(keys, names.Bits, compare); i < len(keys) {
			offer(keys[i])
		}
	}
	retired := c.producers.retired
	if i, _ := slices.BinarySearchFunc(retired, names.Bits, func(r network.Retired, name uint64) int { return compare(r.Key, name) }); i < len(retired) {
		offer(retired[i].Key)
	}
	return key, found
}

// listed returns the key with a name. Of two that share one, only the lower can publish.
func (c *Chain) listed(name wire.Producer) (ident.Key, bool) {
	return c.firstIn(ident.SubtreeAt(uint64(name), ident.MaxDepth))
}

// classify notes whether a producer may still publish.
func (c *Chain) classify(l *log) {
	retired := c.producers.retired
	key, listed := c.listed(l.name)
	wasClosed := l.closed()
	l.retired, l.unlisted = nil, !listed || key != l.key
	if i, found := slices.BinarySearchFunc(retired, l.key, func(r network.Retired, key ident.Key) int { return r.Key.Compare(key) }); found {
		l.retired = &retired[i]
	}
	former := l.retired == nil && !c.Network.IsProducer(l.key)
	if former && !l.former || l.retired != nil && !wasClosed {
		l.ending = c.newEnding(l)
	}
	l.former = former
}

// logNamed returns the log of a listed producer, which it makes if need be, or nil.
func (c *Chain) logNamed(name wire.Producer) *log {
	if l := c.producers.byName[name]; l != nil && !l.unlisted {
		return l
	}
	key, listed := c.listed(name)
	if !listed {
		return nil
	}
	return c.newLog(key)
}

func (c *Chain) newLog(key ident.Key) *log {
	l := &log{key: key, name: wire.ProducerOf(key), earlier: c.Store.Pushed(key)}
	c.producers.byName[l.name] = l
	c.classify(l)
	c.recallEnding(l)
	c.saveEnding(l)
	c.refresh(l)
	l.settled, l.rises = l.riseAt(0), nil
	if latest := c.Store.Latest(key); latest != nil {
		if published, known := c.publishedHeld(latest); known {
			c.noteActive(l, published)
		}
	}
	return l
}

func (c *Chain) log(key ident.Key) *log {
	if l := c.logNamed(wire.ProducerOf(key)); l != nil && l.key == key {
		return l
	}
	return nil
}

func compareName(l *log, name uint64) int { return cmp.Compare(uint64(l.name), name) }

// within returns the logs with a header in a range of names.
func (ps *producers) within(names ident.Subtree) []*log {
	first, _ := slices.BinarySearchFunc(ps.published, names.Bits, compareName)
	end, found := slices.BinarySearchFunc(ps.published, names.Last(), compareName)
	if found {
		end++
	}
	return ps.published[first:end]
}

// enter adds a log to the published ones, unless it is there.
func (ps *producers) enter(l *log) {
	if i, found := slices.BinarySearchFunc(ps.published, uint64(l.name), compareName); !found {
		ps.published = slices.Insert(ps.published, i, l)
	}
}
