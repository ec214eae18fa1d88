package chain_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

type alteration = func(wire.Message) wire.Message

// eclipse is a victim whose contacts all belong to one party, and five trusted nodes of which the party has one.
type eclipse struct {
	*world
	victim, hostile *node
	party, honest   []*node
	blocks          []*block.Header
}

// newEclipse has the victim miss all but the first two of twelve blocks. hostile is the place of the party's among the trusted nodes:
// the victim keeps its sessions with the first two.
func newEclipse(t *testing.T, party, hostile, size int) *eclipse {
	w := idleWorld(t, 2+party+5, 1)
	listed := w.nodes[2+party:]
	e := &eclipse{world: w, victim: w.nodes[1], hostile: listed[hostile], honest: slices.Delete(slices.Clone(listed), hostile, hostile+1)}
	e.party = append(slices.Clone(w.nodes[2:2+party]), e.hostile)
	w.forgetful = true
	w.trust(listed...)
	w.walled = func(a, b int) bool { return a+b == 1 }
	e.victim.strangers, e.victim.bootstrap = len(listed), chain.BootstrapAt(e.party[0].address())
	e.cutFrom(listed...)
	for _, n := range w.nodes {
		n.start()
	}
	w.ready(w.nodes...)
	for i := range 12 {
		if i == 2 {
			w.spread(e.blocks...)
			e.victim.kill()
		}
		e.blocks = append(e.blocks, w.nodes[0].publish(size))
	}
	w.spread(e.blocks...)
	w.run(20 * time.Second)
	return e
}

// cutFrom parts the victim from some nodes, and from no others.
func (e *eclipse) cutFrom(nodes ...*node) {
	e.parted = func(a, b int) bool {
		return e.walled(a, b) || slices.ContainsFunc(nodes, func(n *node) bool { return min(a, b) == 1 && max(a, b) == n.index })
	}
}

// restartAmongLiars gives the party a head start of two seconds on the honest trusted nodes, and returns once the victim is ready.
func (e *eclipse) restartAmongLiars(disk *memfs.FS, lie alteration) {
	e.t.Helper()
	for _, n := range e.party {
		n.alter = lie
	}
	e.cutFrom(e.honest...)
	e.clock.After(2*time.Second, func() { e.cutFrom() })
	e.victim.restart(disk)
	e.until(time.Minute, "the victim is ready", e.victim.Ready)
}

// wantWholeStream holds that a reader gets every block from the first, and no gap.
func (e *eclipse) wantWholeStream() {
	e.t.Helper()
	f, got := stream.Follow(e.victim.Store, nil), 0
	e.until(time.Minute, "the stream has every block", func() bool {
		for _, event := range events(f) {
			if got++; isGap(event) || event.Seq != uint64(got) {
				e.t.Fatalf("event %d is %+v", got, event)
			}
		}
		return got == len(e.blocks)
	})
}

func beginningAt(base uint64) alteration {
	return func(m wire.Message) wire.Message {
		switch m := m.(type) {
		case *wire.Heads:
			for i := range m.Heads {
				m.Heads[i].Base, m.Heads[i].Start = base, base
			}
		case *wire.Headers:
			m.Entries = slices.DeleteFunc(slices.Clone(m.Entries), func(e wire.Entry) bool { return e.Header.Seq < base })
		}
		return m
	}
}

func agingAll(m wire.Message) wire.Message {
	if headers, ok := m.(*wire.Headers); ok {
		for i := range headers.Entries {
			headers.Entries[i].AgeMs = uint32((window - time.Second).Milliseconds())
		}
	}
	return m
}

func TestAPartyWithAllContactsMakesNoNodeReadyEarlyOrSkipABlock(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for name, lie := range map[string]alteration{
		"names nothing": namingNothing,
		"false base":    beginningAt(11),
		"false ages":    agingAll,
		"no headers":    dropping(wire.TypeHeaders),
		"no bodies":     mute,
	} {
		for _, hostile := range []int{0, 4} {
			for _, wiped := range []bool{false, true} {
				t.Run(fmt.Sprint(name, " ", hostile, wiped), func(t *testing.T) {
					t.Parallel()
					e := newEclipse(t, 9, hostile, 20_000)
					if e.restartAmongLiars(map[bool]*memfs.FS{true: memfs.New()}[wiped], lie); !e.victim.holds(e.blocks...) {
						t.Fatalf("it is ready with %d of 12 blocks", e.victim.Store.Count(e.nodes[0].key))
					}
					e.run(10 * time.Second)
					e.wantWholeStream()
					if start := e.victim.Store.WindowStart(e.nodes[0].key, e.victim.env.Now()); start != 1 {
						t.Errorf("it tells joiners to begin at block %d", start)
					}
				})
			}
		}
	}
}

