package chain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
)

// sealAndMute gives the seal to the trusted nodes alone, and has them send nothing until unmute is called.
func (a *agreeing) sealAndMute() (unmute func()) { return a.giveAndMute(a.seal()) }

// giveAndMute is sealAndMute for any members.
func (a *agreeing) giveAndMute(m network.Members) (unmute func()) {
	a.freeThieves()
	a.give(a.trusted, m)
	a.give(nil, network.Members{Producers: a.listed.Producers})
	a.run(20 * time.Second)
	alterAll(a.trusted, sendNothing)
	return func() { alterAll(a.trusted, nil) }
}

func sendNothing(wire.Message) wire.Message { return nil }

func alterAll(nodes []*node, alter func(wire.Message) wire.Message) {
	for _, n := range nodes {
		n.alter = alter
	}
}

// returns is the ways in which a node comes to a start.
var returns = map[string]struct{ stop, resume func(*node) }{
	"new disk": {(*node).kill, func(n *node) { n.restart(memfs.New()) }},
	"old disk": {(*node).kill, func(n *node) { n.restart(nil) }},
	"pause":    {func(n *node) { n.pause(true) }, func(n *node) { n.pause(false) }},
}

func TestAStartSavesNoBlockOfASealedKeyThatItStillLists(t *testing.T) {
	t.Parallel()
	for name, how := range returns {
		t.Run(name, func(t *testing.T) {
			a := newAgreeing(t)
			how.stop(a.plain)
			honest := a.nodes[1].publish(100)
			unmute := a.sealAndMute()
			fetched, body := a.extend(a.history[2], 1, a.thieves)[0], a.body(100)
			a.seed = a.thieves[1]
			how.resume(a.plain)
			a.run(time.Second)
			pushed := a.sign(0, fetched.Seq+1, fetched.Hash, body)
			a.thieves[1].push(pushed, body)
			a.run(2 * time.Second)
			unmute()
			if a.ready(a.plain); !a.plain.holds(honest) || !a.plain.holds(a.history...) {
				t.Error("it is ready without the true blocks")
			}
			a.run(30 * time.Second)
			for _, h := range []*block.Header{fetched, pushed} {
				if a.plain.holds(h) || !a.thieves[1].holds(h) {
					t.Errorf("it has taken forged block %d, or that was not offered", h.Seq)
				}
			}
		})
	}
}

func TestAStartWithNoQuorumGetsBlocksThoughNoTrustedNodeAnswers(t *testing.T) {
	t.Parallel()
	a := newAgreeing(t)
	a.plain.kill()
	missed := a.nodes[1].publish(100)
	for _, n := range a.nodes {
		if n != a.nodes[1] && n != a.plain {
			n.kill()
		}
	}
	a.seed = a.nodes[1]
	a.plain.restart(nil)
	if a.run(log.AnswerWait + time.Second); !a.plain.holds(missed) || a.plain.Ready() {
		t.Errorf("it holds the block: %v; %+v", a.plain.holds(missed), a.plain.Status())
	}
}

// The thieves are most of the peers that it hears.
func TestAJoinerThatHearsNoTrustedNodeTakesNoForgedBlock(t *testing.T) {
	t.Parallel()
	for name, how := range returns {
		t.Run(name, func(t *testing.T) {
			a := newAgreeing(t)
			how.stop(a.plain)
			honest := a.nodes[1].publish(100)
			unmute := a.sealAndMute()
			forged := a.extend(a.history[2], 1, a.thieves)[0]
			a.seed = a.thieves[1]
			how.resume(a.plain)
			if a.run(time.Minute); !a.plain.holds(honest) || !a.plain.holds(a.history...) {
				t.Error("it lacks true blocks while the trusted nodes are silent")
			}
			unmute()
			if a.ready(a.plain); a.plain.holds(forged) {
				t.Error("the joiner has taken a forged block")
			}
		})
	}
}

func TestAJoinerThatHearsOnlyThievesTakesNoForgedBlock(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "has taken a forged block")
	a := newAgreeing(t)
	a.sealAndMute()
	forged := a.extend(a.history[2], 1, a.thieves)[0]
	a.nodes[1].kill()
	a.hidden.sentry.kill()
	a.seed = a.thieves[1]
	a.plain.restart(memfs.New())
	if a.run(time.Minute); a.plain.holds(forged) {
		t.Error("the joiner has taken a forged block")
	}
}

