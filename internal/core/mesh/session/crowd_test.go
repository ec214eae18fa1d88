package session_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/session"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func TestCrowd_GivesWayToQueuedWorkAndToUrgentCallers(t *testing.T) {
	const callers = 150
	for name, c := range map[string]struct {
		rationed, urgent bool
		waited           time.Duration
		all              bool
	}{
		"behind a queue":  {rationed: true, waited: 100 * time.Millisecond},
		"urgent":          {rationed: true, urgent: true, waited: 100 * time.Millisecond, all: true},
		"with no queue":   {rationed: true, all: true},
		"at a plain node": {waited: 100 * time.Millisecond, all: true},
	} {
		w, b, _ := newPair()
		b.RationCrowd(c.rationed)
		for i := range callers {
			a := w.add(fmt.Sprintf("10.1.0.%d:7000", i+1), "test")
			a.Layer = session.New(session.Config{
				Env: a.env, Key: a.key, Network: "test", Crypto: session.Noise(), Host: a, Send: a.emit, Urgent: func(netip.AddrPort) bool { return c.urgent },
			})
			a.dial(b)
			hello := w.flying[0].Bytes
			b.Open(wire.Datagram{Addr: a.addr, Size: len(hello), Bytes: hello, Waited: c.waited})
			w.flying = nil
		}
		if taken := b.HalfOpen(); taken == 0 || taken == callers != c.all {
			t.Errorf("%s: %d of %d got a key exchange", name, taken, callers)
		}
	}
}
