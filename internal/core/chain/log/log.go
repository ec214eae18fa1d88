package log

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
)

const (
	// MaxSeq leaves room to add to any sequence number.
	MaxSeq = 1 << 62
	// riseGrain is how exactly a log knows since when it has held its blocks.
	riseGrain = 250 * time.Millisecond
)

// Log is what the node holds of one producer. Other packages only read its fields.
type Log struct {
	serial   int // its place in every Slot
	Key      ident.Key
	Name     wire.Producer
	Unlisted bool // it has left the lists, and the log is no longer in use
	// These follow from the key's store.KeyState. Retired has its named ends, the highest first. A key that has left without one is Former.
	Retired []network.Retired
	Former  bool
	Sealed  bool // by a list, and not by time

	// The store's state, as of the last refresh. Invariant: base-1 <= through <= top.
	Base     uint64 // history begins here
	Through  uint64 // every number from base to here is held
	Top      uint64 // the highest number of which a header is kept
	FellFrom uint64 // the highest through that damage has lowered in this run
	Beyond   uint64 // how many numbers are held above through
	above    uint64 // which: bit i stands for through+2+i
	forks    forks
	tip      Print
	edge     Print  // the fingerprint of through, if that is below top: tip then says nothing of it
	forkSum  Print  // zero from a change of the forks until the next refresh
	Unlinked Print  // sums up the numbers at which the version is lacking that a held block names
	Ends     uint32 // sums up the records of expired branch ends
	sum      sums   // this log's part in a digest
	settled  rise   // as of SettleTime ago, once the rises since are taken in
	rises    []rise
	Grew     env.Time // when a block last extended through, or zero
	Changed  env.Time // when its part in a digest last did

	// These count already, and are not on disk yet.
	NewBase     *store.Position
	baseFalls   bool // NewBase lies below the store's
	NewLatest   *block.Header
	NewLatestAt env.Time
	dirty       bool // it is in Set.unsaved

	// Reported is the last expired block, as peers have named it in this run.
	Reported store.Position

	Below uint64 // a follower needs the blocks from here up to the base, unless it is zero

}

// rise is a time from which a log was held so far.
type rise struct {
	through, above, held uint64
	at                   env.Time
}

func (l *Log) riseAt(at env.Time) rise { return rise{l.Through, l.above, l.Held(), at} }

// after returns which of the 64 numbers from hole+1 on were held. hole is at most through+1.
func (r rise) after(hole uint64) uint64 {
	if run := r.through + 1 - hole; run > 0 {
		return r.above<<run | (1<<(run-1) - 1)
	}
	return r.above
}

// Closed reports whether the producer may not publish any more.
func (l *Log) Closed() bool { return l.Retired != nil || l.Former || l.Unlisted }

// Latest returns the highest header that the node keeps of a producer, or nil.
func (ls *Set) Latest(l *Log) *block.Header {
	h := ls.node.Store.Latest(l.Key)
	if l.NewLatest != nil && l.NewLatest.Outranks(h) {
		return l.NewLatest
	}
	l.NewLatest = nil
	return h
}

// KeepLatest keeps a genuine header for good, if it is the producer's highest.
func (ls *Set) KeepLatest(l *Log, h *block.Header) {
	if !h.Outranks(ls.Latest(l)) {
		return
	}
	if l.NewLatest == nil {
		l.NewLatestAt = ls.node.Now()
	}
	l.NewLatest = new(*h)
	ls.Refresh(l)
	ls.SaveSoon(l)
}

