package listing

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"maps"
	"math"
	"testing"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/shred"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

type mapPool map[ident.Hash][]byte

func (p mapPool) IDs() iter.Seq[ident.Hash] { return maps.Keys(p) }
func (p mapPool) Get(id ident.Hash) []byte  { return p[id] }

func idOf(n int) ident.Hash { return sha256.Sum256(binary.AppendUvarint(nil, uint64(n))) }

// evenSpans cuts a body into spans of one length, and leaves out every tenth.
func evenSpans(size, length int) (spans []Span) {
	for i := range size / length {
		if i%10 != 9 {
			spans = append(spans, Span{Offset: i * length, Length: length, ID: idOf(i)})
		}
	}
	return spans
}

func parsed(t testing.TB, spans []Span) *List {
	t.Helper()
	l, err := Parse(marshal(ident.Hash{}, spans), ident.Hash{}, block.MaxSize)
	if err != nil {
		t.Fatal(err)
	}
	return l
}

func TestAListComesBackFromItsLastPieces(t *testing.T) {
	for _, c := range []struct{ size, length int }{{20_000, 400}, {1_500_000, 400}, {block.MaxSize, block.MaxSize / MaxSpans}, {block.MaxSize, 1 << 20}} {
		spans, hash := evenSpans(c.size, c.length), ident.Hash{1}
		spans[1].Hint = true
		coded := Encode(block.LayoutOf(c.size, 3), hash, spans)
		l := LayoutOf(&coded.Outline)
		pieces := make([][]byte, l.Total)
		for i := l.Total - l.Data; i < l.Total; i++ {
			p := coded.Piece(0, i)
			if pieces[i] = p.Data; !Proves(&coded.Outline, p) || wire.Size(p) > wire.MaxMessage-32 {
				t.Fatalf("%v: piece %d of %d bytes is refused", c, i, wire.Size(p))
			}
			if p.Data = append([]byte{^p.Data[0]}, p.Data[1:]...); Proves(&coded.Outline, p) {
				t.Fatalf("%v: a false piece passes", c)
			}
		}
		list, err := Parse(shred.Decode(l, pieces), hash, c.size)
		if err != nil || len(list.Entries) != len(spans) {
			t.Fatalf("%v: %v", c, err)
		}
		for i, s := range spans {
			if want := (Entry{s.Offset, s.Length, list.Short(s.ID), s.Hint}); list.Entries[i] != want {
				t.Fatalf("%v: entry %d is %v, want %v", c, i, list.Entries[i], want)
			}
		}
	}
}

func TestAListThatSavesNothingIsLeftOut(t *testing.T) {
	l := block.LayoutOf(300_000, 3)
	for why, coded := range map[string]*Coded{
		"no spans":   Encode(l, ident.Hash{}, nil),
		"tiny spans": Encode(l, ident.Hash{}, evenSpans(l.Size, 10)),
		"one span":   Encode(l, ident.Hash{}, evenSpans(400, 400)),
		"no parity":  Encode(block.LayoutOf(l.Size, 1), ident.Hash{}, evenSpans(l.Size, 400)),
	} {
		if coded != nil {
			t.Errorf("there is a list with %s", why)
		}
	}
}

func TestCheckRefusesSpansThatDoNotFit(t *testing.T) {
	for _, spans := range [][]Span{
		{{Offset: -1, Length: 5}},
		{{Offset: 5}},
		{{Offset: 96, Length: 5}},
		{{Offset: math.MaxInt, Length: math.MaxInt}},
		{{Offset: 0, Length: 10}, {Offset: 9, Length: 10}},
		make([]Span, MaxSpans+1),
	} {
		if Check(spans, 100) == nil {
			t.Errorf("%.2v pass", spans[:1])
		}
	}
	if err := Check([]Span{{Offset: 0, Length: 10}, {Offset: 10, Length: 90}}, 100); err != nil {
		t.Error(err)
	}
}

func TestMatchTakesOnlyWhatFits(t *testing.T) {
	this, twin := idOf(829251), idOf(1824600) // found by trial
	if l := newList(ident.Hash{}); l.Short(this) != l.Short(twin) {
		t.Fatal("the two do not collide")
	}
	list := parsed(t, []Span{
		{Offset: 0, Length: 4, ID: idOf(1)}, {Offset: 4, Length: 4, ID: idOf(2)}, {Offset: 8, Length: 4, ID: idOf(3)},
		{Offset: 12, Length: 4, ID: this}, {Offset: 20, Length: 4, ID: idOf(1)},
	})
	got := list.Match(mapPool{idOf(1): []byte("held"), idOf(2): []byte("too long"), this: []byte("this"), twin: []byte("that")})
	if len(got) != 2 || got[0].Offset != 0 || got[1].Offset != 20 || !bytes.Equal(got[1].Data, []byte("held")) {
		t.Errorf("it finds %v", got)
	}
}

func TestShortIDsDifferBetweenBlocks(t *testing.T) {
	if newList(ident.Hash{1}).Short(idOf(1)) == newList(ident.Hash{2}).Short(idOf(1)) {
		t.Error("they are not salted")
	}
}

func FuzzParse(f *testing.F) {
	f.Add(marshal(ident.Hash{}, evenSpans(5000, 400)), uint16(5000))
	f.Add(bytes.Repeat([]byte{0xff}, 20), uint16(100))
	f.Fuzz(func(t *testing.T, b []byte, size uint16) {
		list, err := Parse(b, ident.Hash{}, int(size))
		if err != nil {
			return
		}
		var spans []Span
		for _, e := range list.Entries {
			spans = append(spans, Span{Offset: e.Offset, Length: e.Length})
		}
		if err := Check(spans, int(size)); err != nil {
			t.Fatal(err)
		}
	})
}

// FuzzOutline checks that whatever numbers pass Fits make a code that can be decoded.
func FuzzOutline(f *testing.F) {
	f.Add(uint32(1), uint16(1))
	f.Add(uint32(1), uint16(maxPieces))
	f.Add(uint32(maxPiece*(maxPieces-1)), uint16(maxPieces))
	f.Add(uint32(math.MaxUint32), uint16(0))
	f.Fuzz(func(t *testing.T, size uint32, count uint16) {
		o := &wire.Outline{ListSize: size, Pieces: count, PerStripe: 1}
		if !Fits(o, block.LayoutOf(block.MaxSize, 3)) {
			return
		}
		l := LayoutOf(o)
		pieces := make([][]byte, l.Total)
		for i := l.Total - l.Data; i < l.Total; i++ {
			pieces[i] = make([]byte, l.ShredLen(i))
		}
		if len(shred.Decode(l, pieces)) != l.Size || Proves(o, &wire.ListPiece{Index: count}) {
			t.Fatal("it is not decoded, or a piece beyond its end passes")
		}
	})
}

func BenchmarkMatch(b *testing.B) {
	pool, list := mapPool{}, parsed(b, evenSpans(1_500_000, 400))
	for i := range 100_000 {
		pool[idOf(i)] = make([]byte, 400)
	}
	for b.Loop() {
		list.Match(pool)
	}
}

func BenchmarkEncode(b *testing.B) {
	spans := evenSpans(1_500_000, 400)
	for b.Loop() {
		Encode(block.LayoutOf(1_500_000, 3), ident.Hash{}, spans)
	}
}
