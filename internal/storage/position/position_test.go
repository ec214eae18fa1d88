package position_test

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"testing"

	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/position"
	"github.com/larkcast/larkcast/internal/storage/store"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
)

const network = "demo"

var (
	chain = st.Chain(st.Alice, 40)
	// fork leaves the chain after block 2.
	fork   = st.Extend(st.After(chain[1]), "fork", 3)
	forked = slices.Concat(chain[:9], fork)
)

func taken(items ...store.Item) position.Mark { return st.Taken(network, items...)[0] }

func evidence(reach uint64, held ...store.Item) position.Evidence {
	return position.Evidence{History: st.History(held...), Network: position.NetworkOf(network), Reach: reach}
}

func TestALineageGivesItsMarkBackAfterEveryEvent(t *testing.T) {
	var before position.Mark
	for i, item := range forked {
		m, at := taken(forked[:i+1]...), st.After(item)
		if got, err := position.Parse(at, m.LineageAt(at)); err != nil || got != m {
			t.Errorf("after %q the mark comes back as %v, %v", item.Body, got, err)
		}
		if !m.After(before) || before.After(m) || m.After(m) {
			t.Errorf("the mark after %q is not later than the one before", item.Body)
		}
		before = m
	}
}

func TestACutOrAlteredLineageIsRefused(t *testing.T) {
	at := st.After(fork[2])
	text := taken(forked...).LineageAt(at)
	for i := range len(text) {
		altered := []byte(text)
		altered[i] ^= 1
		for _, bad := range []position.Lineage{text[:max(i, 1)], position.Lineage(altered), text + "A"} {
			if _, err := position.Parse(at, bad); !errors.Is(err, position.ErrLineage) {
				t.Errorf("%s gets %v", bad, err)
			}
		}
	}
}

// unsealed is the lineage of the chain's last block, as f7e2ce67 gave it out.
const unsealed = "lPLTMligEm2AFigoukwBRjHp-Ih7VVZ2zgcYm3pdvizr8Zmdu-kKbaIenYL24enTjPjvrlF3hxg"

func TestALineageIsAcceptedOnlyBesideItsOwnHashOrNone(t *testing.T) {
	for i := range chain {
		m := taken(chain[:i+1]...)
		for hash, want := range map[ident.Hash]error{m.Hash: nil, {}: nil, {1}: position.ErrNoLineage} {
			if _, err := position.Parse(position.Position{Producer: st.Alice, Seq: m.Seq, Hash: hash}, m.Lineage()); !errors.Is(err, want) {
				t.Errorf("block %d with the hash %v gets %v", m.Seq, hash, err)
			}
		}
	}
	own := taken(chain...)
	if got, err := position.Parse(own.Position, unsealed); err != nil || got != own {
		t.Errorf("a released lineage comes back as %v, %v", got, err)
	}
}

func TestAPositionAheadReleasesOnlyWhatPeersHeadersProve(t *testing.T) {
	own := taken(chain...)
	edited := func(hash ident.Hash) position.Mark {
		m, err := position.Parse(position.Position{Producer: st.Alice, Seq: own.Seq, Hash: hash}, unsealed)
		st.Must(t, err)
		return m
	}
	otherTop := st.Extend(st.After(chain[38]), "after a reset", 1)
	for name, c := range map[string]struct {
		mark            position.Mark
		reach, released uint64
		also            []store.Item
	}{
		"given out here":           {mark: own, reach: 40, released: 40},
		"beyond the producer":      {mark: own, reach: 39, released: 5},
		"contradicted by a header": {mark: own, reach: 40, also: otherTop, released: 39},
		"of another network":       {mark: st.Taken("other", st.Extend(position.Position{Producer: st.Alice}, "other", 40)...)[0], reach: 40},
		"without a lineage":        {mark: position.Mark{Position: own.Position}, reach: 40, released: 5},
		"with another hash":        {mark: edited(ident.Hash{1}), reach: 40, released: 5},
	} {
		node := evidence(c.reach, slices.Concat(chain[:5], c.also)...)
		if got, _ := node.Released(c.mark); got != 0 {
			t.Errorf("a position %s releases up to %d before any header has matched", name, got)
		}
		node.Traces = node.Trace(c.mark)
		for _, item := range slices.Backward(chain) {
			node.Traces.Follow(item.Header, node.History)
		}
		if got, _ := node.Released(c.mark); got != c.released {
			t.Errorf("a position %s releases up to %d, want %d", name, got, c.released)
		}
	}
}

func TestAGapsMarkKeepsItsBranchEnds(t *testing.T) {
	gap, late := taken(forked...).Skip(20), st.Extend(st.After(chain[5]), "late", 1)
	if got, _ := evidence(40, forked...).Released(gap); got != 20 {
		t.Errorf("the gap releases up to %d", got)
	}
	if got, _ := evidence(40, slices.Concat(forked, late)...).Released(gap); got != 6 {
		t.Errorf("with a late sibling of block 7 the gap releases up to %d", got)
	}
}