func TestABasePassesNoBlockThatATrustedNodeHolds(t *testing.T) {
	t.Parallel()
	e := newEclipse(t, 9, 0, 100)
	for _, n := range e.honest {
		n.alter = beginningAt(5)
	}
	if e.restartAmongLiars(nil, beginningAt(11)); !e.victim.holds(e.blocks[4:]...) {
		t.Errorf("its history begins at %d", e.victim.Store.Base(e.nodes[0].key))
	}
}

func TestAPartyMakesNoRunningNodeSkipBlocks(t *testing.T) {
	t.Parallel()
	e := newEclipse(t, 9, 0, 100)
	e.cutFrom()
	e.victim.timeToReady(nil)
	// The kept sessions lead to the party's node and to one that names nothing.
	e.honest[0].alter = namingNothing
	e.cutFrom(e.nodes[2:]...)
	for range 5 {
		e.blocks = append(e.blocks, e.nodes[0].publish(100))
	}
	e.run(3 * time.Second)
	for _, n := range e.party {
		n.alter = beginningAt(17)
	}
	e.cutFrom()
	e.until(15*time.Second, "it has the blocks", func() bool { return e.victim.holds(e.blocks...) })
	if base := e.victim.Store.Base(e.nodes[0].key); base != 1 {
		t.Errorf("its history begins at %d", base)
	}
}

// The scene of TestMostContactsCannotForceAGap, with four more trusted nodes or with the archive as the operator's own.
func TestContactsCannotForceAGapPastATrustedNode(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"listed", "own", "behind a sentry"} {
		t.Run(how, func(t *testing.T) {
			w := idleWorld(t, 10, 1)
			reader, searcher, archive := w.nodes[1], w.nodes[1], w.nodes[9]
			switch how {
			case "own":
				reader.own = []*node{archive}
			case "behind a sentry":
				searcher, reader.sentry = w.nodes[2], w.nodes[2]
				w.walled = func(a, b int) bool { return (a == 1 || b == 1) && a+b != 3 }
				fallthrough
			default:
				w.trust(w.nodes[5:]...)
			}
			w.isolate(archive.index)
			for _, contact := range w.nodes[:archive.index] {
				contact.strangers = 1
			}
			archive.bootstrap, w.forgetful = chain.BootstrapAt(archive.address()), true
			w.clock.After(time.Second, func() { archive.turn(archive.ForceReady) })
			w.keepOnly(1, 2, 3, 4)
			parted := w.parted
			w.parted = func(a, b int) bool {
				return parted(a, b) && (min(a, b) != searcher.index || max(a, b) != archive.index)
			}
			archive.alter = dropping(wire.TypeHeads) // so only the search finds the blocks, and nobody meets the archive but by its key
			reader.wantStream(time.Minute, 6)
		})
	}
}

// claimingMore has a node claim a thousand blocks that do not exist, and answer no List.
func claimingMore(producer *node) alteration {
	return func(m wire.Message) wire.Message {
		heads, ok := m.(*wire.Heads)
		if ok {
			top := producer.Store.Count(producer.key) + 1000
			heads.Ready = false
			heads.Heads = []wire.Head{{Producer: wire.ProducerOf(producer.key), Base: 1, Start: 1, Settled: top, Through: top, Top: top}}
		}
		return dropping(wire.TypeHeaders)(m)
	}
}

func TestAHostileTrustedNodeKeepsNoNodeUnready(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, reconnects := range []bool{false, true} {
		for _, busy := range []bool{false, true} {
			t.Run(fmt.Sprint(reconnects, busy), func(t *testing.T) {
				t.Parallel()
				e := newEclipse(t, 4, 0, 100)
				e.cutFrom()
				e.hostile.alter = claimingMore(e.nodes[0])
				for at := time.Second; at < time.Minute; at += time.Second {
					e.clock.After(at, func() {
						if busy {
							e.nodes[0].offer(e.body(100_000), 0)
						}
						if p := e.victim.peers[e.hostile.index]; reconnects && at%(3*time.Second) == 0 {
							e.victim.endSession(p)
						}
					})
				}
				if took := e.victim.timeToReady(nil); took > 15*time.Second || !e.victim.holds(e.blocks...) {
					t.Fatalf("it is ready after %v: %+v", took, e.victim.Status())
				}
				e.victim.stays(true, 40*time.Second)
			})
		}
	}
}

