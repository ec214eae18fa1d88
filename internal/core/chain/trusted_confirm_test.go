package chain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/trust"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// besieged is a producer whose only contacts are the nodes 1 to 3. The last five nodes are listed, and in nobody's table but each other's.
type besieged struct {
	*world
	producer          *node
	contacts, trusted []*node
}

func newBesieged(t *testing.T, way string) besieged {
	w := idleWorld(t, 9, 1)
	b := besieged{w, w.nodes[0], w.nodes[1:4], w.nodes[4:]}
	w.trust(b.trusted...)
	b.producer.strangers, b.producer.nat = len(b.trusted), way != "reachable"
	if way == "sentry" {
		b.producer.sentry = w.nodes[1]
		w.walled = func(a, b int) bool { return min(a, b) == 0 && max(a, b) > 1 }
		w.isolate()
	}
	for _, n := range append(w.nodes[1:9:9], b.producer) {
		n.start()
	}
	w.ready(w.nodes...)
	return b
}

func eachWay(t *testing.T, test func(*testing.T, besieged)) {
	t.Parallel()
	for _, way := range []string{"reachable", "nat", "sentry"} {
		t.Run(way, func(t *testing.T) { test(t, newBesieged(t, way)) })
	}
}

func sayNothing(wire.Message) wire.Message { return nil }

// The contacts and one listed node save the block and vouch for it. No honest node can get it.
func TestContactsAndOneTrustedNodeCannotConfirmABlockThatTheyWithhold(t *testing.T) {
	eachWay(t, func(t *testing.T, b besieged) {
		liar, honest := b.trusted[0], b.trusted[1:]
		for _, n := range honest {
			n.alter = fetchNothing
		}
		p := b.producer.answer(b.body(100_000), 0)
		b.run(time.Minute)
		if s := b.producer.Status(); p.Confirmed || !liar.holds(p.Header) || s.TrustedNeeded != 2 || s.Uncorroborated {
			t.Fatalf("confirmed: %v, with the status %+v", p.Confirmed, s.Status)
		}
		honest[0].alter = nil
		if b.confirm(p); !honest[0].holds(p.Header) || b.producer.Status().TrustedNeeded != 0 {
			t.Error("the block is confirmed without an honest copy, or the status still waits")
		}
	})
}

func TestOneTrustedNodeCannotStallConfirmations(t *testing.T) {
	lies := map[string]func(*node){
		"silence":  func(n *node) { n.alter = sayNothing },
		"nonsense": func(n *node) { n.Trust().Serve(wire.WordReceipt, func(r trust.Request) { r.Reply([]byte{1}) }) },
		"a high base and a loss": func(n *node) {
			n.Trust().Serve(wire.WordReceipt, func(r trust.Request) {
				var q wire.ReceiptQuery
				_ = wire.Unmarshal(r.Query, &q)
				r.Reply(wire.Marshal(&wire.Receipt{Block: q.Confirm.Block, Replica: n.key, Sample: wire.Sample{}, Base: 1 << 40, Lost: 1}))
			})
		},
	}
	eachWay(t, func(t *testing.T, b besieged) {
		for _, name := range []string{"nonsense", "a high base and a loss", "silence"} {
			lies[name](b.trusted[0])
			for range 5 {
				p := b.producer.answer(make([]byte, 1000), 0) // any sample of it is zeros
				b.until(3*time.Second, "the block is confirmed despite "+name, func() bool { return p.Confirmed })
			}
		}
	})
}

func TestTrustedNodesAloneConfirmABlockThatNoContactTakes(t *testing.T) {
	t.Parallel()
	b := newBesieged(t, "reachable")
	for _, n := range slices.Concat(b.contacts, b.trusted[:1]) {
		n.alter = sayNothing
	}
	h := b.producer.publish(100_000)
	if copies := log.Count(b.trusted[1:], func(n *node) bool { return n.holds(h) }); copies < b.network.Confirmations {
		t.Errorf("the block is confirmed with %d copies", copies)
	}
}

func TestWithoutTrustedNodesBlocksSpreadAndStayPending(t *testing.T) {
	eachWay(t, func(t *testing.T, b besieged) {
		for _, n := range b.trusted {
			n.kill()
		}
		first, last := b.producer.answer(b.body(1000), 0), b.producer.answer(b.body(1000), 0)
		b.spread(first.Header, last.Header)
		b.run(time.Minute)
		if s := b.producer.Status(); first.Confirmed || last.Confirmed || s.TrustedNeeded != 2 || s.ShortOfReceipts || s.Uncorroborated {
			t.Fatalf("confirmed: %v, with the status %+v", first.Confirmed, s.Status)
		}
		b.trusted[1].start()
		b.trusted[3].start()
		b.confirm(first)
		b.confirm(last)
	})
}

func TestHowManyTrustedNodesMustConfirm(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		listed        []int
		confirmations int
		off           bool
		needed        int
	}{
		"two of three":            {listed: []int{4, 5, 6}, confirmations: 3, needed: 2},
		"the only one":            {listed: []int{4}, confirmations: 3, needed: 1},
		"the producer is listed":  {listed: []int{0, 4}, confirmations: 3, needed: 1},
		"only it is":              {listed: []int{0}, confirmations: 3},
		"one confirmation":        {listed: []int{4, 5, 6}, confirmations: 1, needed: 1},
		"no confirmation":         {listed: []int{4, 5, 6}},
		"the file turns them off": {listed: []int{4, 5, 6}, confirmations: 3, off: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 7, 1)
			w.network.Confirmations, w.network.TrustedConfirmations = c.confirmations, !c.off
			var listed []*node
			for _, i := range c.listed {
				listed = append(listed, w.nodes[i])
			}
			w.trust(listed...)
			for _, n := range w.nodes[4:] {
				n.alter = fetchNothing
			}
			p := w.nodes[0].answer(w.body(100), 0)
			for _, n := range w.nodes[4 : 4+c.needed] {
				if w.run(20 * time.Second); p.Confirmed {
					t.Fatalf("the block is confirmed without node %d", n.index)
				}
				n.alter = nil
			}
			w.confirm(p)
		})
	}
}