// Refresh brings a log and the digest up to date with the store.
func (ls *Set) Refresh(l *Log) {
	ls.observer.Refreshing(l)
	l.Base = ls.node.Store.Base(l.Key)
	l.baseFalls = l.baseFalls && l.NewBase.Seq+1 < l.Base && !l.Closed()
	if l.NewBase != nil && l.NewBase.Seq < l.Base && !l.baseFalls {
		l.NewBase = nil
	} else if l.NewBase != nil {
		l.Base = l.NewBase.Seq + 1
	}
	before, through := l.Held(), l.Through
	l.Through, l.Beyond, l.above = l.Base-1, 0, 0
	for _, r := range ls.node.Store.Ranges(l.Key) {
		if r.First <= l.Through+1 {
			l.Through = max(l.Through, r.Last)
		} else {
			l.Beyond += r.Last - r.First + 1
			l.above |= (1<<(r.Last-r.First+1) - 1) << (r.First - l.Through - 2)
		}
	}
	if l.Held() > before {
		l.noteRise(ls.node.Now())
	}
	if l.Through < through {
		l.FellFrom = max(l.FellFrom, through)
	}
	l.Top = l.Through
	if latest := ls.Latest(l); latest != nil {
		l.Top = max(l.Top, latest.Seq)
	}
	if through < l.Base && through < l.Through {
		ls.NoteVersions(l, through) // the base has passed over it and a hole
	}
	expired, _ := l.forks.search(ls.lowestFork(l))
	if l.forks = l.forks[expired:]; len(l.forks) > 0 {
		ls.ReclaimFrom(l, l.forks[0].seq)
	}
	if expired > 0 || l.forkSum == (Print{}) {
		l.forkSum = l.forks.sum()
	}
	l.tip, l.edge = ls.Fingerprint(l, l.Top), Print{}
	if l.Base <= l.Through && l.Through < l.Top {
		l.edge = ls.Fingerprint(l, l.Through)
	}
	var unlinked []Print
	for _, seq := range ls.node.Store.Unlinked(l.Key) {
		unlinked = append(unlinked, ls.Fingerprint(l, seq))
	}
	l.Unlinked = join(unlinked)
	_, l.Ends = ls.node.Store.ExpiredEnds(l.Key)
	if l.Top == 0 || ls.byName[l.Name] != l {
		return
	}
	ls.enter(l)
	state := ls.state(l)
	sum := sums{state, state}
	if l.Closed() && l.Below == 0 && ls.node.Store.Count(l.Key) == 0 {
		sum.usual = Print{}
	}
	if sum != l.sum {
		l.Changed = ls.node.Now()
	}
	ls.setSum(l, sum)
}

// state returns what a log adds to a digest. With below in it the sum differs from a peer's, which then tells its base.
func (ls *Set) state(l *Log) Print {
	plain := uint64(l.Name)
	for _, field := range [...]uint64{l.Through, l.Top, l.Beyond} {
		plain = Mix(plain ^ field)
	}
	text := make([]byte, 0, 128)
	for _, p := range [...]Print{l.tip, l.edge, l.forkSum, l.Unlinked} {
		plain, text = Mix(plain^uint64(p.plain)), append(text, p.wide[:]...)
	}
	if plain = Mix(plain ^ l.Below); !l.Unlisted {
		plain ^= uint64(l.Ends)
	} else if !ls.Keeps(l) {
		plain = Mix(plain) // it is not like a peer that has the same head and the blocks
	}
	return Print{hashOf(binary.BigEndian.AppendUint64(text, plain)), uint32(plain)}
}

// Held returns a count of the blocks held, which grows by one with each.
func (l *Log) Held() uint64 { return l.Through + l.Beyond }

func (l *Log) noteRise(now env.Time) {
	l.settle(now)
	if last := len(l.rises) - 1; last >= 0 && now-l.rises[last].at < riseGrain {
		l.rises[last] = l.riseAt(l.rises[last].at)
	} else {
		l.rises = append(l.rises, l.riseAt(now))
	}
}

// settle returns how much of the log has been held for SettleTime.
func (l *Log) settle(now env.Time) rise {
	for len(l.rises) > 0 && now-l.rises[0].at >= SettleTime {
		l.settled, l.rises = l.rises[0], l.rises[1:]
	}
	then, still := l.settled, l.riseAt(now)
	through := min(then.through, still.through)
	return rise{through, then.after(through+1) & still.after(through+1), min(then.held, still.held), then.at}
}

// Mix folds the 128-bit product of x and 2^64 divided by the golden ratio.
func Mix(x uint64) uint64 {
	high, low := bits.Mul64(x, 0x9e3779b97f4a7c15)
	return high ^ low
}

// Fingerprint sums up the versions held of one number. All full sets look alike, or nodes that
// kept different ones would compare them for ever. So does the latest header with and without its body.
func (ls *Set) Fingerprint(l *Log, seq uint64) Print {
	versions := ls.node.Store.Headers(l.Key, seq)
	if full(versions) {
		return newPrint(Mix(seq), 0)
	}
	if latest := ls.Latest(l); len(versions) == 0 && latest != nil && latest.Seq == seq {
		return PrintOf(latest)
	}
	prints := make([]Print, 0, 2)
	for _, h := range versions {
		prints = append(prints, PrintOf(h))
	}
	all := join(prints)
	if crowded(versions) {
		all.plain = uint32(Mix(seq))
	}
	return all
}

