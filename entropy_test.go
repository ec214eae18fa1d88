package larkcast_test

import (
	"crypto/ed25519"
	"math/rand/v2"
	"net/netip"
	"testing"

	"github.com/larkcast/larkcast/internal/core"
	"github.com/larkcast/larkcast/internal/core/mesh/session"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

func TestSessionSecretsDoNotFollowFromTheCoresGenerator(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		var crypto session.Crypto
		m := nodetest.New(t, 1).Members[0]
		m.NewCore = func(c core.Config) *core.Node {
			crypto = c.Crypto
			return core.New(c)
		}
		m.Start()
		cookie := func() session.Cookie {
			identity := crypto.Identity(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), nil, rand.NewChaCha8([32]byte{}))
			return identity.Cookie(netip.AddrPort{}, 0)
		}
		if first, second := cookie(), cookie(); first == second {
			t.Fatal("one state of the generator gave the same secret twice")
		}
	})
}
