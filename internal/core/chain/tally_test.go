package chain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/publish"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
)

// behindOneContact returns a producer behind NAT that reaches only node 1, and that has a given bootstrap node.
func behindOneContact(t *testing.T, bootstrap int) (w *world, producer, contact *node) {
	w = idleWorld(t, 5, 1)
	producer, contact, w.seed = w.nodes[0], w.nodes[1], w.nodes[bootstrap]
	for _, n := range w.nodes {
		n.start()
	}
	w.ready(w.nodes...)
	producer.nat, producer.strangers = true, 3
	w.parted = func(a, b int) bool { return min(a, b) == producer.index && max(a, b) != contact.index }
	return w, producer, contact
}

// inventReceipts has a node give each receipt under a new key, and serve no block.
func (n *node) inventReceipts() {
	invented := byte(0)
	n.alter = func(m wire.Message) wire.Message {
		if receipt, ok := m.(*wire.Receipt); ok {
			invented++
			return &wire.Receipt{Block: receipt.Block, Replica: ident.Key{invented}, Sample: receipt.Sample, Base: receipt.Base}
		}
		return mute(m)
	}
}

func TestAnOnlyContactCannotInventReceipts(t *testing.T) {
	t.Parallel()
	w, producer, contact := behindOneContact(t, 2)
	contact.inventReceipts()
	p := producer.answer(w.body(100), 0)
	if w.run(15 * time.Second); p.Confirmed {
		t.Fatal("the block is confirmed by invented receipts")
	}
	if !producer.Status().Uncorroborated {
		t.Error("the status does not say why the block is pending")
	}
	producer.strangers = 2
	w.isolate()
	if w.confirm(p); !w.nodes[2].holds(p.Header) {
		t.Error("the block is confirmed without an honest copy")
	}
}

// aroundOneReachable returns a world in which all are behind NAT but node 1, their bootstrap node.
func aroundOneReachable(t *testing.T) *world {
	w := idleWorld(t, 5, 1)
	w.seed, w.nodes[0].strangers = w.nodes[1], 3
	w.parted = func(a, b int) bool { return a != 1 && b != 1 }
	for _, n := range w.nodes {
		n.nat = n != w.seed
	}
	for _, n := range w.nodes {
		n.start()
	}
	w.ready(w.nodes...)
	return w
}

func TestReceiptsThroughOnePeerCountIfTheOperatorNamedIt(t *testing.T) {
	t.Parallel()
	w := aroundOneReachable(t)
	w.nodes[0].publish(100)
	w.seed.restartWithNewKey() // which makes no second reachable node
	w.run(2 * time.Second)
	w.nodes[0].publish(100)
	_, validator, _ := guardedWorld(t, 5)
	validator.publish(100)
}

// The bootstrap node is honest and lacks the block. All that it passes on is the liar's own receipt.
func TestANamedRelayDoesNotVouchForAnotherRelaysReceipts(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 3, 1)
	producer, liar, bootstrap := w.nodes[0], w.nodes[1], w.nodes[2]
	w.seed = bootstrap
	for _, n := range w.nodes {
		n.start()
	}
	w.ready(w.nodes...)
	w.network.Confirmations, producer.nat = 3, true
	sent := byte(0)
	liar.alter = func(m wire.Message) wire.Message {
		if receipt, ok := m.(*wire.Receipt); ok {
			if sent++; sent%3 > 0 {
				return &wire.Receipt{Block: receipt.Block, Replica: ident.Key{sent}, Sample: receipt.Sample, Base: receipt.Base}
			}
		}
		return m
	}
	bootstrap.alter = fetchNothing
	p := producer.answer(w.body(100), 0)
	if w.run(15 * time.Second); p.Confirmed || !producer.Status().Uncorroborated {
		t.Errorf("confirmed: %v, with an honest copy: %v", p.Confirmed, bootstrap.holds(p.Header))
	}
}

func TestABlockThatALyingSentryConfirmedSpreadsThroughTheNextSentry(t *testing.T) {
	t.Parallel()
	w, validator, sentry := guardedWorld(t, 5)
	sentry.inventReceipts()
	h, second := validator.publish(100), w.nodes[2]
	if w.run(retention / 2); second.holds(h) {
		t.Fatal("the sentry has let the block out")
	}
	validator.secondSentry = second
	w.parted = func(a, b int) bool { return min(a, b) == validator.index && max(a, b) > second.index }
	validator.meet(second)
	w.wantOnEveryStream(h.Hash)
}