// quotesOf returns what a node sends when it is asked for quotes.
func (a *agreeing) quotesOf(n *node) []*wire.Quote {
	return a.answerTo(n, &wire.AskQuotes{Pages: true})
}

func (a *agreeing) answerTo(n *node, question *wire.AskQuotes) (quotes []*wire.Quote) {
	n.alter = func(m wire.Message) wire.Message {
		if q, ok := m.(*wire.Quote); ok {
			quotes = append(quotes, q)
		}
		return m
	}
	n.receive(a.thieves[1], question)
	a.run(time.Second)
	n.alter = nil
	return quotes
}

// withdrawSeal seals the first key and opens it again. It returns the quotes of that seal, and the key's next block.
func (a *agreeing) withdrawSeal() (old []*wire.Quote, next *block.Header) {
	a.give(a.trusted, a.seal())
	a.run(20 * time.Second)
	if old = a.quotesOf(a.nodes[1]); len(old) != len(a.trusted) {
		a.t.Fatalf("a node has %d quotes of the seal", len(old))
	}
	a.give(a.trusted, network.Members{Producers: a.listed.Producers})
	a.run(time.Minute)
	return old, a.nodes[0].publish(100)
}

// joinAmidQuotes starts the plain node on a new disk, while a thief keeps sending it quotes.
func (a *agreeing) joinAmidQuotes(quotes []*wire.Quote) {
	a.seed = a.nodes[1]
	a.plain.restart(memfs.New())
	for range 20 {
		for _, q := range quotes {
			a.plain.receive(a.thieves[1], q)
		}
		a.run(time.Second)
	}
}

// withholdQuotes leaves the thief's as the only ones.
func (a *agreeing) withholdQuotes() {
	alterAll(a.nodes, func(m wire.Message) wire.Message {
		if _, is := m.(*wire.Quote); is {
			return nil
		}
		return m
	})
}

func TestQuotesSealNoKeyAgainstTheTrustedNodes(t *testing.T) {
	t.Parallel()
	forge := func(quotes []*wire.Quote) (forged []*wire.Quote) {
		for _, q := range quotes {
			forged = append(forged, new(*q))
			forged[len(forged)-1].Sig[0]++
		}
		return forged
	}
	for name, c := range map[string]struct {
		shown func([]*wire.Quote) []*wire.Quote
		down  int // trusted nodes, at the start
	}{
		"forged ones":            {forge, 5},
		"those of two":           {func(all []*wire.Quote) []*wire.Quote { return all[:2] }, 5},
		"old ones, beside three": {slices.Clone[[]*wire.Quote], 2},
	} {
		t.Run(name, func(t *testing.T) {
			a := newAgreeing(t)
			old, next := a.withdrawSeal()
			a.withholdQuotes()
			alterAll(a.trusted[:c.down], sendNothing)
			if a.joinAmidQuotes(c.shown(old)); !a.plain.holds(next) {
				t.Error("it lacks the key's next block")
			}
		})
	}
}

func TestOnePeerCannotBringBackAWithdrawnSeal(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for name, c := range map[string]struct {
		down                    int
		restartTrusted, restart bool // before the silence, and the others during it
	}{
		"all are silent":      {down: 5},
		"three are silent":    {down: 3},
		"they have restarted": {down: 5, restartTrusted: true},
		"the peers restart":   {down: 5, restart: true},
	} {
		t.Run(name, func(t *testing.T) {
			a := newAgreeing(t)
			old, next := a.withdrawSeal()
			restartInTurn := func(nodes []*node) {
				for _, n := range nodes {
					n.restart(nil)
					a.run(20 * time.Second)
				}
			}
			others := slices.Concat(a.nodes[:2], a.nodes[7:])
			if c.restartTrusted {
				restartInTurn(slices.Concat(a.trusted, others))
			}
			if alterAll(a.trusted[:c.down], sendNothing); c.restart {
				restartInTurn(others)
			}
			if a.joinAmidQuotes(old); !a.plain.holds(next) {
				t.Error("it lacks the key's next block")
			}
		})
	}
}

