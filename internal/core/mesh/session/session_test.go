package session_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/session"
	"github.com/larkcast/larkcast/internal/lab/footprint"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func TestAHandshakeSurvivesTheLossOfAnyOneDatagram(t *testing.T) {
	for lost := range 4 {
		w, a, b := newPair()
		seen := -1
		w.drop = func(flight) bool { seen++; return seen == lost }
		a.dial(b)
		w.run(time.Second)
		w.drop = nil
		mustTalk(t, a, b)
	}
}

func TestBothEndsOpenAtOnce(t *testing.T) {
	for offset := range 4 {
		w, a, b := newPair()
		a.dial(b)
		w.run(time.Duration(offset) * 10 * time.Millisecond)
		b.dial(a)
		w.run(time.Second)
		mustTalk(t, a, b)
	}
}

func TestDialsThatMustFail(t *testing.T) {
	w, a, b := newPair()
	other := w.add("10.0.0.3:3", "another network")
	w.drop = func(f flight) bool { return f.Addr == b.addr }
	outcomes := map[error]*error{session.ErrSelf: a.dial(a), session.ErrForeign: a.dial(other), session.ErrSilent: a.dial(b)}
	w.run(10 * time.Second)
	for want, got := range outcomes {
		if !errors.Is(*got, want) {
			t.Errorf("got %v, want %v", *got, want)
		}
	}
	if len(a.sessions)+len(other.sessions)+other.HalfOpen() > 0 {
		t.Error("state is left")
	}
}

func TestAKeyCannotBeClaimedWithoutItsSecret(t *testing.T) {
	for _, impostorDials := range []bool{true, false} {
		w, a, impostor := newPair()
		copy(impostor.key[32:], w.add("10.0.0.3:3", "test").key[32:])
		impostor.start("test")
		if impostorDials {
			impostor.dial(a)
		} else {
			a.dial(impostor)
		}
		if w.run(time.Second); len(a.sessions) > 0 || a.env.Counts()["drop_handshake_invalid"] != 1 {
			t.Errorf("%d sessions, and %v", len(a.sessions), a.env.Counts())
		}
	}
}

func TestTheLargestMessageFitsAndIsSecret(t *testing.T) {
	_, a, b := connectedPair()
	shred := &wire.Shred{}
	shred.Data = bytes.Repeat([]byte("secret"), 300)[:wire.MaxMessage-wire.Size(shred)-1] // its length takes a second byte
	d, ok := a.Seal(a.sessions[0], shred, make([]byte, 7))
	if !ok || d.Size != wire.MaxMessage+session.Envelope || bytes.Contains(d.Bytes, []byte("secret")) {
		t.Fatalf("sealed %v into %d bytes", ok, d.Size)
	}
	b.receive(a.addr, d.Bytes)
	if !bytes.Equal(b.got[0].(*wire.Shred).Data, shred.Data) {
		t.Fatal("the message changed")
	}
}

func TestAGapInTheCountersShowsHowManyDatagramsAreMissing(t *testing.T) {
	_, a, b := connectedPair()
	first, late, _, fourth, fifth := a.seal(), a.seal(), a.seal(), a.seal(), a.seal()
	var gaps []uint32
	for _, d := range []wire.Datagram{first, fourth, late, fifth} {
		b.receive(a.addr, d.Bytes)
		gaps = append(gaps, b.sessions[0].Skipped)
	}
	if !slices.Equal(gaps, []uint32{0, 2, 0, 0}) {
		t.Errorf("the gaps were %v", gaps)
	}
}

func TestNoBitCanBeChanged(t *testing.T) {
	_, a, b := connectedPair()
	d := a.seal()
	for bit := range 8 * d.Size {
		changed := slices.Clone(d.Bytes)
		changed[bit/8] ^= 1 << (bit % 8)
		b.receive(a.addr, changed)
	}
	if len(b.got) > 0 {
		t.Fatal("a changed datagram was accepted")
	}
	if b.receive(a.addr, d.Bytes); len(b.got) != 1 {
		t.Fatal("the forgeries spoiled the real one")
	}
}