// The other contact is honest, and lacks the block that the liar keeps from it.
func TestABootstrapNodesWordIsNotEnoughWhileAnotherContactAnswers(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 3, 1)
	producer, liar, honest := w.nodes[0], w.nodes[1], w.nodes[2]
	w.seed = liar
	for _, n := range w.nodes {
		n.start()
	}
	w.ready(w.nodes...)
	w.network.Confirmations, producer.nat = 3, true
	liar.inventReceipts()
	honest.alter = fetchNothing
	p := producer.answer(w.body(100), 0)
	if w.run(15 * time.Second); p.Confirmed || !producer.Status().Uncorroborated {
		t.Errorf("confirmed: %v, with an honest copy: %v", p.Confirmed, honest.holds(p.Header))
	}
}

// The second contact reaches nobody else, so it has no receipt to relay.
func TestABootstrapNodesWordCountsOnceAnotherContactHasTheBlock(t *testing.T) {
	t.Parallel()
	for _, dies := range []bool{false, true} {
		w, producer, contact := behindOneContact(t, 1)
		second, apart := w.nodes[2], w.parted
		producer.strangers, second.alter, contact.alter = 2, fetchNothing, dropSignatures
		w.parted = func(a, b int) bool {
			if a == second.index || b == second.index {
				return min(a, b) != producer.index
			}
			return apart(a, b)
		}
		p := producer.answer(w.body(100), 0)
		if w.run(5 * time.Second); p.Confirmed || !contact.holds(p.Header) {
			t.Fatalf("confirmed on one relay's word: %v", p.Confirmed)
		}
		if second.alter = nil; dies {
			second.kill()
			if w.run(time.Minute); p.Confirmed {
				t.Fatal("the other contact's silence has confirmed the block")
			}
			second.start()
		}
		w.until(20*time.Second, "the block is confirmed", func() bool { return p.Confirmed })
	}
}

func TestABootstrapNodeThatIsTheLastContactLeftCannotInventReceipts(t *testing.T) {
	t.Parallel()
	w, producer, contact := behindOneContact(t, 1)
	contact.inventReceipts()
	p := producer.answer(w.body(100), 0)
	if w.run(retention / 2); p.Confirmed || !producer.Status().Uncorroborated {
		t.Fatalf("confirmed by invented receipts: %v", p.Confirmed)
	}
	producer.strangers = 2
	w.isolate()
	w.wantOnEveryStream(w.confirm(p).Hash)
}

// Each sentry gives its own receipt and relays the other's. The second then gets a new key, with which it gives a third.
func TestTwoSentriesThatAreCutOffAreTwoReplicas(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 5, 1)
	validator, second := w.nodes[0], w.nodes[2]
	validator.sentry, validator.secondSentry, validator.nat = w.nodes[1], second, true
	w.walled = func(a, b int) bool { return min(a, b) == validator.index && max(a, b) > second.index }
	w.isolate()
	for _, n := range append(w.nodes[1:], validator) {
		n.start()
	}
	w.ready(w.nodes...)
	w.isolate(0, 1, 2)
	p := validator.answer(w.body(100), 0)
	if w.run(3 * time.Second); p.Confirmed || !second.holds(p.Header) {
		t.Fatalf("with two copies of three the block is confirmed: %v", p.Confirmed)
	}
	second.restartWithNewKey()
	if w.run(20 * time.Second); p.Confirmed || !second.holds(p.Header) {
		t.Fatalf("after a new key the block is confirmed: %v", p.Confirmed)
	}
	w.isolate()
	w.redial()
	w.confirm(p)
}

// dropSignatures is an alter with which a node relays receipts as dfdd41a6 does, without their signatures.
func dropSignatures(m wire.Message) wire.Message {
	if receipt, ok := m.(*wire.Receipt); ok {
		unsigned := *receipt
		unsigned.Sig = block.Signature{}
		return &unsigned
	}
	return m
}

// fetchNothing is an alter with which a node gets no block.
func fetchNothing(m wire.Message) wire.Message {
	if m.Type().Family() == wire.FamilyPull {
		return nil
	}
	return m
}

func (n *node) restartWithNewKey() {
	n.kill()
	n.private = keyOf(9)
	n.key = ident.KeyOf(n.private)
	for _, other := range n.world.nodes {
		if old := other.peers[n.index]; old != nil {
			old.Gone = true
			delete(other.peers, n.index)
		}
	}
	n.restart(memfs.New())
}