func TestTheReceiptOfANodeThatLeavesTheListCountsAsAStrangers(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 7, 1)
	w.trust(w.nodes[4:]...)
	w.nodes[5].alter, w.nodes[6].alter = fetchNothing, fetchNothing
	p := w.nodes[0].answer(w.body(100), 0)
	w.run(5 * time.Second)
	w.trust(w.nodes[5:]...)
	w.nodes[5].alter = nil
	if w.run(20 * time.Second); p.Confirmed {
		t.Fatal("the block is confirmed with one listed node")
	}
	w.trust()
	w.confirm(p)
}

// The sentry asks the trusted nodes about the block's predecessor, which they have, and hands on their genuine answers.
func TestASentryCannotTurnAReceiptForOneBlockIntoOneForAnother(t *testing.T) {
	t.Parallel()
	b := newBesieged(t, "sentry")
	var earlier []byte
	b.contacts[0].alter = func(m wire.Message) wire.Message {
		if question, ok := m.(*wire.AskWord); ok && question.Kind == wire.WordReceipt {
			if earlier == nil {
				earlier = question.Query
			}
			return &wire.AskWord{Signer: question.Signer, Salt: question.Salt, Kind: question.Kind, Query: earlier}
		}
		return m
	}
	b.confirm(b.producer.offer(make([]byte, 100), 0))
	p := b.producer.answer(make([]byte, 200), 0)
	if b.run(20 * time.Second); p.Confirmed || b.producer.count("drop_word_signature") == 0 {
		t.Errorf("confirmed: %v", p.Confirmed)
	}
}

// With a list, these are the cases of TestARelayThatTheOperatorNamedCannotInventReceipts.
func TestNoRelayCanInventTheReceiptsOfTrustedNodes(t *testing.T) {
	t.Parallel()
	for name, begin := range map[string]func(*testing.T) *world{
		"a sentry":                func(t *testing.T) *world { return sharedSentryWorld(t, 1, 0) },
		"the only reachable node": aroundOneReachable,
	} {
		t.Run(name, func(t *testing.T) {
			w := begin(t)
			w.trust(w.nodes[1:]...)
			w.nodes[1].inventReceipts()
			p := w.nodes[0].answer(w.body(100), 0)
			if w.run(15 * time.Second); p.Confirmed {
				t.Error("the block is confirmed by invented receipts")
			}
		})
	}
}

// With a list, this is TestMostContactsCannotConfirmABlockThatTheyWithhold. One of the hostile contacts is listed.
func TestMostContactsCannotConfirmABlockThatTheyWithholdFromTrustedNodes(t *testing.T) {
	t.Parallel()
	w := besideFullDisks(t)
	w.trust(w.nodes[3:]...)
	for _, contact := range w.nodes[1:4] {
		contact.alter = mute
	}
	p := w.nodes[0].answer(w.body(100_000), 0)
	if w.run(time.Minute); p.Confirmed {
		t.Fatal("the block is confirmed, and no honest node can get it")
	}
	w.isolate()
	if w.confirm(p); !w.nodes[4].holds(p.Header) && !w.nodes[5].holds(p.Header) {
		t.Error("the block is confirmed without an honest copy")
	}
}

// The contacts, and one of the two nodes with which it keeps a session, tell the node nothing.
func TestContactsAndOneTrustedNodeCannotCutANodeOff(t *testing.T) {
	t.Parallel()
	for name, trusts := range map[string]func(w *world, victim *node){
		"nobody":             func(*world, *node) {},
		"the file's":         func(w *world, _ *node) { w.trust(w.nodes[5:]...) },
		"the operator's own": func(w *world, victim *node) { victim.own = w.nodes[5:7] },
	} {
		w := idleWorld(t, 10, 1)
		producer, victim := w.nodes[0], w.nodes[4]
		trusts(w, victim)
		for _, n := range w.nodes {
			n.start()
		}
		w.ready(w.nodes...)
		victim.strangers = 5
		for _, honest := range w.nodes[6:] {
			honest.strangers = 6 // so they tell it nothing unasked
		}
		w.run(time.Minute)
		w.parted = func(a, b int) bool { return (a == victim.index) != (b == victim.index) && max(a, b) < 5 }
		w.nodes[5].alter = sayNothing
		h := producer.publish(100_000)
		if w.run(log.LateAfter); victim.holds(h) != (name != "nobody") {
			t.Errorf("a node that trusts %s has the block: %v", name, victim.holds(h))
		}
	}
}

func TestTrusted_HostileOnesCannotConfirmABlockThatTheyWithhold(t *testing.T) {
	t.Parallel()
	for name, hostile := range map[string]int{"one": 1, "two": 2} {
		t.Run(name, func(t *testing.T) {
			knownbug.Expect(t, "no honest node has it")
			w := newWorld(t, 7, 1)
			w.network.Confirmations = hostile
			w.trust(w.nodes[1:6]...)
			honest := w.nodes[1+hostile:]
			for _, n := range honest {
				n.alter = fetchNothing
			}
			p := w.nodes[0].answer(w.body(100_000), 0)
			if w.run(15 * time.Second); p.Confirmed && !slices.ContainsFunc(honest, func(n *node) bool { return n.holds(p.Header) }) {
				t.Error("the block is confirmed, and no honest node has it")
			}
		})
	}
}
