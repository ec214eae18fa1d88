package overlay

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func TestASentryNamesNoValidatorThatDiedEarlyInItsSession(t *testing.T) {
	n := newNet(t)
	sentry, validator, asker := n.add(false), n.add(false), n.add(false)
	sentry.configure = func(c *Config) {
		c.PrivatePeers, c.Bootstrap = []ident.Key{ident.KeyOf(validator.private)}, []netip.AddrPort{validator.addr}
	}
	validator.configure = func(c *Config) { c.Bootstrap, c.BehindSentries = []netip.AddrPort{sentry.addr}, true }
	asker.configure = func(c *Config) { c.Bootstrap = []netip.AddrPort{sentry.addr} }
	sentry.start()
	validator.start()
	asker.start()
	n.run(2 * time.Second)
	validator.Crash()
	n.run(5 * time.Minute)
	if named := sentry.missing(contactOf(sentry.peerFor(asker)), maxFound); len(named) > 0 || slices.Contains(sentry.Remember(), validator.addr) {
		t.Errorf("it names %v, and remembers %v", named, sentry.Remember())
	}
}

// guessedSentry returns a sentry, its validator, a peer that guesses, and a node that has never started.
func guessedSentry(t *testing.T) (n *testNet, sentry, validator, asker, absent *testNode) {
	n = newNet(t)
	sentry, validator, asker, absent = n.add(false), n.add(false), n.add(false), n.add(false)
	sentry.configure = func(c *Config) { c.PrivatePeers = []ident.Key{ident.KeyOf(validator.private)} }
	validator.configure = func(c *Config) { c.BehindSentries = true }
	n.bootstrap = []netip.AddrPort{sentry.addr}
	sentry.start()
	validator.start()
	asker.start()
	n.run(time.Minute)
	return n, sentry, validator, asker, absent
}

func TestASentryAnswersAGuessOfItsValidatorLikeAnyOther(t *testing.T) {
	type guess struct {
		top  uint64
		addr netip.AddrPort
	}
	for name, reaction := range map[string]func(sentry *testNode, asker *contact, g guess) any{
		"a dial-back": func(sentry *testNode, asker *contact, g guess) any {
			sentry.reach.onDialBack(asker, &wire.DialBack{Top: g.top, Addr: g.addr})
			return len(sentry.queue)
		},
		"its report": func(sentry *testNode, asker *contact, g guess) any {
			sentry.reach.onDialedBack(asker, &wire.DialedBack{Top: g.top})
			return len(sentry.queue)
		},
		"a referral": func(sentry *testNode, _ *contact, g guess) any {
			referral := &wire.Contact{Top: g.top, Addr: g.addr}
			return [...]bool{sentry.finder.worthDialing(referral), sentry.knownElsewhere(referral) == nil, sentry.present(crawlEntry{Top: g.top, Addr: g.addr, Named: true})}
		},
		"a dial of a referral": func(sentry *testNode, _ *contact, g guess) any {
			var ended, opened bool
			sentry.Turn(func() { sentry.finder.dialReferred(g.addr, func(c *contact) { ended, opened = true, c != nil }) })
			sentry.net.run(300 * time.Millisecond)
			early := ended
			sentry.net.run(time.Minute)
			return [...]bool{early, ended, opened}
		},
	} {
		var got []any
		for _, right := range [][2]bool{{}, {true, false}, {false, true}} {
			_, sentry, validator, asker, absent := guessedSentry(t)
			g := guess{absent.id.Top(), absent.addr}
			if right[0] {
				g.top = validator.id.Top()
			} else if right[1] {
				g.addr = validator.addr
			}
			got = append(got, reaction(sentry, sentry.roster.get(asker.id.Top()), g))
		}
		if got[1] != got[0] || got[2] != got[0] {
			t.Errorf("%s: %v for a wrong guess, %v for its ID, and %v for its address", name, got[0], got[1], got[2])
		}
	}
}

func TestASentryDoesNotReportItsValidatorAsSilent(t *testing.T) {
	n, sentry, validator, _, _ := guessedSentry(t)
	validator.Crash()
	if n.Clock.RunUntil(2*time.Minute, func() bool { return slices.Contains(sentry.live.silentContacts(), validator.id.Top()) }) {
		t.Error("its claims name the validator's ID")
	}
}
