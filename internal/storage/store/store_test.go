package store_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"slices"
	"testing"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
)

const (
	firstSegment = "0000000000000001.seg"
	firstTable   = "0000000000000001.idx"
	copySize     = 258
	recordSize   = 2 * copySize // before each body
)

func seeded(seed int) *rand.Rand { return rand.New(rand.NewPCG(uint64(seed), 0)) }

func afterPowerLoss(t *testing.T, disk *memfs.FS, seed int) *store.Store {
	t.Helper()
	disk.PowerLoss(seeded(seed))
	return st.Open(t, disk)
}

func save(s *store.Store, item store.Item) error { return s.Save(item.Header, item.Body, item.Age, 0) }

func wantHeld(t st.T, s *store.Store, items ...store.Item) {
	t.Helper()
	for _, item := range items {
		if body, err := s.Read(item.Header); err != nil || !bytes.Equal(body, item.Body) {
			t.Fatalf("block %d reads as %.40q, %v", item.Header.Seq, body, err)
		}
		if h := s.ByRef(item.Header.Ref()); h == nil || *h != *item.Header {
			t.Fatalf("block %d has the header %+v by its ref", item.Header.Seq, h)
		}
	}
}

func wantRanges(t *testing.T, s *store.Store, producer ident.Key, want string) {
	t.Helper()
	if got := fmt.Sprint(s.Ranges(producer)); got != want {
		t.Fatalf("the store holds %s, want %s", got, want)
	}
}

func wantErr(t *testing.T, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("got the error %v, want %v", err, want)
	}
}

func wantEqual[T comparable](t *testing.T, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Fatalf("%s is %v, want %v", what, got, want)
	}
}

func TestBlocksMayComeInAnyOrder(t *testing.T) {
	s, chain := st.Open(t, memfs.New()), st.Chain(st.Alice, 6)
	st.Save(t, s, 0, chain[5], chain[0], chain[3], chain[1], chain[0])
	wantRanges(t, s, st.Alice, "[{1 2} {4 4} {6 6}]")
	wantEqual(t, "the head", s.Head(st.Alice), 2)
	wantEqual(t, "the latest header", s.Latest(st.Alice), chain[5].Header)
	_, err := s.Read(chain[2].Header)
	wantErr(t, err, store.ErrNotFound)

	st.Save(t, s, 0, chain[4], chain[2])
	wantRanges(t, s, st.Alice, "[{1 6}]")
	wantEqual(t, "the count of blocks", s.Stats().Blocks, 6)
	wantHeld(t, s, chain...)
}

func TestASaveOrABatchTakesOneSync(t *testing.T) {
	disk := memfs.New()
	s, chain := st.Open(t, disk), st.Chain(st.Alice, 50)
	st.Save(t, s, 0, chain[0])
	before := disk.Syncs()
	st.Save(t, s, 0, chain[1])
	wantEqual(t, "the syncs of a save", disk.Syncs()-before, 1)
	st.Must(t, errors.Join(s.SaveAll(chain, 0)...))
	wantEqual(t, "the syncs of a save and a batch", disk.Syncs()-before, 2)
	wantHeld(t, afterPowerLoss(t, disk, 1), chain...)
}

func TestABatchLargerThanASegmentIsSaved(t *testing.T) {
	disk, chain := memfs.New(), st.Chain(st.Alice, 4200)
	st.Must(t, errors.Join(st.Open(t, disk).SaveAll(chain, 0)...))
	wantHeld(t, afterPowerLoss(t, disk, 1), chain...)
}

func TestDisksInMemoryShareOneCopyOfABody(t *testing.T) {
	disk, item := memfs.New(), st.Chain(st.Alice, 1)[0]
	st.Save(t, st.Open(t, disk), 0, item)
	body, err := afterPowerLoss(t, disk.Clone(), 1).Read(item.Header)
	st.Must(t, err)
	wantEqual(t, "the body's address", &body[0], &item.Body[0])
}

// syncSpy calls a function during each sync of a file.
type syncSpy struct {
	store.FS
	during func()
}

type spiedFile struct {
	store.File
	spy *syncSpy
}

func (d *syncSpy) Append(name string) (store.File, error) {
	f, err := d.FS.Append(name)
	return spiedFile{f, d}, err
}

func (f spiedFile) Sync() error {
	f.spy.during()
	return f.File.Sync()
}

func TestNothingShowsAndNoQueryWaitsDuringTheSync(t *testing.T) {
	disk := &syncSpy{memfs.New(), func() {}}
	s, item := st.Open(t, disk), st.Chain(st.Alice, 1)[0]
	changed, syncs := s.Changed(), 0
	disk.during = func() {
		syncs++
		if s.Has(item.Header) || s.Latest(st.Alice) != nil || s.Changed() != changed {
			t.Error("the block shows before its sync has returned")
		}
	}
	st.Save(t, s, 0, item)
	<-changed
	wantEqual(t, "the syncs seen", syncs, 1)
}

func TestMalformedBlocksAreRefused(t *testing.T) {
	s, good := st.Open(t, memfs.New()), st.Chain(st.Alice, 1)[0]
	errs := s.SaveAll([]store.Item{
		{Header: good.Header, Body: good.Body[1:]},
		st.Block(st.Alice, 0, ident.Hash{}, []byte("zeroth")),
		st.Block(st.Alice, store.MaxSeq+1, ident.Hash{}, []byte("last")),
		st.Block(st.Alice, 2, ident.Hash{}, nil),
		good,
	}, 0)
	wantEqual(t, "the first accepted item", slices.Index(errs, nil), 4)
	wantRanges(t, s, st.Alice, "[{1 1}]")
}