// The documentation states both lengths.
func TestALineageStaysWithinItsStatedLength(t *testing.T) {
	long := st.Chain(st.Alice, 17_000)
	r := position.NewReader(position.Mark{}, st.History(), new(position.Memory))
	for _, item := range long {
		if r.Take(item.Header, 1); len(r.Mark().Lineage()) > 130 {
			t.Fatalf("after block %d the lineage is %s", item.Header.Seq, r.Mark().Lineage())
		}
	}
	for branch := range 1 + position.MaxEnds {
		parent := long[8000].Header
		for _, item := range st.Extend(st.After(long[8000]), fmt.Sprint(branch), 8999-branch) {
			item.Header.Parent, parent = parent.Lineage(), item.Header
			r.Take(item.Header, 1)
		}
	}
	if size := len(r.Mark().LineageAt(position.Position{})); size < 800 || size > 1500 {
		t.Errorf("with the longest branches the lineage has %d characters", size)
	}
}

// use fails unless a reader at a mark from outside comes to rest, with marks that can be stored.
func use(t *testing.T, m position.Mark) {
	if released, _ := evidence(40, forked...).Released(m); released > m.Seq {
		t.Fatalf("a mark at %d releases up to %d", m.Seq, released)
	}
	r := position.NewReader(m, st.History(forked...), new(position.Memory))
	for range len(forked) + 1 {
		h, _ := r.Owed()
		if h == nil {
			return
		}
		r.Take(h, 1)
		at := st.After(store.Item{Header: h})
		if _, err := position.Parse(at, r.Mark().LineageAt(at)); err != nil {
			t.Fatalf("after a sibling of %d: %v", h.Seq, err)
		}
	}
	t.Fatal("the reader is owed more blocks than there are")
}

func FuzzLineage(f *testing.F) {
	text := base64.RawURLEncoding
	for i, item := range forked {
		lineage := taken(forked[:i+1]...).LineageAt(st.After(item))
		fields, _ := text.AppendDecode([]byte{lineage[0]}, []byte(lineage[1:]))
		f.Add(string(lineage), fields[:len(fields)-crc32.Size], uint8(i))
	}
	f.Add("00000006b9861fb2", []byte("l"), uint8(8))
	f.Fuzz(func(t *testing.T, raw string, fields []byte, i uint8) {
		// With a true checksum, mutations reach the fields.
		summed := binary.BigEndian.AppendUint32(slices.Clone(fields), crc32.ChecksumIEEE(fields))
		at := st.After(forked[int(i)%len(forked)])
		for _, lineage := range []string{raw, string(summed[:1]) + text.EncodeToString(summed[1:])} {
			m, err := position.Parse(at, position.Lineage(lineage))
			if err != nil {
				continue
			}
			if again, err := position.Parse(at, m.LineageAt(at)); err != nil || again != m {
				t.Fatalf("%q gives %v, and then %v, %v", lineage, m, again, err)
			}
			if list, ok := position.ParseMarks(position.AppendMarks(nil, []position.Mark{m})); !ok || list[0] != m {
				t.Fatalf("%q gives %v, which a list gives back as %v", lineage, m, list)
			}
			use(t, m)
		}
	})
}

func TestABarePositionProvesOnlyUncontestedBlocks(t *testing.T) {
	node := evidence(40, slices.Concat(chain[:9], fork[:1])...)
	m := position.Mark{Position: position.Position{Producer: st.Alice}}
	for _, step := range []struct {
		acknowledged store.Item
		released     uint64
	}{{chain[1], 2}, {chain[8], 2}, {chain[2], 2}, {fork[0], 9}} {
		m = m.Proven(st.After(step.acknowledged), node.History, node.Network)
		if got, _ := node.Released(m); got != step.released {
			t.Errorf("%q releases up to %d, want %d", step.acknowledged.Body, got, step.released)
		}
	}
}

// oldCursor returns the mark in the "c2" or "c3" cursor of a reader that took one block of each number.
func oldCursor(t *testing.T, prefix string, took []store.Item) position.Mark {
	last, trail := took[len(took)-1], took[max(0, len(took)-25):len(took)-1]
	b := append(st.After(last).Append(nil), byte(len(trail)))
	for _, item := range trail {
		b = append(b, item.Header.Hash[:4]...)
	}
	if prefix == "c3" {
		b = slices.Concat([]byte{1}, binary.BigEndian.AppendUint32(b, uint32(last.Header.Lineage()>>32)), make([]byte, 16))
	}
	marks, _ := position.ParseOldCursor(prefix, b)
	marks, ok := position.ParseMarks(position.AppendMarks(nil, marks)) // as a consumer stores it
	if !ok || len(marks) != 1 {
		t.Fatalf("the cursor parses as %v", marks)
	}
	return marks[0]
}

