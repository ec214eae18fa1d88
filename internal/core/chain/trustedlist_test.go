package chain_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/trust"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
)

// sealWithin is how soon running nodes follow a seal, by the manual.
const sealWithin = 15 * time.Second

// idleKeys returns keys that sign nothing. Each name has its own.
func idleKeys(name string, count int) (keys []ident.Key) {
	for i := range count {
		keys = append(keys, ident.Key(crypto.Sum(fmt.Append(nil, name, i))))
	}
	return keys
}

func sealsOf(keys []ident.Key) (entries []network.Retired) {
	for _, key := range keys {
		entries = append(entries, network.Retired{Key: key, Seq: 1, Hash: ident.Hash{1}, Lineage: 1, Sealed: true})
	}
	return entries
}

func (n *node) seals(key ident.Key) bool {
	return slices.ContainsFunc(n.Network().Retired, func(r network.Retired) bool { return r.Key == key && r.Sealed })
}

// freeThieves has the thieves go by no trusted node's word.
func (a *agreeing) freeThieves() {
	for _, n := range a.thieves {
		n.Trust().SetNetwork(network.New("test", 3, nil, nil))
	}
}

// keepThree leaves only three trusted nodes, the plain one, one other and one thief running, which makes long lists cheaper.
func (a *agreeing) keepThree() {
	for _, n := range slices.Concat(a.trusted[3:], a.thieves[:1], a.thieves[2:], a.nodes[10:]) {
		n.kill()
	}
	a.trusted, a.thieves, a.seed = a.trusted[:3], a.thieves[1:2], a.thieves[1]
	a.trust(a.trusted...)
	a.listed = *a.network
}

// answerAsReleased has the trusted nodes answer as dfdd41a6 does: with no second sum, no ranges and no pages of seals.
func (a *agreeing) answerAsReleased() {
	asked := map[wire.WordSalt]wire.AskWord{}
	alterAll(a.nodes, func(m wire.Message) wire.Message {
		switch m := m.(type) {
		case *wire.AskWord:
			if asked[m.Salt] = *m; m.Kind > wire.WordSeals {
				return nil
			}
		case *wire.Word:
			q, word := asked[m.Salt], *m
			var keys wire.KeysWord
			var seals wire.SealsWord
			if q.Kind == wire.WordKeys && wire.Unmarshal(m.Payload, &keys) == nil {
				keys.Listed, keys.Revision = keys.Agreed, 0
				word.Payload = wire.Marshal(&keys)
			} else if q.Kind == wire.WordSeals && wire.Unmarshal(m.Payload, &seals) == nil {
				word.Payload = wire.Marshal(&wire.SealsWord{Date: seals.Date, Keys: seals.Keys})
			}
			q.Signer = m.Signer
			signer := a.nodes[slices.IndexFunc(a.nodes, func(n *node) bool { return n.key == m.Signer })]
			word.Sig = crypto.Sign(signer.private, q.Signed(a.network.Name, word.Payload))
			return &word
		}
		return m
	})
}

// withBothReleases runs a test with trusted nodes of this release, and with ones that answer as dfdd41a6.
func withBothReleases(t *testing.T, test func(*testing.T, *agreeing)) {
	for _, released := range []bool{false, true} {
		t.Run(fmt.Sprint("released=", released), func(t *testing.T) {
			t.Parallel()
			a := newAgreeing(t)
			if released {
				a.answerAsReleased()
			}
			test(t, a)
		})
	}
}

func TestTrustedList_KeepsKeysWithBlocks(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for name, c := range map[string]struct {
		later   network.Members
		omitted int
	}{
		"idle keys":   {network.Members{Former: idleKeys("idle", 9000)}, 0},
		"sealed keys": {network.Members{Retired: sealsOf(idleKeys("idle", 16400))}, 17},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := newAgreeing(t)
			a.keepThree()
			a.plain.kill()
			a.nodes[1].kill()
			a.freeThieves()
			m := a.removal()
			a.give(a.trusted, m)
			a.run(time.Second)
			m.Former, m.Retired = append(m.Former, c.later.Former...), c.later.Retired
			a.give(a.trusted, m)
			a.give(nil, network.Members{Producers: a.remaining()})
			if a.rejoin(a.plain); !a.plain.holds(a.history...) {
				t.Error("the joiner is ready without the removed key's blocks")
			}
			if omitted := a.trusted[0].Status().Omitted; omitted != c.omitted {
				t.Errorf("a trusted node says that it omits %d keys", omitted)
			}
		})
	}
}

