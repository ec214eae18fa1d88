package session_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/session"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// unknown is a message whose type no release has yet.
type unknown struct{ wire.Hint }

func (*unknown) Type() wire.Type { return 0x7f }

func TestAnUnknownMessageIsCountedAndIsASignOfLife(t *testing.T) {
	w, a, b := connectedPair()
	sender := b.sessions[0]
	sender.Missed(w.now)
	d, _ := a.Seal(a.sessions[0], &unknown{}, nil)
	a.emit(d)
	a.emit(d)
	w.run(10 * time.Millisecond)
	counts := b.env.Counts()
	if len(b.got) > 0 || counts["skipped_messages"] != 1 || counts["drop_replay"] != 1 || counts["drop_malformed"] > 0 {
		t.Errorf("it got %v, and counted %v", b.got, counts)
	}
	if sender.Heard != w.now || !sender.Usable(w.now) || sender.OwnScore(w.now) < 1 || len(w.flying) > 0 {
		t.Error("the message was held against its sender, or answered")
	}
}

func TestBothEndsLearnWhatTheOtherUnderstands(t *testing.T) {
	_, a, b := connectedPair()
	for _, n := range []*node{a, b} {
		if n.sessions[0].Abilities != wire.Own() || n.env.Counts()["handshakes_with_newer"] > 0 {
			t.Errorf("it has %+v, and counted %v", n.sessions[0].Abilities, n.env.Counts())
		}
	}
}

// lengthen returns a datagram with fields of a later release at its end.
func lengthen(b []byte) []byte { return append(slices.Clone(b), "later fields"...) }

func TestALongerCookieIsUsed(t *testing.T) {
	w, a, b := newPair()
	a.dial(b)
	hello := w.flying[0].Bytes
	w.flying = nil
	cookie := slices.Concat([]byte{5}, hello[1:5], []byte("sixteen bytes..."))
	a.receive(b.addr, lengthen(cookie))
	want := slices.Concat(hello[:6], cookie[5:], hello[22:])
	if len(w.flying) != 1 || !slices.Equal(w.flying[0].Bytes, want) || a.env.Counts()["skipped_fields"] != 1 {
		t.Fatalf("it sent %v, and counted %v", w.flying, a.env.Counts())
	}
}

func TestALongerResetRenewsTheSession(t *testing.T) {
	w, a, b := connectedPair()
	b.start("test")
	b.receive(a.addr, a.seal().Bytes)
	w.flying[0].Bytes = lengthen(w.flying[0].Bytes)
	w.run(50 * time.Millisecond)
	mustTalk(t, a, b)
}

func TestALongerDialBackWithUnknownFlagsProvesAnAddress(t *testing.T) {
	_, a, b := newPair()
	a.receive(b.addr, lengthen([]byte{7, 0xff, 0, 0, 3}))
	if !a.proven {
		t.Fatal("it proved nothing")
	}
}

func TestAnUnknownKindIsCountedAndNotAnswered(t *testing.T) {
	w, a, b := connectedPair()
	w.flying = nil
	a.receive(b.addr, lengthen([]byte{200}))
	if len(w.flying) > 0 || a.env.Counts()["drop_unknown_kind"] != 1 {
		t.Fatalf("it sent %v, and counted %v", w.flying, a.env.Counts())
	}
	mustTalk(t, a, b)
}

// A later release may put an offer there, which nobody on the path must be able to take out.
func TestAHelloWithChangedPaddingFails(t *testing.T) {
	w, a, b := newPair()
	outcome := a.dial(b)
	w.flying[0].Bytes = lengthen(w.flying[0].Bytes)
	w.run(time.Second)
	if !errors.Is(*outcome, session.ErrForeign) || len(b.sessions) > 0 {
		t.Fatalf("the dial ended with %v", *outcome)
	}
}