func TestReorderedDatagramsArriveOnceAndTooOldOnesNever(t *testing.T) {
	_, a, b := connectedPair()
	random := rand.New(rand.NewPCG(1, 2))
	var all []wire.Datagram
	for range 5 {
		batch := make([]wire.Datagram, session.WindowSize)
		for i := range batch {
			batch[i] = a.seal()
		}
		all = append(all, batch...)
		batch = append(batch, batch...)
		random.Shuffle(len(batch), func(i, j int) { batch[i], batch[j] = batch[j], batch[i] })
		for _, d := range batch {
			b.receive(a.addr, d.Bytes)
		}
	}
	a.sessions[0].SetCounter(1 << 20)
	b.receive(a.addr, a.seal().Bytes)
	for _, d := range all {
		b.receive(a.addr, d.Bytes)
	}
	if replays := b.env.Counts()["drop_replay"]; len(b.got) != len(all)+1 || replays != 2*uint64(len(all)) {
		t.Fatalf("%d of %d arrived, and %d were dropped", len(b.got), len(all)+1, replays)
	}
}

func TestReplayingAWholeConversationChangesNothing(t *testing.T) {
	w, a, b := connectedPair()
	mustTalk(t, a, b)
	recorded, before := slices.Clone(w.log), b.sessions[0]
	a.got, b.got = nil, nil
	for range 1000 {
		w.flying = append(w.flying, recorded...)
	}
	w.run(10 * time.Second)
	if len(a.got)+len(b.got)+b.HalfOpen() > 0 || b.sessions[0] != before || b.env.Counts()["handshakes"] != 1 {
		t.Fatalf("the replay had an effect: %v", b.env.Counts())
	}
	mustTalk(t, a, b)
}

func TestASenderFindsOutThatItsPeerRestarted(t *testing.T) {
	w, a, b := connectedPair()
	old := a.sessions[0]
	b.start("test")
	a.emit(a.seal())
	w.run(50 * time.Millisecond) // data, Reset, and the three of the handshake
	mustTalk(t, a, b)
	if _, ok := a.Seal(old, &wire.Ping{}, nil); ok || !old.Gone {
		t.Fatal("the old session lives on")
	}
}

func TestAnotherNodeTakesOverAnAddress(t *testing.T) {
	w, a, b := connectedPair()
	w.nodes = []*node{a, a}
	heir := w.add(b.addr.String(), "test")
	w.nodes = w.nodes[1:]
	a.emit(a.seal())
	w.run(time.Second)
	mustTalk(t, a, heir)
}

func TestAPeerMovesOnlyAfterProvingItsNewAddress(t *testing.T) {
	w, a, b := connectedPair()
	known, home := b.sessions[0], a.addr
	b.receive(netip.MustParseAddrPort("10.9.9.9:9"), a.seal().Bytes)
	if w.run(time.Second); known.Addr != home {
		t.Fatal("a forged source moved the session")
	}
	a.addr = netip.MustParseAddrPort("10.0.0.7:7")
	a.emit(a.seal())
	if w.run(time.Second); known.Addr != a.addr || known.Gone {
		t.Fatal("the session did not follow")
	}
	mustTalk(t, a, b)
}

func TestCountersNeverWrap(t *testing.T) {
	w, a, b := connectedPair()
	a.sessions[0].SetCounter(session.RekeyAfter)
	mustTalk(t, a, b)
	w.run(2 * time.Second)
	if counter := binary.BigEndian.Uint32(a.seal().Bytes[5:]); counter != 0 {
		t.Fatalf("the keys were not replaced: counter %d", counter)
	}
	a.sessions[0].SetCounter(math.MaxUint32)
	if _, ok := a.Seal(a.sessions[0], &wire.Ping{}, nil); ok {
		t.Fatal("the last counter was used")
	}
	w.run(time.Second)
	mustTalk(t, a, b)
}