// The key is sealed after the others have left, and before twelve more are. So neither the first pages nor the list of seals have it.
func TestTrustedList_HoldsBlocksWhilePagesCome(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	withBothReleases(t, func(t *testing.T, a *agreeing) {
		a.keepThree()
		a.plain.kill()
		a.nodes[1].kill()
		a.freeThieves()
		former := idleKeys("idle", 4000)
		for _, m := range []network.Members{{Producers: a.listed.Producers}, a.seal(), {Producers: a.remaining(), Retired: append(a.seal().Retired, sealsOf(idleKeys("later", 12))...)}} {
			m.Former = former
			a.give(a.trusted, m)
			a.run(10 * time.Second)
		}
		forged := a.extend(a.history[2], 1, a.thieves)[0]
		a.give(nil, network.Members{Producers: a.listed.Producers})
		if a.rejoin(a.plain); a.plain.holds(forged) || !a.plain.holds(a.history...) || !a.thieves[0].holds(forged) {
			t.Errorf("the joiner has %v", a.plain.Store.Ranges(forged.Producer))
		}
	})
}

func TestTrustedList_SealCountsBeforeTheRest(t *testing.T) {
	t.Parallel()
	a := newAgreeing(t)
	a.answerAsReleased()
	a.keepThree()
	m := a.seal()
	m.Former = idleKeys("idle", 8000)
	a.give(a.trusted, m)
	a.until(10*time.Second, "the node follows", func() bool { return a.plain.seals(a.nodes[0].key) })
}

func TestTrustedList_SealIsNotDelayedByDifferingSums(t *testing.T) {
	t.Parallel()
	withBothReleases(t, func(_ *testing.T, a *agreeing) {
		// The plain node keeps its sessions with the first two, and cannot hear the third vote for this entry.
		disputed := []network.Retired{{Key: idleKeys("disputed", 1)[0], Seq: 1, Hash: ident.Hash{1}}}
		a.parted = func(i, j int) bool {
			return min(i, j) == a.trusted[4].index && max(i, j) == a.plain.index || a.walled(i, j)
		}
		a.give([]*node{a.trusted[0], a.trusted[1], a.trusted[4]}, network.Members{Producers: a.listed.Producers, Retired: disputed})
		a.run(100 * time.Second)
		m := a.seal()
		a.give(a.trusted[2:4], m)
		m.Retired = append(m.Retired, disputed...)
		a.give(a.trusted[1:2], m)
		a.until(sealWithin, "the node follows", func() bool { return a.plain.seals(a.nodes[0].key) })
	})
}

func TestTrustedList_SealPassesSilentKeptNodes(t *testing.T) {
	t.Parallel()
	a := newAgreeing(t)
	for _, n := range a.trusted[:2] {
		n.Trust().Serve(wire.WordKeys, func(trust.Request) {})
	}
	a.run(time.Minute)
	a.give(a.trusted[2:], a.seal())
	a.until(sealWithin, "the node follows", func() bool { return a.plain.seals(a.nodes[0].key) })
}

// The silent node could decide the seal.
func TestTrustedList_PollsRenewNoWait(t *testing.T) {
	t.Parallel()
	a := newAgreeing(t)
	a.give(a.nodes, a.removal())
	a.give(a.trusted[:3], a.seal())
	a.give(nil, a.removal())
	a.run(20 * time.Second)
	a.trusted[0].kill()
	for _, n := range []*node{a.hidden, a.trusted[4], a.plain} {
		if took := n.timeToReady(nil); took > 2*log.AnswerWait+time.Second {
			t.Errorf("node %d takes %v", n.index, took)
		}
	}
}