// endSession has a node forget a peer, which it then meets anew.
func (n *node) endSession(p *peer.Peer) {
	other := n.world.at(p.Addr)
	n.turn(func() {
		p.Gone = true
		delete(n.peers, other.index)
		n.Service().Closed(p)
		n.Service().Renewed(n.meet(other))
	})
}

func TestAHostileTrustedNodeCannotDragOutTheSearchForABase(t *testing.T) {
	t.Parallel()
	e := newEclipse(t, 4, 0, 100)
	for range 200 {
		e.blocks = append(e.blocks, e.nodes[0].publish(100))
	}
	e.spread(e.blocks...)
	for _, n := range e.nodes {
		n.alter = beginningAt(210)
	}
	// It shows a header for each base, and then says that that block is gone too.
	e.hostile.alter = func(m wire.Message) wire.Message {
		base := max(e.victim.Store.Base(e.nodes[0].key), 3) + 1
		if headers, ok := m.(*wire.Headers); ok {
			if len(headers.Entries) != 2 || !headers.End || headers.Entries[1].Header.Seq > base {
				return nil
			}
			headers.Entries[0].Bare, headers.Entries[1].Bare = true, true
			return m
		}
		return beginningAt(base)(m)
	}
	e.cutFrom()
	if took := e.victim.timeToReady(nil); took > 25*time.Second || !e.victim.holds(e.blocks[209:]...) {
		t.Errorf("it is ready after %v: %+v", took, e.victim.Status())
	}
}

func TestOneTrustedNodesWordSkipsNothing(t *testing.T) {
	t.Parallel()
	e := newEclipse(t, 4, 0, 100)
	e.hostile.alter = beginningAt(11)
	e.cutFrom(slices.Concat(e.party[:4], e.honest)...)
	e.victim.start()
	e.run(time.Minute)
	e.victim.turn(e.victim.ForceReady)
	f := stream.Follow(e.victim.Store, nil)
	for range 60 {
		e.run(time.Second)
		if got := events(f); slices.ContainsFunc(got, isGap) || e.victim.Store.Base(e.nodes[0].key) != 1 {
			t.Fatalf("its history begins at %d, and its stream has %+v", e.victim.Store.Base(e.nodes[0].key), got)
		}
	}
}

func TestAStartAwaitsWhatTheOperatorsOwnPeerNamesButHasNoQuorumInIt(t *testing.T) {
	t.Parallel()
	e := newEclipse(t, 4, 0, 100)
	e.trust()
	e.victim.own = e.honest[:1]
	e.cutFrom(slices.Concat(e.party, e.honest[1:])...)
	e.victim.start()
	e.victim.stays(false, 30*time.Second)
	e.victim.kill()
	e.party = slices.Concat(e.party, e.honest[1:])
	e.honest = e.honest[:1]
	if e.restartAmongLiars(memfs.New(), beginningAt(11)); !e.victim.holds(e.blocks...) {
		t.Errorf("it is ready with %d of 12 blocks", e.victim.Store.Count(e.nodes[0].key))
	}
}

func TestAPartyKeepsNoNodeUnreadyWithBlocksThatMostTrustedNodesDeny(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, claim := range []string{"false heads", "unlisted producers"} {
		t.Run(claim, func(t *testing.T) {
			t.Parallel()
			e := newEclipse(t, 9, 0, 100)
			lie := claimingMore(e.nodes[0])
			if claim == "unlisted producers" {
				lie = alterHeads(func(m *wire.Heads) {
					for name := range wire.Producer(2) {
						m.Heads = append(m.Heads, wire.Head{Producer: name, Base: 1, Start: 1, Settled: 9, Counted: 9, Through: 9, Top: 9})
					}
				})
			}
			e.restartAmongLiars(nil, lie)
			e.victim.stays(true, time.Minute)
			for _, n := range e.party {
				n.alter = nil
			}
			e.run(time.Minute)
			for _, n := range e.party {
				n.alter = lie
			}
			e.victim.stays(true, time.Minute)
		})
	}
}

