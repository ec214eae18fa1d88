package mesh_test

import (
	"crypto/ed25519"
	"net/netip"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh"
	"github.com/larkcast/larkcast/internal/core/mesh/bandwidth"
	"github.com/larkcast/larkcast/internal/core/mesh/nettest"
	"github.com/larkcast/larkcast/internal/core/mesh/session"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func TestAHiddenNodeThatWakesCallsOnlyItsSentry(t *testing.T) {
	var (
		host nettest.Host
		m    *mesh.Mesh
	)
	sentry, earlier := netip.MustParseAddrPort("10.0.0.1:7000"), netip.MustParseAddrPort("10.0.1.1:7000")
	paths, sent := nettest.New(time.Hour), map[netip.AddrPort]int{}
	m = mesh.New(mesh.Config{
		Env: host.Boot(paths, nettest.Process{Flush: func() env.Time { return m.Flush() }}),
		Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), Network: "test", Crypto: session.Noise(),
		BehindSentries: true, Bootstrap: []netip.AddrPort{sentry}, Remembered: []netip.AddrPort{earlier},
		Send: func(d wire.Datagram) { sent[d.Addr]++ },
	})
	m.Start(bandwidth.NoTraffic())
	for _, paused := range []bool{false, true, false} {
		host.Paused = paused
		host.Turn(func() {})
		paths.Clock.Run(20 * time.Second)
	}
	if len(sent) != 1 || sent[sentry] == 0 {
		t.Errorf("it has sent %v", sent)
	}
}