// timeRestarts has some keys leave in two groups, which the plain node knows only from the trusted ones. It returns how long that node's
// restarts take: alone, and after theirs with two more keys.
func timeRestarts(t *testing.T, former int) (took []time.Duration) {
	const mostBytes = 40_000 // a tenth of the keys
	a := newAgreeing(t)
	a.keepThree()
	a.freeThieves()
	a.rejoin(a.plain) // so that it waits for no node that has gone
	m := network.Members{Producers: a.listed.Producers}
	for _, name := range []string{"early", "late"} {
		m.Former = append(m.Former, idleKeys(name, former/2)...)
		a.give(a.trusted, m)
		a.run(12 * time.Second)
	}
	restart := func() {
		listing, before := a.network, a.plain.received
		a.network = &a.listed
		took = append(took, a.plain.timeToReady(nil))
		if a.network = listing; !slices.Equal(a.plain.Network().Former, listing.Former) || a.plain.received-before > mostBytes {
			t.Errorf("restart %d takes %d bytes, and gives %d former keys of %d", len(took), a.plain.received-before, len(a.plain.Network().Former), len(listing.Former))
		}
	}
	restart()
	a.plain.kill()
	m.Former = append(m.Former, idleKeys("missed", 2)...)
	a.stopWhile(a.trusted, func() {
		a.give(nil, m)
		a.run(time.Minute)
	})
	a.ready(a.trusted...)
	restart()

	before := a.plain.received
	a.trusted[0].restart(nil)
	if a.run(12 * time.Second); a.plain.received-before > mostBytes {
		t.Errorf("a trusted node's restart costs its caller %d bytes", a.plain.received-before)
	}
	return took
}

func TestTrustedList_RestartsFetchOnlyWhatDiffers(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const roundTrips = 10 * 2 * oneWay // which are a second at 100 ms
	usual := timeRestarts(t, 0)
	for i, took := range timeRestarts(t, 8000) {
		if took > usual[i]+roundTrips {
			t.Errorf("restart %d takes %v, and %v with no former key", i+1, took, usual[i])
		}
	}
}

// A seal that is withdrawn while both sides are down comes by no revision.
func TestTrustedList_ComparisonFindsWithdrawals(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	a := newAgreeing(t)
	m := a.seal()
	m.Former = idleKeys("idle", 1000)
	a.give(a.trusted, m)
	a.until(sealWithin, "the node follows", func() bool { return len(a.plain.Network().Former) == len(m.Former) })
	a.run(10 * time.Second)
	a.stopWhile(a.nodes, func() { a.give(nil, network.Members{Producers: a.listed.Producers, Former: m.Former}) })
	a.until(30*time.Second, "the key is open again", func() bool { return a.plain.Network().IsProducer(a.nodes[0].key) })
}

func TestTrustedList_TimesSurviveSumsAndStops(t *testing.T) {
	t.Parallel()
	a := newAgreeing(t)
	early, late := idleKeys("early", 300), idleKeys("late", 3)
	a.give(a.nodes, network.Members{Producers: a.listed.Producers, Former: early})
	a.run(3 * time.Minute)
	a.give(a.nodes, network.Members{Producers: a.listed.Producers, Former: slices.Concat(early, late)})
	for name, disk := range []*memfs.FS{nil, memfs.New()} {
		a.run(20 * time.Second)
		a.plain.kill()
		a.run(time.Minute)
		a.plain.timeToReady(disk)
		for _, key := range slices.Concat(early, late) {
			left := func(n *node) time.Duration { return n.Store.SealTime(key) - n.env.Now() }
			if here, there := left(a.plain), left(a.trusted[0]); (here - there).Abs() > 10*time.Second {
				t.Fatalf("start %d: a key stays open for %v, and for %v on a trusted node", name, here, there)
			}
		}
	}
}

// joinBesideQuotes restarts all honest nodes while the trusted ones are silent, and then has the plain one join.
func (a *agreeing) joinBesideQuotes() {
	alterAll(a.trusted, sendNothing)
	a.give(nil, network.Members{Producers: a.listed.Producers})
	a.plain.kill()
	a.stopWhile([]*node{a.nodes[1], a.hidden.sentry, a.hidden}, func() {})
	a.run(10 * time.Second)
	a.seed = a.thieves[1]
	a.plain.restart(memfs.New())
	a.run(20 * time.Second)
}

func TestQuotes_OutliveARestart(t *testing.T) {
	t.Parallel()
	for _, later := range []int{0, 12, 300} {
		a := newAgreeing(t)
		a.freeThieves()
		m := a.seal()
		a.give(a.trusted, m)
		a.run(time.Second)
		m.Retired = append(m.Retired, sealsOf(idleKeys("later", later))...)
		a.give(a.trusted, m)
		a.run(20 * time.Second)
		forged := a.extend(a.history[2], 1, a.thieves)[0]
		if a.joinBesideQuotes(); a.plain.holds(forged) || !a.plain.holds(a.history...) || len(a.plain.Network().Retired) <= later {
			t.Errorf("with %d later seals the joiner has %v, and %d entries", later, a.plain.Store.Ranges(forged.Producer), len(a.plain.Network().Retired))
		}
	}
}