func TestAnOldCursorThatCrossedFromALostBranchIsOwedTheBlocksInItsPlace(t *testing.T) {
	crossed := slices.Concat(chain[:2], fork, chain[5:])
	for name, c := range map[string]struct {
		took []store.Item
		owed []uint64
	}{
		"without a crossing":             {chain[:20], nil},
		"just across":                    {crossed[:6], []uint64{3, 4, 5}},
		"with the fork inside the trail": {crossed[:26], []uint64{1, 3, 4, 5}},
		"with only its last block there": {crossed[:29], []uint64{1, 2, 3, 4, 5}},
	} {
		for _, prefix := range []string{"c2", "c3"} {
			t.Run(name+" "+prefix, func(t *testing.T) {
				m := oldCursor(t, prefix, c.took)
				for _, seq := range c.owed {
					r := position.NewReader(m, st.History(chain...), new(position.Memory))
					h, possible := r.Owed()
					if released, _ := evidence(40, chain...).Released(m); h == nil || h.Seq != seq || !possible || released != seq-1 {
						t.Fatalf("in place of block %d it is owed %v, possible is %v, and it releases up to %d", seq, h, possible, released)
					}
					r.Take(h, position.NetworkOf(network))
					m = r.Mark()
				}
				if released, _ := evidence(40, chain...).Released(m); released != m.Seq {
					t.Errorf("at last it releases up to %d", released)
				}
			})
		}
	}
}

func TestAnOldCursorGetsAVersionThatComesAfterItsFirstBlock(t *testing.T) {
	wantLateVersionsOwed(t, chain[10:11])
}

func TestAnOldCursorGetsAVersionThatComesBeforeItsFirstBlock(t *testing.T) {
	wantLateVersionsOwed(t, nil)
}

// wantLateVersionsOwed resumes an old cursor at block 10, whose blocks 3 to 5 were of a lost branch.
// Its node gets the other versions only after the reader has taken the given blocks.
func wantLateVersionsOwed(t *testing.T, meanwhile []store.Item) {
	m := oldCursor(t, "c3", slices.Concat(chain[:2], fork, chain[5:10]))
	r := position.NewReader(m, st.History(slices.Concat(chain[:2], chain[5:])...), new(position.Memory))
	if h, _ := r.Owed(); h != nil {
		t.Fatalf("block %d is repeated", h.Seq)
	}
	for _, item := range meanwhile {
		r.Take(item.Header, position.NetworkOf(network))
	}
	r = position.NewReader(r.Mark(), st.History(chain...), new(position.Memory))
	r.StopWaiting()
	for _, late := range chain[2:5] {
		if h, _ := r.Owed(); h == nil || h.Hash != late.Header.Hash {
			t.Fatalf("the other version of block %d is never handed over", late.Header.Seq)
		}
		r.Take(late.Header, position.NetworkOf(network))
	}
}

func TestAnOldCursorIsOwedWhatItsNodeCouldNotCheckBeforeItsFirstBlock(t *testing.T) {
	m := oldCursor(t, "c3", slices.Concat(chain[:2], fork, chain[5:10]))
	r := position.NewReader(m, st.History(chain[7:]...), new(position.Memory)) // nothing that it holds shows the crossing
	r.Take(chain[10].Header, position.NetworkOf(network))
	r = position.NewReader(r.Mark(), st.History(chain...), new(position.Memory))
	for _, want := range chain[:6] { // block 8 has shown that the reader took 7
		if h, possible := r.Owed(); h != want.Header || !possible {
			t.Fatalf("in place of block %d it is owed %v, and possible is %v", want.Header.Seq, h, possible)
		}
		r.Take(want.Header, position.NetworkOf(network))
	}
	if h, _ := r.Owed(); h != nil {
		t.Errorf("block %d is repeated", h.Seq)
	}
}

func TestASiblingsPrunedParentIsNotSoughtIfTheReaderHasHadIt(t *testing.T) {
	for _, c := range []struct {
		held    []store.Item
		orphans []position.Position
	}{
		{slices.Concat(chain[2:], fork[:1]), nil},
		{slices.Concat(chain[3:], fork[1:2]), []position.Position{{Producer: fork[0].Header.Producer, Seq: 3, Hash: fork[0].Header.Hash}}},
	} {
		r := position.NewReader(taken(chain...), st.History(c.held...), new(position.Memory))
		sibling, _ := r.Owed()
		r.Take(sibling, position.NetworkOf(network))
		if orphans, _ := r.Orphans(); !slices.Equal(orphans, c.orphans) {
			t.Errorf("after a sibling of %d it seeks %v, want %v", sibling.Seq, orphans, c.orphans)
		}
	}
}