// Head returns what the node tells peers of a producer.
func (ls *Set) Head(l *Log, salt uint32) wire.Head {
	now := ls.node.Now()
	settled := l.settle(now)
	// Blocks that were evicted early are a hole to peers, who would take a higher base for their expiry.
	if expired, evicted := ls.node.Store.Evicted(l.Key); evicted {
		return wire.Head{
			Producer: l.Name, Base: expired + 1, Start: expired + 1, Settled: expired, Through: expired,
			Top: l.Top, Tip: l.tip.With(salt), Gapped: l.Held() > l.Base-1, Closed: true, HasEnds: l.Ends != 0,
		}
	}
	base, start := l.Base, max(l.Base, ls.node.Store.WindowStart(l.Key, now))
	// Blocks that were fetched for a stream from below the base may be the only copies.
	if held, found := ls.node.Store.RangeFrom(l.Key, base-1); found && held.First < base {
		if base = held.First; ls.InWindow(l, base) {
			start = base
		}
	}
	return wire.Head{
		Producer: l.Name, Base: base, Start: start, Settled: settled.through, Counted: settled.held, Above: settled.above,
		Through: l.Through, Top: l.Top, Gapped: l.Beyond > 0, Closed: l.Closed(),
		Tip: l.tip.With(salt), Edge: l.edge.With(salt), Forks: l.forkSum.With(salt), Unlinked: l.Unlinked.With(salt),
		Signs: ls.node.Signs(l.Key), Skipped: ls.SkippedTo(l, start), HasEnds: l.Ends != 0, Part: ls.node.Store.Part(l.Key),
		RoomKiB: ls.node.Store.RoomKiB(),
	}
}

// InWindow reports whether a number is held, and inside the retention window by its age here.
func (ls *Set) InWindow(l *Log, seq uint64) bool {
	return slices.ContainsFunc(ls.node.Store.Headers(l.Key, seq), func(h *block.Header) bool {
		age, _ := ls.node.Store.Age(h, ls.node.Now())
		return age <= ls.node.Store.Window()
	})
}

// PastWindow reports whether a held block is so old that no peer need keep it.
func (ls *Set) PastWindow(h *block.Header) bool {
	age, _ := ls.node.Store.Age(h, ls.node.Now())
	return age+ls.node.Store.Downtime(h) > ls.node.Store.Window()
}

// Base returns the number from which the node fetches a producer's blocks unasked. It asks the store too: a pruning
// drops blocks long before the log hears of it, and until then they would seem to be missing.
func (ls *Set) Base(l *Log) uint64 { return max(l.Base, ls.node.Store.Base(l.Key)) }

// LowestNeeded returns the Base, or a lower number that a stream waits for.
func (ls *Set) LowestNeeded(l *Log) uint64 {
	base := ls.Base(l)
	if l.Below != 0 {
		return min(base, l.Below)
	}
	return base
}

// WaitsAt reports whether a stream can be waiting for a block: the next, or one below the base.
func (l *Log) WaitsAt(seq uint64) bool { return seq == l.Through+1 || seq == l.Below }

// Passed reports whether no stream can be held up by the lack of a number.
func (l *Log) Passed(seq uint64) bool {
	sought := l.Below != 0 && l.Below <= seq && seq < l.Base
	return seq <= l.Through && !sought
}

// NoteBlock brings a log up to date with a block that has just been saved.
func (ls *Set) NoteBlock(l *Log, h *block.Header) {
	ls.NoteVersions(l, h.Seq)
	through := l.Through
	if ls.Refresh(l); l.Through > through {
		l.Grew = ls.node.Now()
	}
}

// BeginAfter moves a log's base past a block, from its next refresh on.
func (ls *Set) BeginAfter(l *Log, seq uint64, hash ident.Hash) {
	l.NewBase = &store.Position{Producer: l.Key, Seq: seq, Hash: hash}
	ls.SaveSoon(l)
}

// BeginEarlier lowers a log's base at once.
func (ls *Set) BeginEarlier(l *Log, base uint64) {
	ls.BeginAfter(l, base-1, ident.Hash{})
	l.baseFalls = true
	ls.Refresh(l)
}

// NeedFrom notes that a follower needs the blocks from first up to the base. Zero ends that.
func (ls *Set) NeedFrom(l *Log, first uint64) {
	l.Below = first
	ls.Refresh(l)
}
