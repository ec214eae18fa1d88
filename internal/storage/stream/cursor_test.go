package stream_test

import (
	"errors"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/store"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

var twoProducers = stream.Cursor{}.Advance(
	store.Position{Producer: st.Alice, Seq: 7, Hash: ident.Hash{0xfb}}, store.Position{Producer: st.Bob, Seq: store.MaxSeq})

var withTrail = twoProducers.Advance(store.Position{Producer: st.Alice, Seq: 8, Hash: ident.Hash{1}})

var withRefs = stream.Cursor{withTrail[0].Take(st.Chain(st.Alice, 9)[8].Header)}

var withCrossing = stream.Cursor{withTrail[0].Pass(withRefs[0].Position, store.LineageOf(st.Chain(st.Alice, 9)[8].Header, 3))}

// Applications store cursors for good, so their text may never change.
func TestTheTextOfACursorIsFixedAndURLSafe(t *testing.T) {
	for text, want := range map[string]stream.Cursor{
		"c1_____w": nil,
		"c1AQAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAB_sAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAATKWm3A":                                               twoProducers[:1],
		"c2AQAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAACAEAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAfsAAAA-twm2":                                         withTrail[:1],
		"c3AQEAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAm8W51P0UzhWwwumnhwFiPu70BJ56m87VxHEdKQ0KKlbwL7AAAAAQAAALmGH7IAAAAAAAAAAAAAAAAAAAAAqq9F2g":       withRefs,
		"c5AQAGYzMBAQAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAACbxbnU_RTOFbDC6aeHAWI-7vQEnnqbztXEcR0pDQoqVvAvsAAAABAAAAuYYfsgAAAAAAAAAAAAAAAAAAAACj0BG8": withCrossing,
	} {
		got, err := stream.Parse(text)
		if err != nil || !slices.Equal(got, want) || want.String() != text || url.QueryEscape(text) != text {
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
	for _, text := range []string{text, withTrail.String(), withRefs.String(), withCrossing.String()} {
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
	f.Add(withTrail.String(), []byte{1}, uint64(9))
	f.Add(withRefs.String(), []byte{1}, uint64(10))
	f.Add(withCrossing.String(), []byte{1}, uint64(10))
	f.Add("c1_____w", []byte{}, uint64(0))
	f.Fuzz(func(t *testing.T, text string, key []byte, seq uint64) {
		c, err := stream.Parse(text)
		if err == nil && c.String() != text {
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
