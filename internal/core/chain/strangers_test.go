package chain_test

import (
	"crypto/sha256"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// These tests have peers with no listed key, who are a small minority of a node's contacts or none of them.

// headsOf returns an answer with one head, for the first producer.
func (w *world) headsOf(nonce uint32, base, through uint64) *wire.Heads {
	name := wire.ProducerOf(w.nodes[0].key)
	return &wire.Heads{
		Nonce: nonce, Ready: true, Listed: 1 << (name >> 60),
		Heads: []wire.Head{{Producer: name, Base: base, Start: base, Through: through, Top: through}},
	}
}

// withStrangers returns a ready world whose last nodes are in nobody's table. They have not been started.
func withStrangers(t *testing.T, honest, strangers int) *world {
	w := idleWorld(t, honest+strangers, 1)
	for _, n := range w.nodes {
		n.strangers = strangers
	}
	for _, n := range w.nodes[:honest] {
		n.start()
	}
	w.ready(w.nodes[:honest]...)
	return w
}

func TestFalseHeadsOfStrangersDoNotKeepAMissedBlockAway(t *testing.T) {
	t.Parallel()
	w := withStrangers(t, 5, 24)
	n := w.nodes[4]
	w.nodes[0].publish(100)
	for _, s := range w.nodes[5:] {
		s.start()
		// A stranger leaves its List unanswered, and then withdraws its head once, which makes its next claim a new one.
		withdraw := false
		s.alter = func(m wire.Message) wire.Message {
			switch m := m.(type) {
			case *wire.Headers:
				w.clock.After(2*time.Second, func() { withdraw = true })
			case *wire.Heads:
				if withdraw {
					withdraw = false
					return &wire.Heads{Nonce: m.Nonce}
				}
				return w.headsOf(m.Nonce, 1, 1000)
			}
			return nil
		}
		n.meet(s).SetLag(time.Second)
		w.clock.Every(600*time.Millisecond, func() { n.receive(s, &wire.Hint{}) })
	}
	w.run(3 * time.Second)
	w.parted = func(a, b int) bool { return max(a, b) == n.index }
	missed := w.nodes[0].publish(100)
	w.run(time.Second)
	w.isolate()
	w.run(10 * time.Second)
	if !n.holds(missed) {
		t.Errorf("after 10 s the node lacks a block that all its contacts hold, and ready is %v", n.Ready())
	}
}

func TestAStrangersConfirmsDoNotKeepReceiptsFromAValidator(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 7, 1)
	validator, sentry, stranger := w.nodes[0], w.nodes[1], w.nodes[6]
	validator.sentry, validator.nat = sentry, true
	w.parted = func(a, b int) bool { return min(a, b) == validator.index && max(a, b) != sentry.index }
	for _, n := range append(w.nodes[1:6:6], validator) {
		n.strangers = 1
		n.start()
	}
	w.ready(w.nodes[:6]...)
	validator.publish(100)
	// Sixteen of these fit in a datagram, so this is 200 datagrams a second.
	w.clock.Every(20*time.Millisecond, func() {
		for i := range block.Ref(64) {
			sentry.receive(stranger, &wire.Confirm{Producer: wire.ProducerOf(validator.key), Block: i})
		}
	})
	p := validator.offer(w.body(100), 0)
	w.run(time.Minute)
	if !p.Confirmed {
		t.Errorf("after a minute a block is not confirmed; another node holds it: %v", w.nodes[5].holds(p.Header))
	}
}

func TestASentryThatCannotSaveStillPassesReceiptsBack(t *testing.T) {
	t.Parallel()
	w, validator, sentry := guardedWorld(t, 6)
	sentry.sync = time.Hour
	body := w.body(100)
	p := validator.answer(body, 0)
	for _, n := range w.nodes[2:] {
		n.push(p.Header, body) // as the sentry relays it
	}
	w.confirm(p)
}

func TestStrangersDoNotUseUpTheBudgetForAContactsAnswers(t *testing.T) {
	t.Parallel()
	w := withStrangers(t, 4, 8)
	holder, contact := w.nodes[0], w.nodes[1]
	holder.up = 1e6
	w.history(1, 4, 100)
	list := &wire.List{Producer: wire.ProducerOf(holder.key), Nonce: 2, Spans: []wire.Span{{First: 1, Last: 4}}}
	for _, s := range w.nodes[4:] {
		s.start()
		w.clock.Every(10*time.Millisecond, func() { holder.receive(s, list) })
	}
	w.run(5 * time.Second)
	const asked = 100 // over five seconds, which is four times what the contact's own budget carries
	answered := 0
	holder.alter = func(m wire.Message) wire.Message {
		if headers, ok := m.(*wire.Headers); ok && headers.Nonce == 4 {
			answered++
		}
		return m
	}
	for range asked {
		holder.receive(contact, &wire.List{Producer: list.Producer, Nonce: 4, Spans: list.Spans})
		w.run(50 * time.Millisecond)
	}
	if answered < asked {
		t.Errorf("%d of %d Lists of a contact were answered", answered, asked)
	}
}

func TestFalseHeadsOfManyProducersDoNotStopAStart(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const producers, strangers = 300, 10
	w := withStrangers(t, 5, strangers)
	n, keys := w.nodes[4], slices.Clone(w.network.Producers)
	var bare []*block.Header
	for i := range producers {
		h := w.sign(0, 1, ident.Hash{}, []byte{1})
		h.Producer = sha256.Sum256([]byte(strconv.Itoa(i)))
		keys, bare = append(keys, h.Producer), append(bare, h)
	}
	w.setNetwork(w.nodes, func(to *network.Network) { to.Producers = network.New("test", 3, keys, nil).Producers })
	w.parted = func(a, b int) bool { return max(a, b) >= n.index && min(a, b) != n.index }
	n.kill()
	for _, s := range w.nodes[5:] {
		s.start()
		if err := s.Store.SaveHeaders(bare...); err != nil {
			t.Fatal(err)
		}
		s.restart(nil)
		s.alter = func(m wire.Message) wire.Message {
			heads, ok := m.(*wire.Heads)
			if !ok {
				return nil
			}
			for i := range heads.Heads {
				heads.Heads[i].Through = heads.Heads[i].Top
			}
			return heads
		}
	}
	n.restart(nil)
	n.SetCrowded(2000)
	w.run(30 * time.Second)
	w.parted = func(a, b int) bool { return max(a, b) > n.index && min(a, b) != n.index }
	w.redial()
	w.ready(n)
}

func TestAForgedHeaderBansItsSenderWhateverItIsOfferedFor(t *testing.T) {
	t.Parallel()
	w := withStrangers(t, 4, 1)
	n, stranger := w.nodes[1], w.nodes[4]
	last := w.nodes[0].publish(100)
	w.spread(last)
	w.setNetwork(w.nodes, removing)
	stranger.start()
	forged := w.sign(0, 2, last.Hash, w.body(100))
	forged.Sig[0]++
	for range 100 {
		n.receive(stranger, &wire.Headers{Producer: wire.ProducerOf(last.Producer), Entries: []wire.Entry{{Header: *forged}}})
	}
	if checked := n.count("drop_block_signature"); checked > 10 {
		t.Errorf("it has checked %d forged signatures of one peer", checked)
	}
}