func TestQuotes_LaterPagesBeatAWithdrawnSeal(t *testing.T) {
	t.Parallel()
	for name, setBack := range map[string]time.Duration{"running on": 0, "with clocks set back": time.Hour} {
		t.Run(name, func(t *testing.T) {
			a := newAgreeing(t)
			others := sealsOf(idleKeys("other", 30))
			a.give(a.trusted, network.Members{Producers: a.remaining(), Retired: slices.Concat(a.seal().Retired, others)})
			a.run(20 * time.Second)
			old := a.quotesOf(a.nodes[1])
			if opened := (network.Members{Producers: a.listed.Producers, Retired: others}); setBack == 0 {
				a.give(a.trusted, opened)
			} else {
				a.paths.Epoch = a.paths.Epoch.Add(-setBack)
				a.stopWhile(a.trusted, func() { a.give(nil, opened) })
			}
			a.run(time.Minute)
			next := a.nodes[0].publish(100)
			alterAll(a.trusted, sendNothing)
			a.give(nil, network.Members{Producers: a.listed.Producers})
			if a.joinAmidQuotes(old); !a.plain.holds(next) || !a.plain.seals(others[0].Key) {
				t.Errorf("after %d old quotes it has %v", len(old), a.plain.Store.Ranges(next.Producer))
			}
		})
	}
}

func TestTrustedList_HostileRangesProlongNoStart(t *testing.T) {
	t.Parallel()
	a := newAgreeing(t)
	hostile, answers := a.trusted[0], 0
	hostile.lie(func() *wire.KeysWord { return &wire.KeysWord{Run: 1, More: true, Revision: 1000} })
	hostile.Trust().Serve(wire.WordKeyRange, func(r trust.Request) {
		var q wire.KeyRange
		_ = wire.Unmarshal(r.Query, &q)
		w := &wire.KeyRangeWord{Run: 1, Parts: []wire.KeyPart{{Last: q.First + (q.Last-q.First)/2}, {Last: q.Last}}}
		if answers++; answers%3 == 0 {
			w.Parts, w.Keys = nil, []wire.KeyState{{Key: a.nodes[0].key, Sealed: true}, {Key: idleKeys(fmt.Sprint(answers), 1)[0]}}
		}
		r.Reply(wire.Marshal(w))
	})
	a.trusted[3].kill()
	a.trusted[4].kill()
	if took := a.plain.timeToReady(memfs.New()); took > 2*log.AnswerWait || answers == 0 || len(a.plain.Network().Former)+len(a.plain.Network().Retired) > 0 {
		t.Errorf("after %d answers and %v the node has the keys %v", answers, took, a.plain.Network().Members())
	}
}

// A node polls only two trusted nodes, and needs the pages of most.
func TestQuotes_LostPagesAreFetchedAgain(t *testing.T) {
	t.Parallel()
	a := newAgreeing(t)
	loses := true
	a.plain.alter = func(m wire.Message) wire.Message {
		if q, asks := m.(*wire.AskWord); asks && loses && q.Kind == wire.WordSealsPage {
			return nil
		}
		return m
	}
	a.give(a.trusted, network.Members{Producers: a.listed.Producers, Retired: sealsOf(idleKeys("sealed", 20))})
	a.run(30 * time.Second)
	loses = false
	a.run(15 * time.Second)
	if quotes, usual := a.quotesOf(a.plain), a.quotesOf(a.nodes[1]); len(quotes) != len(usual) || len(quotes) < 3*len(a.trusted) {
		t.Errorf("the node has %d quotes, and another %d", len(quotes), len(usual))
	}
}

func TestTrustedList_JoinerAwaitsADeletedKeyInTheirSilence(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "is ready without")
	a := newAgreeing(t)
	a.give(a.nodes, a.removal())
	a.give(nil, network.Members{Producers: a.remaining()})
	a.run(sealWithin)
	alterAll(a.trusted, sendNothing)
	a.rejoin(a.plain)
	early := !a.plain.holds(a.history...)
	alterAll(a.trusted, nil)
	a.until(30*time.Second, "the blocks come once they answer", func() bool { return a.plain.holds(a.history...) })
	if early {
		t.Error("the joiner is ready without the deleted key's blocks")
	}
}
