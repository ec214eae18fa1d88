package larkcast_test

import (
	"crypto"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/host/datadir"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

// No peer has a session with both holders of the key, as when they are behind different sentries.
func TestANodeWhoseOwnKeySignsElsewhereSaysSo(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 3)
		owner, other := net.Members[1], net.Members[2]
		private, err := datadir.Key(owner.Config.DataDir)
		must(t, err)
		other.Config.Signers = []crypto.Signer{private}
		net.StartAll()
		owner.MustPublish([]byte("its own"))
		time.Sleep(3 * time.Second) // so that the next block cannot be from before the start
		status, err := owner.Status()
		must(t, err)
		if hasNote(&status, "duplicate_key") {
			t.Fatal("its own block counts as another node's")
		}
		mustPublish(t, other, larkcast.Draft{Producer: owner.Key(), Body: []byte("the twin's")})
		if !getsNote(t, owner, "duplicate_key") {
			t.Error("the node says nothing")
		}
	})
}