func TestACrowdThatTakesEveryRequestMakesNoNodeReadyEarly(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, how := range []string{"no headers", "no bodies", "a trickle"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			e := newEclipse(t, 36, 0, 100)
			e.blocks = append(e.blocks, e.nodes[0].publish(1_000_000))
			e.spread(e.blocks...)
			e.run(20 * time.Second)
			lie := map[string]alteration{"no headers": dropping(wire.TypeHeaders), "no bodies": mute, "a trickle": e.trickle(100 * time.Millisecond)}[how]
			// The party's nodes claim far better uplinks.
			e.clock.After(2200*time.Millisecond, func() {
				for _, n := range e.party {
					e.victim.meet(n).UpKbit = 10_000_000
				}
				for _, n := range e.honest {
					e.victim.meet(n).UpKbit = 10
				}
			})
			if e.restartAmongLiars(nil, lie); !e.victim.holds(e.blocks...) {
				t.Fatalf("it is ready with %d of 13 blocks", e.victim.Store.Count(e.nodes[0].key))
			}
		})
	}
}

// Three of the party make the quorum, and the others hold the slots for Lists by listing one header at a time.
func TestSlowListsOfAPartyHoldUpNoStart(t *testing.T) {
	t.Parallel()
	e := newEclipse(t, 9, 0, 100)
	for range 100 {
		e.blocks = append(e.blocks, e.nodes[0].publish(100))
	}
	e.spread(e.blocks...)
	e.run(20 * time.Second)
	for i, n := range e.party {
		if n.alter = namingNothing; i < 3 {
			continue
		}
		n.alter = func(m wire.Message) wire.Message {
			headers, ok := m.(*wire.Headers)
			if !ok {
				return m
			}
			if headers.End && headers.Nonce != 0 {
				e.clock.After(600*time.Millisecond, func() {
					next := e.blocks[min(int(e.victim.Store.Count(e.nodes[0].key)), len(e.blocks)-1)]
					e.victim.receive(n, &wire.Headers{Producer: headers.Producer, Nonce: headers.Nonce, End: true, Entries: []wire.Entry{{Header: *next, AgeMs: 30_000}}})
				})
			}
			return nil
		}
	}
	e.cutFrom(e.honest...)
	e.clock.After(time.Second, func() { e.cutFrom() })
	e.victim.start()
	for _, n := range e.party {
		e.victim.meet(n).ObserveRTT(700 * time.Millisecond) // so each List is waited for
	}
	if e.ready(e.victim); !e.victim.holds(e.blocks...) {
		t.Errorf("it is ready with %d of 112 blocks", e.victim.Store.Count(e.nodes[0].key))
	}
}

func TestAFalseAgeIsNotSavedBeforeTheKeptTrustedNodesHaveGivenTheirs(t *testing.T) {
	t.Parallel()
	e := newEclipse(t, 9, 0, 100)
	for _, n := range e.party {
		n.alter = agingAll
	}
	listsAgain := e.clock.Now() + 800*time.Millisecond
	for _, n := range e.honest {
		n.alter = func(m wire.Message) wire.Message {
			if m.Type() == wire.TypeHeaders && e.clock.Now() < listsAgain {
				return nil
			}
			return m
		}
	}
	e.cutFrom()
	e.victim.timeToReady(memfs.New())
	e.run(10 * time.Second)
	if start := e.victim.Store.WindowStart(e.nodes[0].key, e.victim.env.Now()); start != 1 {
		t.Errorf("it tells joiners to begin at block %d", start)
	}
}

func TestAPartyThatHoldsABaseBackGivesANewNodesStreamNoGap(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, how := range []string{"names nothing", "claims the expired blocks", "trickles them"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			e := newEclipse(t, 9, 0, 100_000)
			for _, n := range e.honest {
				n.alter = beginningAt(5)
			}
			var f *stream.Follower
			e.clock.After(time.Second, func() { f = stream.FollowFromStart(e.victim.Store) })
			e.restartAmongLiars(memfs.New(), map[string]alteration{
				"names nothing":             func(m wire.Message) wire.Message { return beginningAt(5)(namingNothing(m)) },
				"claims the expired blocks": mute,
				"trickles them":             e.trickle(3 * time.Second),
			}[how])
			if !e.victim.holds(e.blocks[4:]...) {
				t.Error("it is ready without the blocks that the trusted nodes hold")
			}
			if _, got := e.origin(f); len(got) != 8 || isGap(got[0]) || got[0].Seq != 5 {
				t.Errorf("the stream has %d events", len(got))
			}
		})
	}
}

var namingNothing = alterHeads(func(m *wire.Heads) { m.Heads = nil })

// trickle has some nodes send one shred between them at each turn.
func (w *world) trickle(every time.Duration) alteration {
	var last time.Duration
	return func(m wire.Message) wire.Message {
		if m.Type() != wire.TypeChunk {
			return m
		}
		if w.clock.Now()-last < every {
			return nil
		}
		last = w.clock.Now()
		return m
	}
}
