package stream_test

import (
	"errors"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/storage/position"
	"github.com/larkcast/larkcast/internal/storage/store"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

var twoProducers = stream.Cursor{}.Advance(
	store.Position{Producer: st.Alice, Seq: 7, Hash: ident.Hash{0xfb}}, store.Position{Producer: st.Bob, Seq: store.MaxSeq})

// The texts of earlier releases: with a trail, with lineages, and with a crossing.
const (
	withTrail    = "c2AQAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAACAEAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAfsAAAA-twm2"
	withRefs     = "c3AQEAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAm8W51P0UzhWwwumnhwFiPu70BJ56m87VxHEdKQ0KKlbwL7AAAAAQAAALmGH7IAAAAAAAAAAAAAAAAAAAAAqq9F2g"
	withCrossing = "c5AQAGYzMBAQAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAACbxbnU_RTOFbDC6aeHAWI-7vQEnnqbztXEcR0pDQoqVvAvsAAAABAAAAuYYfsgAAAAAAAAAAAAAAAAAAAACj0BG8"
)

var withSiblings = stream.Cursor(st.Taken("demo", slices.Concat(alice, fork)...))

func parsed(t *testing.T, at store.Position, lineage position.Lineage) stream.Cursor {
	t.Helper()
	m, err := position.Parse(at, lineage)
	st.Must(t, err)
	return stream.Cursor{m}
}

// Applications store cursors for good, so what a text means may never change.
func TestTheTextOfACursorIsFixedAndURLSafe(t *testing.T) {
	rewritten := func(text string) stream.Cursor {
		c, err := stream.Parse(text)
		st.Must(t, err)
		return c
	}
	// withHalves is withSiblings without the upper halves of its ends, as an earlier release wrote it.
	const withHalves = "c6AQAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAC8W51P0UzhWwwumnhwFiPu70BJ56m87VxHEdKQ0KKlbwk_uYYfsgAAAAQBW4qx3gQB1kLfoC4IzJQvSq-oP19Ot1RjhGFoGvrn_9qH37zCEh6JyPKEIAgDdR2iB0lA30jmwuZznBcZRA"
	// withoutInner is withSiblings as the seventh release wrote it, without the inner blocks of its side branch.
	const withoutInner = "c6AQAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAC8W51P0UzhWwwumnhwFiPu70BJ56m87VxHEdKQ0KKlbwk_uYYfsgAAAAQBW4qx3gQB1kLfoEMIzJQvSq-oP19Ot1RjhGFoGvrn_9qH37zCEh6JyPKEIAgDdR2iB0lA30jmwuZzAAAAAAAAAAAA3QLEPMsau4qwC-n-NOr_0g"
	if got, want := position.Thin(rewritten(withoutInner), 1+len(position.AppendMarks(nil, rewritten(withHalves)))), rewritten(withHalves); !slices.Equal(got, want) {
		t.Errorf("cut short, it is %s", stream.Cursor(got))
	}
	// withoutVersions is withSiblings as dfdd41a6 wrote it, without the versions of its forked numbers.
	const withoutVersions = "c6AQAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAC8W51P0UzhWwwumnhwFiPu70BJ56m87VxHEdKQ0KKlbwk_uYYfsgAAAAQBW4qx3gQB1kLfoE8IzJQvSq-oP19Ot1RjhGFoGvrn_9qH37zCEh6JyPKEIAgDdR2iB0lA30jmwuZzAAAAAAAeSRzkx58-xEUqJcgAAAAA3QLEPMsau4qwC-n--agpDw"
	for text, want := range map[string]stream.Cursor{
		"c1_____w": nil,
		"c1AQAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAB_sAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAATKWm3A":       {position.Old(twoProducers[0].Position)},
		"c6AQAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAC8W51P0UzhWwwumnhwFiPu70BJ56m87VxHEdKQ0KKlbwksuYYfsggJAAAAAAHZbxyF": parsed(t, st.After(alice[8]), "b9861fb2"),
		"c6AQAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAC8W51P0UzhWwwumnhwFiPu70BJ56m87VxHEdKQ0KKlbwksuYYfsgUJAwAAAAH_GAeV": parsed(t, st.After(alice[8]), "00000006b9861fb2"),
		withTrail:       rewritten("c6AQAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAABAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAhEAAAAAAcIAAAAAgGAgIDYDwFXT9gb"),
		withRefs:        rewritten("c6AQAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAC8W51P0UzhWwwumnhwFiPu70BJ56m87VxHEdKQ0KKlbwlUuYYfsggJAAAAAgKAgIDYD4CAgAgB4rF2rg"),
		withCrossing:    rewritten("c6AQAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAC8W51P0UzhWwwumnhwFiPu70BJ56m87VxHEdKQ0KKlbwlUuYYfsgUJAwAAAgKAgIDYD4CAgAgB4XK_xQ"),
		withoutVersions: rewritten(withoutVersions),
		"c6AQAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAC8W51P0UzhWwwumnhwFiPu70BJ56m87VxHEdKQ0KKlbwk_uYYfsgAAAAQBW4qx3gQB1kLfoGMIzJQvSq-oP19Ot1RjhGFoGvrn_9qH37zCEh6JyPKEIAgDdR2iB0lA30jmwuZzAAAAAABYMLo7Hkkc5GicVEvHnz7ERSolyApQN5UN8djIHzbjOgAAAADdAsQ8yxq7irAL6f6gC_1P": withSiblings,
		withoutInner: rewritten(withoutInner),
		withHalves:   position.Thin(withSiblings, 1+len(position.AppendMarks(nil, rewritten(withHalves)))),
	} {
		got, err := stream.Parse(text)
		stillWritten := want == nil || strings.HasPrefix(text, "c6")
		if err != nil || !slices.Equal(got, want) || stillWritten && want.String() != text || url.QueryEscape(text) != text {
			t.Errorf("%s parses as %v, %v, and should be %s", text, got, err, want)
		}
	}
}

func TestACutAlteredOrDisorderedCursorIsRefused(t *testing.T) {
	text := twoProducers.String()
	bad := []string{
		text + "A", text + "\n", " " + text, text + "==", "c1" + strings.Repeat("A", 1<<20),
		stream.Cursor{twoProducers[1], twoProducers[0]}.String(),
		stream.Cursor{twoProducers[0], twoProducers[0]}.String(),
		stream.Cursor{{Position: store.Position{Producer: st.Alice}}}.String(),
		stream.Cursor{{Position: store.Position{Producer: st.Alice, Seq: store.MaxSeq + 1}}}.String(),
	}
	for _, text := range []string{text, withTrail, withRefs, withCrossing, withSiblings.String()} {
		for i := range len(text) {
			bad = append(bad, text[:i], text[:i]+string(text[i]^1)+text[i+1:])
		}
	}
	for _, text := range bad {
		if c, err := stream.Parse(text); !errors.Is(err, stream.ErrCursor) {
			t.Errorf("%.300q parses as %v, %v", text, c, err)
		}
	}
}

func FuzzCursor(f *testing.F) {
	f.Add(twoProducers.String(), []byte{1}, uint64(1))
	f.Add(withTrail, []byte{1}, uint64(9))
	f.Add(withRefs, []byte{1}, uint64(10))
	f.Add(withCrossing, []byte{1}, uint64(10))
	f.Add(withSiblings.String(), []byte{1}, uint64(10))
	f.Add("c1_____w", []byte{}, uint64(0))
	f.Fuzz(func(t *testing.T, text string, key []byte, seq uint64) {
		c, err := stream.Parse(text)
		if again, _ := stream.Parse(c.String()); err == nil && !slices.Equal(again, c) {
			t.Fatalf("%q parses as %s", text, c)
		}
		p := store.Position{Seq: min(seq, store.MaxSeq)}
		copy(p.Producer[:], key)
		c = c.Advance(p)
		if again, err := stream.Parse(c.String()); err != nil || !slices.Equal(again.Positions(), c.Positions()) {
			t.Fatalf("%v comes back as %v, %v", c.Positions(), again, err)
		}
	})
}

func TestACheckpointLeavesOutAKeyOfWhichNoBlockCanBeDelivered(t *testing.T) {
	for name, add := range map[string]func(*store.Store) error{
		"removed before it published": func(s *store.Store) error {
			sealed := network.Retired{Key: st.Bob, Seq: 2, Hash: ident.Hash{1}, Lineage: 1, Sealed: true}
			s.NoteLists(&network.Network{Producers: []ident.Key{st.Alice}, Retired: []network.Retired{sealed}}, func(ident.Key) bool { return false }, 0)
			return nil
		},
		"known by a header": func(s *store.Store) error { return s.SaveHeaders(st.Chain(st.Bob, 2)[1].Header) },
	} {
		t.Run(name, func(t *testing.T) {
			s := storeWith(t, alice...)
			want := stream.End(s)
			st.Must(t, add(s))
			if got, err := stream.Parse(stream.End(s).Short()); err != nil || !slices.Equal(got, want) {
				t.Errorf("the checkpoint reads as %v, with the error %v", got, err)
			}
		})
	}
}

func TestACheckpointOfAnEarlierReleaseThatNamesAKeyWithoutBlocksIsRead(t *testing.T) {
	// A node of f7e2ce67 gave this. It had three blocks of one key, and lacked the first of another.
	const text = "c6UHCKkckDVjNJ8ho8aUOSrvwBTPuGMjgLu88qkiIUKiQAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAARAAAAAIVqWqj0SRBGc2kJPZ6avdkpx1D4nxXi7ILyPLpAoXIRVkqOfgsL33MZ3QGOBoYYiAENxk3HwURZqX8va4FdiMbSsR16AxLCC3aHCQLEekGbsod_ZGj-BuI"
	if c, err := stream.Parse(text); err != nil || len(c) != 1 || c[0].Seq != 3 {
		t.Errorf("it reads as %v, with the error %v", c.Positions(), err)
	}
}