// journal/bugs/invented-receipts.md shows that no rule can end this and still confirm through an honest relay.
func TestARelayThatTheOperatorNamedCannotInventReceipts(t *testing.T) {
	t.Parallel()
	for name, begin := range map[string]func(*testing.T) *world{
		"a sentry":                func(t *testing.T) *world { return sharedSentryWorld(t, 1, 0) },
		"the only reachable node": aroundOneReachable,
	} {
		t.Run(name, func(t *testing.T) {
			knownbug.Expect(t, "confirmed by invented receipts")
			w := begin(t)
			w.nodes[1].inventReceipts()
			p := w.nodes[0].answer(w.body(100), 0)
			if w.run(15 * time.Second); p.Confirmed {
				t.Error("the block is confirmed by invented receipts")
			}
		})
	}
}

// besideFullDisks has a producer behind NAT that reaches only the nodes 1 to 3. Of those only node 1 saves blocks.
func besideFullDisks(t *testing.T) *world {
	w := idleWorld(t, 6, 1)
	w.seed = w.nodes[5]
	for _, n := range w.nodes {
		n.start()
	}
	w.ready(w.nodes...)
	w.nodes[0].nat, w.nodes[0].strangers = true, 2
	w.parted = func(a, b int) bool { return min(a, b) == 0 && max(a, b) > 3 }
	w.nodes[2].alter, w.nodes[3].alter = fetchNothing, fetchNothing
	return w
}

func TestContactsThatCannotSaveABlockRelayReceiptsToAProducerBehindNAT(t *testing.T) {
	t.Parallel()
	w := besideFullDisks(t)
	p := w.nodes[0].answer(w.body(100), 0)
	w.wantCopiesWhenConfirmed(p, p.Header)
}

func TestTwoOfEnoughContactsCannotInventThreeReceipts(t *testing.T) {
	t.Parallel()
	w := besideFullDisks(t)
	w.nodes[1].inventReceipts()
	w.nodes[2].inventReceipts()
	p := w.nodes[0].answer(w.body(100), 0)
	if w.run(time.Minute); p.Confirmed {
		t.Error("the block is confirmed by invented receipts")
	}
}

func TestOneOfEnoughContactsCannotInventTheThirdReceipt(t *testing.T) {
	t.Parallel()
	w := besideFullDisks(t)
	liar := w.nodes[2]
	w.nodes[4].alter, w.nodes[5].alter = fetchNothing, fetchNothing
	liar.alter = func(m wire.Message) wire.Message {
		if receipt, ok := m.(*wire.Receipt); ok && receipt.Replica != liar.key {
			return &wire.Receipt{Block: receipt.Block, Replica: ident.Key{1}, Sample: receipt.Sample, Base: receipt.Base}
		}
		return m
	}
	p := w.nodes[0].answer(w.body(100), 0)
	if w.run(time.Minute); p.Confirmed {
		t.Error("the block is confirmed with two copies")
	}
}

// The liar gives its own receipt to the relays alone, and names an invented replica to the producer.
func TestAContactThatIsNamedByARelayCannotStandForAnotherReplicaToo(t *testing.T) {
	t.Parallel()
	w := besideFullDisks(t)
	producer, liar := w.nodes[0], w.nodes[2]
	w.nodes[4].alter, w.nodes[5].alter = fetchNothing, fetchNothing
	liar.alter = func(m wire.Message) wire.Message {
		if own, ok := m.(*wire.Receipt); ok && own.Replica == liar.key {
			w.clock.After(oneWay, func() {
				w.nodes[3].receive(liar, own)
				producer.receive(liar, &wire.Receipt{Block: own.Block, Replica: ident.Key{1}, Sample: own.Sample, Base: own.Base})
			})
			return nil
		}
		return m
	}
	p := producer.answer(w.body(100), 0)
	if w.run(time.Minute); p.Confirmed || !liar.holds(p.Header) {
		t.Errorf("with two copies the block is confirmed: %v", p.Confirmed)
	}
}

func TestAReplicaBehindRelaysThatGetsANewKeyCountsOnce(t *testing.T) {
	t.Parallel()
	for after := 4 * time.Second; after < 6*time.Second; after += 200 * time.Millisecond {
		w := besideFullDisks(t)
		w.nodes[5].alter = fetchNothing
		p := w.nodes[0].answer(w.body(100), 0)
		w.run(after)
		w.nodes[4].restartWithNewKey()
		if w.run(20 * time.Second); p.Confirmed || !w.nodes[4].holds(p.Header) {
			t.Errorf("with a new key after %v the block is confirmed: %v", after, p.Confirmed)
		}
	}
}