func TestVersionsAreBoundedButANamedOneIsAccepted(t *testing.T) {
	s := st.Open(t, memfs.New())
	var forks [][]store.Item
	var firsts []store.Item
	for i := range store.MaxVersions + 2 {
		forks = append(forks, st.Extend(store.Position{Producer: st.Alice}, fmt.Sprint(i), 2))
		firsts = append(firsts, forks[i][0])
	}
	errs := s.SaveAll(firsts, 0)
	st.Must(t, errors.Join(errs[:store.MaxVersions]...))
	wantErr(t, errs[store.MaxVersions], store.ErrVersions)

	late := forks[store.MaxVersions]
	wantEqual(t, "whether it accepts a version that no block names", s.Accepts(late[0].Header), false)
	st.Save(t, s, 0, late[1])
	wantEqual(t, "whether it accepts the named version", s.Accepts(late[0].Header), true)
	st.Save(t, s, 0, late[0])
	wantEqual(t, "whether it holds the named version", s.Has(late[0].Header), true)

	retired := forks[store.MaxVersions+1][0]
	wantEqual(t, "Accepts", s.Accepts(retired.Header), false)
	retired.Named = true
	st.Save(t, s, 0, retired)
}

func TestHeadersThatRepeatABodyAreBoundedAndHideNoConflict(t *testing.T) {
	s, chain := st.Open(t, memfs.New()), st.Chain(st.Alice, 2)
	st.Save(t, s, 0, chain...)
	for i := 1; i <= store.MaxVersions; i++ {
		twin := st.Block(st.Alice, 1, ident.Hash{}, chain[0].Body)
		twin.Header.Root.Data = block.Digest{byte(i)}
		if err := save(s, twin); (err == nil) != (i < store.MaxVersions) {
			t.Fatalf("header %d for a named body: %v", i+1, err)
		}
	}
	if c, ok := s.NextConflict(0); ok {
		t.Fatalf("one body makes the conflict %+v", c)
	}
	st.Save(t, s, 0, st.Block(st.Alice, 1, ident.Hash{}, []byte("another body")))
	c, _ := s.NextConflict(0)
	wantEqual(t, "the conflict", c, store.Conflict{Serial: c.Serial, Producer: st.Alice, Seq: 1})
}

func TestAnotherSignatureIsTheSameBlock(t *testing.T) {
	s, first, second := st.Open(t, memfs.New()), st.Chain(st.Alice, 1)[0], st.Chain(st.Alice, 1)[0]
	second.Header.Sig[0] = 1
	st.Save(t, s, 0, first, second)
	wantEqual(t, "the count of blocks", s.Stats().Blocks, 1)
}

func TestAHeaderWithoutABodyBasesAndPeersAreDurable(t *testing.T) {
	peers := []store.Peer{{Key: ident.Key{7}, Addr: netip.MustParseAddrPort("[2001:db8::1]:7400")}}
	disk, chain := memfs.New(), st.Chain(st.Alice, 9)
	s := st.Open(t, disk)
	wantEqual(t, "Begun", s.Begun(), false)
	st.Must(t, errors.Join(s.SaveHeaders(chain[8].Header), s.SaveHeaders(chain[2].Header),
		s.BeginAfter(st.After(chain[8])), s.SetPeers(peers)))

	s = afterPowerLoss(t, disk, 1)
	wantEqual(t, "the latest header", *s.Latest(st.Alice), *chain[8].Header)
	wantEqual(t, "the base", s.BeginsAfter(st.Alice), st.After(chain[8]))
	wantEqual(t, "the head", s.Head(st.Alice), 9)
	if got := s.Peers(); !reflect.DeepEqual(got, peers) {
		t.Errorf("the peers are %+v", got)
	}
	wantEqual(t, "Begun", s.Begun(), true)
	wantRanges(t, s, st.Alice, "[]")

	st.Must(t, s.BeginAfter(store.Position{Producer: st.Alice}))
	wantEqual(t, "the lowered base", afterPowerLoss(t, disk, 2).Base(st.Alice), 1)
}

func TestAClosedStoreWritesNothing(t *testing.T) {
	s := st.Open(t, memfs.New())
	st.Must(t, s.Close())
	wantErr(t, save(s, st.Chain(st.Alice, 1)[0]), store.ErrClosed)
	wantErr(t, s.Consumers.Create("late", nil), store.ErrClosed)
	wantErr(t, s.Prune(0), store.ErrClosed)
}

func TestABranchWithTheSameBodiesIsUnlinkedUntilItsOwnHeadersAreHeld(t *testing.T) {
	s, old := st.Open(t, memfs.New()), st.Chain(st.Alice, 2)
	first := st.Block(st.Alice, 1, old[0].Header.Prev, []byte("another"))
	second := st.Block(st.Alice, 2, first.Header.Hash, old[1].Body)
	third := st.Block(st.Alice, 3, second.Header.Hash, []byte("new"))
	second.Header.Parent = first.Header.Ref()
	third.Header.Parent = second.Header.Ref()
	st.Save(t, s, 0, old...)
	for _, step := range []struct {
		save store.Item
		want []uint64
	}{{third, []uint64{2}}, {second, []uint64{1}}, {first, nil}} {
		if st.Save(t, s, 0, step.save); !slices.Equal(s.Unlinked(st.Alice), step.want) {
			t.Fatalf("with block %d the unlinked numbers are %v", step.save.Header.Seq, s.Unlinked(st.Alice))
		}
	}
}
