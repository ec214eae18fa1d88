package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
)

// sealAndMute gives the seal to the trusted nodes alone, and has them send nothing until unmute is called.
func (a *agreeing) sealAndMute() (unmute func()) {
	for _, n := range a.thieves {
		n.Trust().SetNetwork(network.New("test", 3, nil, nil))
	}
	a.give(a.trusted, a.seal())
	a.give(nil, network.Members{Producers: a.listed.Producers})
	a.run(20 * time.Second)
	for _, n := range a.trusted {
		n.alter = func(wire.Message) wire.Message { return nil }
	}
	return func() {
		for _, n := range a.trusted {
			n.alter = nil
		}
	}
}

func TestAStartSavesNoBlockOfASealedKeyThatItStillLists(t *testing.T) {
	t.Parallel()
	for name, how := range map[string]struct{ stop, resume func(*node) }{
		"new disk": {(*node).kill, func(n *node) { n.restart(memfs.New()) }},
		"old disk": {(*node).kill, func(n *node) { n.restart(nil) }},
		"pause":    {func(n *node) { n.pause(true) }, func(n *node) { n.pause(false) }},
	} {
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

func TestAJoinerThatHearsNoTrustedNodeTakesNoForgedBlock(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "has taken a forged block")
	a := newAgreeing(t)
	unmute := a.sealAndMute()
	forged := a.extend(a.history[2], 1, a.thieves)[0]
	a.seed = a.thieves[1]
	a.plain.restart(memfs.New())
	a.run(2 * log.AnswerWait)
	unmute()
	if a.ready(a.plain); a.plain.holds(forged) {
		t.Error("the joiner has taken a forged block")
	}
}

func TestAThiefsRecordGivesAJoinerNoEndForASealWithoutOne(t *testing.T) {
	t.Parallel()
	a := newAgreeing(t)
	unmute := a.sealAndMute()
	a.give(a.trusted, network.Members{Producers: a.remaining(), Retired: []network.Retired{{Key: a.nodes[0].key, Sealed: true}}})
	a.give(nil, network.Members{Producers: a.listed.Producers})
	forged := a.extend(a.history[2], 1, a.thieves)[0]
	a.seed = a.thieves[1]
	a.plain.restart(memfs.New())
	a.plain.receive(a.thieves[1], &wire.Record{Header: *forged})
	a.run(time.Second)
	unmute()
	if a.run(time.Minute); a.plain.holds(forged) {
		t.Error("the joiner has taken a forged block")
	}
	if !a.plain.Ready() || !a.plain.holds(a.history...) {
		t.Errorf("the joiner lacks true blocks, or is not ready: %s", a.plain.Why())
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
