package larkcast_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

func TestABannedPeerStaysOutUntilItsBanEnds(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		members := nodetest.Running(t, 3)
		node, banned := members[0], members[2]
		connected := func() bool {
			peers, err := node.Peers()
			nodetest.Must(t, err)
			return slices.ContainsFunc(peers, func(p larkcast.Peer) bool { return p.Key == banned.Key() })
		}
		nodetest.Until(t, "a session", connected)
		nodetest.Must(t, node.Ban(banned.Key(), time.Hour))
		nodetest.Until(t, "a refused handshake", func() bool {
			if connected() {
				t.Fatal("the banned peer has a session")
			}
			status, _ := node.Status()
			return status.Drops["session_banned"] > 0
		})
		if bans, _ := node.Bans(); len(bans) != 1 || bans[0].Key != banned.Key() || bans[0].SecondsLeft < 3000 {
			t.Fatalf("the bans are %v", bans)
		}
		_, err := banned.SubmitDraft(nodetest.Context(t), larkcast.Draft{Body: []byte("through the third node")})
		nodetest.Must(t, err)
		node.AwaitBlock("through the third node")

		nodetest.Must(t, node.Ban(banned.Key(), time.Millisecond))
		nodetest.Until(t, "a new session", connected)
		if bans, _ := node.Bans(); len(bans) != 0 {
			t.Fatalf("the bans are %v", bans)
		}
	})
}

func TestBansAreBounded(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		node, extra := nodetest.Running(t, 1)[0], larkcast.Key{31: 1}
		wantError(t, node.Ban(node.Key(), time.Hour), larkcast.ErrInvalid)
		wantError(t, node.Ban(extra, -1), larkcast.ErrInvalid)
		wantError(t, node.Ban(extra, larkcast.MaxBanTime+1), larkcast.ErrInvalid)
		for i := range larkcast.MaxBans {
			nodetest.Must(t, node.Ban(larkcast.Key{byte(i), byte(i >> 8)}, time.Hour))
		}
		wantError(t, node.Ban(extra, time.Hour), larkcast.ErrBusy)
		nodetest.Must(t, node.Ban(larkcast.Key{1}, time.Millisecond))
		nodetest.Until(t, "room", func() bool { return node.Ban(extra, time.Hour) == nil })
		nodetest.Must(t, node.Ban(extra, 0))
		nodetest.Must(t, node.Ban(larkcast.Key{1}, time.Hour))
	})
}
