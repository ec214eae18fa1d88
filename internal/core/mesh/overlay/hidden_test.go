package overlay

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/ident"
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