func TestAThiefCannotHideASealBehindEarlierQuotes(t *testing.T) {
	t.Parallel()
	a := newAgreeing(t)
	a.run(20 * time.Second)
	unsealed := a.quotesOf(a.nodes[1])
	a.plain.kill()
	a.sealAndMute()
	forged := a.extend(a.history[2], 1, a.thieves)[0]
	if a.joinAmidQuotes(unsealed); len(unsealed) != len(a.trusted) || a.plain.holds(forged) || !a.plain.holds(a.history...) {
		t.Errorf("after %d quotes it has %v", len(unsealed), a.plain.Store.Ranges(a.nodes[0].key))
	}
}

func TestAWithdrawnSealEndsWhenTheTrustedNodesAreBack(t *testing.T) {
	t.Parallel()
	a := newAgreeing(t)
	old, next := a.withdrawSeal()
	a.withholdQuotes()
	alterAll(a.trusted, sendNothing)
	a.joinAmidQuotes(old)
	alterAll(a.trusted, nil)
	a.until(2*time.Minute, "it has the key's next block", func() bool { return a.plain.holds(next) })
}

func TestAJoinerThatHearsOnlyOldQuotesTakesNoWithdrawnSeal(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "lacks the key's next block")
	a := newAgreeing(t)
	old, next := a.withdrawSeal()
	a.withholdQuotes()
	alterAll(a.trusted, sendNothing)
	if a.joinAmidQuotes(old); !a.plain.holds(next) {
		t.Error("it lacks the key's next block")
	}
}

func TestAThiefsRecordGivesAJoinerNoEndForASealWithoutOne(t *testing.T) {
	t.Parallel()
	a := newAgreeing(t)
	unmute := a.giveAndMute(network.Members{Producers: a.remaining(), Retired: []network.Retired{{Key: a.nodes[0].key, Sealed: true}}})
	forged := a.extend(a.history[2], 1, a.thieves)[0]
	a.seed = a.thieves[1]
	a.plain.restart(memfs.New())
	a.plain.receive(a.thieves[1], &wire.Record{Header: *forged})
	a.run(time.Second)
	unmute()
	if a.run(time.Minute); a.plain.holds(forged) {
		t.Error("the joiner has taken a forged block")
	}
	if s := a.plain.Status(); !s.Ready || a.plain.holds(a.history[0]) || len(s.Excluded) == 0 {
		t.Errorf("the joiner does not wait for an end to be named, and say so: %+v", s)
	}
	a.give(a.trusted, a.seal())
	if a.run(time.Minute); a.plain.holds(forged) || !a.plain.holds(a.history...) {
		t.Errorf("once the end is named, the joiner holds %v", a.plain.Store.Ranges(forged.Producer))
	}
}

func TestARecordThatComesWhileSealsAreAwaitedIsKeptAfterwards(t *testing.T) {
	t.Parallel()
	a := newAgreeing(t)
	unmute := a.sealAndMute()
	unspread := a.sign(1, 1, ident.Hash{}, a.body(100))
	a.seed = a.thieves[1]
	a.plain.restart(memfs.New())
	a.plain.receive(a.thieves[1], &wire.Record{Header: *unspread})
	a.run(time.Second)
	unmute()
	a.run(10 * time.Second)
	if latest := a.plain.Store.Latest(unspread.Producer); latest == nil || *latest != *unspread {
		t.Errorf("its latest header is %v", latest)
	}
}

// The seal comes while the joiner fetches the key's blocks as those of a producer.
func TestAJoinerGetsALongHistoryWheneverItLearnsOfTheSeal(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, after := range []time.Duration{0, 20 * time.Millisecond, 2 * time.Second} {
		a := newAgreeing(t)
		a.plain.kill()
		history := slices.Concat(a.history, a.nodes[0].publishMany(250, 3000))
		a.run(5 * time.Second)
		a.history[2] = history[len(history)-1] // where the seal ends it
		a.extend(a.history[2], 2, a.thieves)
		unmute := a.sealAndMute()
		a.seed = a.thieves[1]
		a.plain.restart(memfs.New())
		a.run(after)
		unmute()
		if a.ready(a.plain); !a.plain.holds(history...) {
			t.Errorf("%v: it is ready with %v", after, a.plain.Store.Ranges(history[0].Producer))
		}
	}
}
