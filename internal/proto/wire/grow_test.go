package wire_test

import (
	"bytes"
	"encoding/hex"
	"errors"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func unpack(t *testing.T, payload []byte) *wire.Contents {
	t.Helper()
	contents, err := new(wire.Parser).Unpack(payload)
	if err != nil {
		t.Fatalf("%x: %v", payload, err)
	}
	return contents
}

// everyType returns a message of each type. Where zeros are well formed, it is the shortest one of zeros.
func everyType(t *testing.T) []wire.Message {
	t.Helper()
	addr := netip.MustParseAddrPort("192.0.2.1:1")
	messages := []wire.Message{manifest, &wire.Record{Header: manifest.Proof.Header}, &wire.Pong{Observed: addr}, &wire.DialBack{Addr: addr},
		&wire.VotePart{Size: 1100, Index: 1, Data: make([]byte, 7)}}
	own := wire.Own()
	for first := range 256 {
		found := slices.ContainsFunc(messages, func(m wire.Message) bool { return m.Type() == wire.Type(first) })
		if found || !own.Reads(wire.Type(first)) {
			continue
		}
		m, err := new(wire.Parser).Parse(append([]byte{byte(first)}, make([]byte, 200)...))
		if err != nil {
			t.Fatalf("type %#x needs an example here: %v", first, err)
		}
		messages = append(messages, m)
	}
	return messages
}

func TestEveryMessageCanGainAField(t *testing.T) {
	for _, m := range everyType(t) {
		marked := &wire.Marked{Message: m, Mark: 0x01020304}
		newer, older := wire.Append(nil, marked), wire.Append(nil, m)
		want := &wire.Contents{Carrier: m.Type(), Messages: []wire.Message{m}, Skipped: []wire.Skip{{Type: m.Type(), Bytes: []byte{1, 2, 3, 4}}}}
		if got := unpack(t, newer); !reflect.DeepEqual(got, want) {
			t.Errorf("a longer %T reads as %+v", m, got)
		}
		if got := wire.ReadLater(m.Type(), newer[1:]); !reflect.DeepEqual(got, marked) {
			t.Errorf("a later release reads its own %T as %+v", m, got)
		}
		if got := wire.ReadLater(m.Type(), older[1:]); !reflect.DeepEqual(got, &wire.Marked{Message: m, Mark: wire.NoMark}) {
			t.Errorf("a later release reads this one's %T as %+v", m, got)
		}
	}
}

func TestEveryMessageCanPiggybackAndCarry(t *testing.T) {
	long := &wire.Shred{Index: 1, Data: bytes.Repeat([]byte{1}, 300)}
	for _, m := range everyType(t) {
		piggybacks := []wire.Message{&wire.Marked{Message: m}, &wire.Note{Text: 1}, long}
		payload := wire.Append(nil, &wire.Bundle{Piggybacks: piggybacks, Carrier: m})
		got := unpack(t, payload)
		if !reflect.DeepEqual(got.Messages, []wire.Message{m, long, m}) || got.Carrier != m.Type() {
			t.Errorf("a bundle with a %T reads as %+v", m, got)
		}
		if len(got.Skipped) != 2 || got.Skipped[0].Whole || !got.Skipped[1].Whole {
			t.Errorf("of a bundle with a %T, %+v is skipped", m, got.Skipped)
		}
	}
}

func TestABundleHasTheDocumentedBytes(t *testing.T) {
	bundle := &wire.Bundle{Piggybacks: []wire.Message{&wire.ProbeAck{ID: 7}}, Carrier: &wire.Shred{Block: 0x0102030405060708, Index: 9, Data: []byte("abc")}}
	if got := hex.EncodeToString(wire.Append(nil, bundle)); got != "a4020007310102030405060708000903616263" {
		t.Errorf("it is %s", got)
	}
}

func TestBadFramingIsMalformed(t *testing.T) {
	hints := func(n int) string { return strings.Repeat("c400", n-1) + "44" }
	for payload, wellFormed := range map[string]bool{
		hints(wire.MaxBundled):     true,
		hints(wire.MaxBundled + 1): false,
		"c400":                     false, // nothing to piggyback on
		"c4":                       false,
		"c40544":                   false, // longer than the datagram
		"c4800044":                 false, // not the shortest form of its length
		"a4010044":                 false, // a piggyback that is cut short
		"7f":                       true,
		"7f" + strings.Repeat("00", wire.MaxMessage): false,
	} {
		b, _ := hex.DecodeString(payload)
		_, err := new(wire.Parser).Unpack(b)
		if errors.Is(err, wire.ErrMalformed) == wellFormed {
			t.Errorf("%.80s gives %v", payload, err)
		}
	}
}

func TestSkippingAllocatesNothing(t *testing.T) {
	notes := slices.Repeat([]wire.Message{&wire.Note{}}, wire.MaxBundled-1)
	payload := wire.Append(nil, &wire.Bundle{Piggybacks: notes, Carrier: &wire.Marked{Message: &wire.Shred{Data: []byte("abc")}}})
	var p wire.Parser
	if n := testing.AllocsPerRun(10, func() { _, _ = p.Unpack(payload) }); n > 0 {
		t.Errorf("it takes %v allocations", n)
	}
}

func TestUnknownFlagsAndValuesAreReadAsTheirDefaults(t *testing.T) {
	const flagsAt = 1 + 8 // in a Have, after the type and the ref
	withSpareBits := func(m *wire.Have) []byte {
		b := wire.Append(nil, m)
		b[flagsAt] |= 0xfe
		return b
	}
	narrowed := *manifest
	narrowed.Audience = 200
	flagged := &wire.Ping{Claims: wire.Claims{Flags: wire.Reachable | 1<<15}}
	for _, c := range []struct {
		payload []byte
		want    wire.Message
	}{
		{withSpareBits(&wire.Have{}), &wire.Have{}},
		{withSpareBits(&wire.Have{Late: true}), &wire.Have{Late: true}},
		{wire.Append(nil, flagged), flagged},
		{wire.Append(nil, &narrowed), manifest},
		{wire.Append(nil, &wire.Find{Order: 200}), &wire.Find{Order: wire.Closest}},
		{wire.Append(nil, &wire.Lack{Why: 200}), &wire.Lack{Why: wire.Busy}},
	} {
		got := unpack(t, c.payload)
		if !reflect.DeepEqual(got.Messages, []wire.Message{c.want}) || len(got.Skipped) != 1 || got.Skipped[0].Whole {
			t.Errorf("%x reads as %+v", c.payload, got)
		}
	}
}

func TestNothingInASignedHeaderIsIgnored(t *testing.T) {
	record := &wire.Record{Header: manifest.Proof.Header}
	const replacesAt = 1 + 32 + 2 + 32 + 8
	payload := wire.Append(nil, record)
	payload[replacesAt] = 2
	_, err := new(wire.Parser).Parse(payload)
	if !errors.Is(err, wire.ErrMalformed) {
		t.Errorf("a spare bit in a header gives %v", err)
	}

	// What follows the version may have any layout in a later one.
	const afterVersion = 1 + len(block.Signature{})
	record.Header.Version = block.V3 + 1
	payload = wire.Append(nil, record)
	got := unpack(t, payload[:len(payload)-afterVersion])
	if len(got.Messages) > 0 || len(got.Skipped) != 1 || !got.Skipped[0].Whole {
		t.Errorf("a header of a later version reads as %+v", got)
	}
}

// Their senders cannot make these messages shorter, so a later release has only this room for its fields.
func TestMessagesThatCannotBeSplitHaveTheDocumentedRoom(t *testing.T) {
	const room = 32
	longest := block.Header{Version: block.V3, Seq: 1<<64 - 1, Label: strings.Repeat("x", block.MaxLabel)}
	const deepestPath = 16 // a block has under 2^16 stripes
	for _, m := range []wire.Message{
		&wire.Shred{Data: make([]byte, block.MaxShred)},
		&wire.Chunk{Data: make([]byte, block.MaxShred)},
		&wire.Manifest{Proof: &wire.Proof{Header: longest, Digests: make([]block.Digest, block.MaxStripe), Path: make([]block.Digest, deepestPath)}},
		&wire.VoteHandoff{Votes: []*wire.Vote{{Data: make([]byte, wire.MaxVoteSize)}}},
	} {
		if left := wire.MaxMessage - wire.Size(m); left < room {
			t.Errorf("the longest %T leaves %d bytes", m, left)
		}
	}
}

func TestAbilitiesSayWhatANodeUnderstands(t *testing.T) {
	own := wire.Own()
	if !own.Reads(wire.TypeShred) || own.Reads(wire.TypeNote) || own.Reads(0xff) || own.Has(laterFeature) {
		t.Errorf("this release claims %+v", own)
	}
	later := laterAbilities()
	got, err := wire.ParseAbilities(append(later.Append(nil), "more"...))
	if err != nil || got != later || !got.Covers(&own) || own.Covers(&got) {
		t.Errorf("a later release's read as %+v, %v", got, err)
	}
	encoded := own.Append(nil)
	_, err = wire.ParseAbilities(encoded[1:])
	if len(encoded) != wire.AbilitiesSize || !errors.Is(err, wire.ErrMalformed) {
		t.Errorf("they take %d bytes, and one fewer gives %v", len(encoded), err)
	}
}

func TestHeadersOfVersion3TravelAsManyAsFit(t *testing.T) {
	longest := block.Header{
		Version: block.V3, Seq: 1<<64 - 1, Size: 1, Beta: 1, Label: strings.Repeat("x", block.MaxLabel),
		Parent: 1, ParentTail: block.Digest{2, 15: 3}, Replaces: true, Revision: 1<<31 + 4,
	}
	entries := slices.Repeat([]wire.Entry{{Header: longest}}, 4)
	tailed := &wire.SavedEnds{Ends: []wire.SavedEnd{{Print: 1}, {Print: 2, Beside: 3, Lineage: 4, Tail: block.Digest{5}}}}
	for _, m := range []wire.Message{&wire.Headers{Entries: entries[:wire.EntriesThatFit(entries)]}, tailed} {
		if got := unpack(t, wire.Append(nil, m)); len(got.Messages) != 1 || !reflect.DeepEqual(got.Messages[0], m) {
			t.Errorf("%+v comes back as %+v", m, got)
		}
	}
	if n := wire.EntriesThatFit(entries); n != 3 {
		t.Errorf("%d of the longest fit", n)
	}
}