func TestALateRelayedReceiptDoesNotCountAMachineTwice(t *testing.T) {
	t.Parallel()
	w := besideFullDisks(t)
	producer, relay, wiped := w.nodes[0], w.nodes[3], w.nodes[4]
	w.nodes[5].alter = fetchNothing
	body, oldKey := w.body(100), wiped.key
	var late *wire.Receipt
	producer.alter = func(m wire.Message) wire.Message {
		if first, ok := m.(*wire.Confirm); ok && late == nil {
			late = &wire.Receipt{Block: first.Block, Replica: oldKey, Sample: publish.SampleOf(body, first.Salt), Base: 1}
		}
		return m
	}
	p := producer.answer(body, 0)
	w.run(4 * time.Second)
	wiped.restartWithNewKey()
	for range 100 {
		producer.receive(relay, late)
		w.run(100 * time.Millisecond)
	}
	if p.Confirmed || !wiped.holds(p.Header) {
		t.Errorf("with two copies the block is confirmed: %v", p.Confirmed)
	}
}

// The honest contact has the block, and relays the liar's own receipt.
func TestReceipts_SecondRelayLendsALiarNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, 1)
	producer, liar := w.nodes[0], w.nodes[2]
	w.network.Confirmations, producer.nat = 3, true
	liar.alter = func(m wire.Message) wire.Message {
		if receipt, ok := m.(*wire.Receipt); ok && receipt.Replica != liar.key {
			return &wire.Receipt{Block: receipt.Block, Replica: ident.Key{1}, Sample: receipt.Sample, Base: receipt.Base}
		}
		return m
	}
	p := producer.answer(w.body(100), 0)
	if w.run(15 * time.Second); p.Confirmed || !producer.Status().Uncorroborated {
		t.Errorf("with two copies of three, the block is confirmed: %v", p.Confirmed)
	}
}

func TestReceipts_KnownKeysCountThroughOneRelay(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name                         string
		listed, met, forged, confirm bool
	}{
		{name: "strangers"},
		{name: "voters", listed: true, confirm: true},
		{name: "earlier contacts", met: true, confirm: true},
		{name: "the relay changes what they say", listed: true, met: true, forged: true},
	} {
		w := idleWorld(t, 5, 1)
		producer, relay := w.nodes[0], w.nodes[1]
		if c.listed {
			w.network.Voters = slices.SortedFunc(slices.Values([]ident.Key{w.nodes[2].key, w.nodes[3].key}), ident.Key.Compare)
		}
		w.seed = w.nodes[2]
		for _, n := range w.nodes {
			n.nat = !c.met && n.index > 2 || n == producer
			n.start()
		}
		w.ready(w.nodes...)
		w.run(time.Second)
		if !c.met {
			if err := producer.Store.SetPeers(nil); err != nil {
				t.Fatal(err)
			}
		}
		producer.strangers = 3
		w.parted = func(a, b int) bool { return min(a, b) == producer.index && max(a, b) != relay.index }
		relay.alter = func(m wire.Message) wire.Message {
			if receipt, ok := m.(*wire.Receipt); ok && c.forged {
				changed := *receipt
				changed.Base = 0
				return &changed
			}
			return m
		}
		p := producer.answer(w.body(100), 0)
		if w.run(15 * time.Second); p.Confirmed != c.confirm {
			t.Errorf("%s: the block is confirmed: %v", c.name, p.Confirmed)
		}
	}
}

func TestReceipts_TwoRelaysCannotInventThem(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "confirmed with two copies")
	w := newWorld(t, 3, 1)
	producer := w.nodes[0]
	w.network.Confirmations, producer.nat = 3, true
	for _, liar := range w.nodes[1:] {
		liar.alter = func(m wire.Message) wire.Message {
			if receipt, ok := m.(*wire.Receipt); ok && receipt.Replica != liar.key {
				return &wire.Receipt{Block: receipt.Block, Replica: ident.Key{1}, Sample: receipt.Sample, Base: receipt.Base}
			}
			return m
		}
	}
	p := producer.answer(w.body(100), 0)
	if w.run(15 * time.Second); p.Confirmed {
		t.Error("the block is confirmed with two copies")
	}
}
