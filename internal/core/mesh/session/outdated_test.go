package session_test

import (
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/session"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// belowOldest returns the abilities of the oldest supported release, once without each of them.
func belowOldest() (all []wire.Abilities) {
	oldest := wire.Oldest()
	for t := range wire.Type(8 * len(oldest.Types)) {
		if a := oldest; a.Reads(t) {
			a.Types[t/8] &^= 1 << (t % 8)
			all = append(all, a)
		}
	}
	for bit := wire.Features(1); bit != 0; bit <<= 1 {
		if a := oldest; a.Has(bit) {
			a.Features &^= bit
			all = append(all, a)
		}
	}
	return all
}

func TestAPeerThatLacksAnAbilityOfTheOldestReleaseIsRefused(t *testing.T) {
	for _, abilities := range belowOldest() {
		for _, oldDials := range []bool{false, true} {
			w, n, old := newPair()
			old.SetAbilities(abilities)
			outcome := &session.ErrOutdated
			if oldDials {
				old.dial(n)
			} else {
				outcome = n.dial(old)
			}
			w.run(time.Second)
			if len(n.sessions) > 0 || !errors.Is(*outcome, session.ErrOutdated) || !slices.Equal(n.Outdated(), []netip.AddrPort{old.addr}) {
				t.Fatalf("%+v: it has %d sessions, the dial ended with %v, and it names %v", abilities, len(n.sessions), *outcome, n.Outdated())
			}
		}
	}
}

func TestARefusedPeerIsTakenOnceItRunsTheOldestRelease(t *testing.T) {
	w, n, old := newPair()
	old.SetAbilities(wire.Abilities{})
	old.dial(n)
	w.run(time.Second)
	old.start("test")
	old.SetAbilities(wire.Oldest())
	old.dial(n)
	w.run(time.Second)
	if mustTalk(t, n, old); len(n.Outdated()) > 0 {
		t.Errorf("it still names %v", n.Outdated())
	}
}

func TestARefusedPeerThatHasLeftIsForgotten(t *testing.T) {
	w, n, old := newPair()
	old.SetAbilities(wire.Abilities{})
	n.dial(old)
	if w.run(11 * time.Minute); len(n.Outdated()) > 0 || n.env.Counts()["drop_handshake_outdated"] != 1 {
		t.Errorf("it names %v, and counted %v", n.Outdated(), n.env.Counts())
	}
}