func TestOnlyAStrangerProvesAnAddressOpen(t *testing.T) {
	w, a, b := connectedPair()
	c := w.add("10.0.0.3:3", "test")
	if !b.proven || a.proven {
		t.Fatal("only the node that was dialed is proven")
	}
	b.DialBack(a.addr, true)
	if w.run(time.Second); a.proven {
		t.Fatal("the dial-back of a recent peer was taken as proof")
	}
	c.DialBack(a.addr, true)
	if w.run(time.Second); !a.proven {
		t.Fatal("a stranger's dial-back proved nothing")
	}
}

func TestAFloodOfHellosFromForgedSourcesCostsLittleAndKeepsNobodyOut(t *testing.T) {
	const hellos, seconds = 50_000, 10
	w, a, b := newPair()
	a.dial(b)
	hello := w.flying[0].Bytes
	w.flying = nil
	a.start("test")
	mostHalfOpen := 0
	for i := range hellos {
		b.receive(netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, byte(i >> 8), byte(i)}), 1), hello)
		if i%(hellos/seconds/100) == 0 {
			w.run(10 * time.Millisecond)
		}
		if i == hellos/2 {
			a.dial(b)
		}
		mostHalfOpen = max(mostHalfOpen, b.HalfOpen())
	}
	memory := footprint.Of(b.Layer, b)
	if t.Logf("%d KB held at the end of the flood", memory>>10); memory > 4<<20 {
		t.Error("that is too much")
	}
	mustTalk(t, a, b)
	sentTo, total, exchanges := map[netip.AddrPort]int{}, 0, 0
	for _, f := range w.log {
		if f.from != b.addr || f.Addr == a.addr {
			continue
		}
		if sentTo[f.Addr] += f.Size; sentTo[f.Addr] > len(hello) {
			t.Fatal("an unproven address was sent more than it sent")
		}
		total += f.Size
		if f.Size == session.WelcomeSize {
			exchanges++
		}
	}
	t.Logf("%d key exchanges, at most %d half open, %d KB sent for %d KB", exchanges, mostHalfOpen, total>>10, hellos*len(hello)>>10)
	if w.run(10 * time.Second); exchanges > 150*seconds || mostHalfOpen > session.MaxHalfOpen || b.HalfOpen() > 0 {
		t.Fatal("the flood cost too much, or left state behind")
	}
}

func FuzzOpen(f *testing.F) {
	w, _, _ := connectedPair()
	for _, sent := range w.log {
		f.Add(sent.Bytes)
	}
	for _, b := range [][]byte{nil, {6, 0, 0, 0, 0}, {7, 0, 0, 0, 0}, append([]byte{5}, make([]byte, 20)...), bytes.Repeat([]byte{4}, 40), append([]byte{1}, make([]byte, 300)...)} {
		f.Add(b)
	}
	f.Fuzz(func(t *testing.T, datagram []byte) {
		w, a, b := connectedPair()
		w.flying, b.got = nil, nil
		if b.receive(a.addr, datagram); len(b.got) > 0 {
			t.Fatalf("a forged or replayed datagram gave the message %+v", b.got[0])
		}
		if len(w.flying) > 1 || len(w.flying) == 1 && w.flying[0].Size > len(datagram) {
			t.Fatal("the answer is larger than the datagram")
		}
		w.run(100 * time.Millisecond)
		mustTalk(t, a, b)
	})
}

func BenchmarkHandshake(b *testing.B) {
	w, dialer, other := newPair()
	for b.Loop() {
		dialer.dial(other)
		w.run(30 * time.Millisecond)
		w.log = nil
	}
}

func BenchmarkSealAndOpen(b *testing.B) {
	_, from, to := connectedPair()
	shred, buf := &wire.Shred{Data: make([]byte, 1190)}, make([]byte, wire.MaxDatagram)
	b.ReportAllocs()
	for b.Loop() {
		d, _ := from.Seal(from.sessions[0], shred, buf)
		d.Addr = from.addr
		if _, m := to.Open(d); m == nil {
			b.Fatal("dropped")
		}
	}
}

func BenchmarkReplay(b *testing.B) {
	_, from, to := connectedPair()
	d := from.seal()
	for b.Loop() {
		to.receive(from.addr, d.Bytes)
	}
}
