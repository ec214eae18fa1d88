package log

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// latestForks is how many of a producer's highest forks count in its head, ends or not.
const latestForks = 16

// SpreadByAll is how many versions of a number spread through nodes of every release.
const SpreadByAll = 48

// fork is a number of which two headers or more are held, or a late sibling.
type fork struct {
	seq   uint64
	print Print
	// end is set unless the next number is a fork whose versions name all of this one's. A named
	// version is always fetched, so nodes that agree on the ends of all branches agree on every fork.
	end bool
}

// forks is in order of number. The store's retention bounds it.
type forks []fork

func (fs forks) search(seq uint64) (int, bool) {
	return slices.BinarySearchFunc(fs, seq, func(f fork, seq uint64) int { return cmp.Compare(f.seq, seq) })
}

// sum is what a head says of the forks.
func (fs forks) sum() Print {
	var prints []Print
	for i, f := range fs {
		if f.end || i >= len(fs)-latestForks {
			prints = append(prints, f.print)
		}
	}
	return join(prints)
}

// forkTable has a producer's forks by their numbers modulo wire.ForkParts. Two nodes compare the sums of its parts,
// so that an answer need list only the parts that differ.
type forkTable [wire.ForkParts]forks

// forkTable returns the forks from a number on, and the lower ones that have a version inside the window.
// Where a successor names another version, the one that is held is a sibling that a peer may lack, so those numbers count too.
func (ls *Set) forkTable(l *Log, from uint64) *forkTable {
	var t forkTable
	add := func(f fork) {
		if f.seq >= from || ls.InWindow(l, f.seq) {
			t[f.seq%wire.ForkParts] = append(t[f.seq%wire.ForkParts], f)
		}
	}
	for _, f := range l.forks {
		add(f)
	}
	for _, seq := range ls.node.Store.Unlinked(l.Key) {
		if _, known := l.forks.search(seq); !known {
			add(fork{seq: seq, print: ls.Fingerprint(l, seq)})
		}
	}
	return &t
}

func (t *forkTable) sums(salt uint32) (sums [wire.ForkParts]uint32) {
	for i, part := range t {
		for _, f := range part {
			sums[i] ^= f.print.With(salt)
		}
	}
	return sums
}

// differing returns as many numbers as an answer may hold, from the parts whose sums are not a peer's.
// A random order gives each its turn.
func (t *forkTable) differing(theirs [wire.ForkParts]uint32, salt uint32, random *rand.Rand) (spans []wire.Span) {
	ours := t.sums(salt)
	for _, i := range random.Perm(len(t)) {
		if ours[i] == theirs[i] || len(spans) >= MaxEntries {
			continue
		}
		for _, j := range random.Perm(len(t[i])) {
			spans = append(spans, wire.Span{First: t[i][j].seq, Last: t[i][j].seq})
		}
	}
	return spans
}

// OtherForks reports whether a head's sender has forks that differ from the log's.
func (l *Log) OtherForks(h *wire.Head) bool {
	return h.Forks != 0 && h.Forks != l.forkSum.With(h.Salt) || h.Unlinked != 0 && h.Unlinked != l.Unlinked.With(h.Salt)
}

// lowestFork returns the number from which a log's forks count.
func (ls *Set) lowestFork(l *Log) uint64 {
	if held, found := ls.node.Store.RangeFrom(l.Key, 1); found {
		return held.First
	}
	return l.Base
}

// LoadForks notes the conflicts that the store holds.
func (ls *Set) LoadForks() {
	for conflict, found := ls.node.Store.NextConflict(0); found; conflict, found = ls.node.Store.NextConflict(conflict.Serial) {
		if l := ls.Of(conflict.Producer); l != nil {
			ls.NoteVersions(l, conflict.Seq)
			ls.Refresh(l)
		}
	}
}

// loadUncontested notes the forks of a new log for which the store counts no conflict: one body under several headers, and late siblings.
func (ls *Set) loadUncontested(l *Log) {
	for _, h := range ls.node.Store.Between(l.Key, 1, max(l.Base, 1)-1) {
		ls.NoteVersions(l, h.Seq)
	}
	for _, seq := range ls.node.Store.Forked(l.Key) {
		held := ls.node.Store.Headers(l.Key, seq)
		if len(slices.CompactFunc(held, func(a, b *block.Header) bool { return a.Hash == b.Hash })) < len(held) {
			ls.NoteVersions(l, seq)
		}
	}
	if len(l.forks) > 0 {
		ls.Refresh(l)
	}
}

// NoteVersions brings the forks up to date after the versions of seq have changed. A refresh must follow.
func (ls *Set) NoteVersions(l *Log, seq uint64) {
	for _, at := range [...]uint64{seq - 1, seq} {
		i, known := l.forks.search(at)
		versions := ls.node.Store.Headers(l.Key, at)
		if len(versions) < 2 && !ls.lateSibling(l, at) {
			if known {
				l.forks, l.forkSum = slices.Delete(l.forks, i, i+1), Print{}
			}
			continue
		}
		if !known {
			l.forks = slices.Insert(l.forks, i, fork{})
		}
		next := ls.node.Store.Headers(l.Key, at+1)
		unnamed := func(h *block.Header) bool {
			twin := func(other *block.Header) bool { return other.Hash == h.Hash && other.Label != h.Label } // a successor names no label
			return !slices.ContainsFunc(next, func(n *block.Header) bool { return n.Prev == h.Hash }) || slices.ContainsFunc(versions, twin)
		}
		// Nodes may keep different full sets, and must not differ on whether those are ends.
		end := crowded(versions) || crowded(next) || !differ(next) || slices.ContainsFunc(versions, unnamed)
		l.forks[i], l.forkSum = fork{at, ls.Fingerprint(l, at), end}, Print{}
	}
	noted := func(h *block.Header) bool { return h.Producer == l.Key && h.Seq == seq }
	if versions := ls.node.Store.Headers(l.Key, seq); full(versions) && !slices.ContainsFunc(ls.capped, noted) {
		ls.capped = env.AppendLatest(ls.capped, MaxNamed, versions[0])
	}
}

// Capped returns one version of some of the numbers of which the node takes no more unasked.
func (ls *Set) Capped() []*block.Header {
	return slices.DeleteFunc(slices.Clone(ls.capped), func(h *block.Header) bool { return !full(ls.node.Store.Headers(h.Producer, h.Seq)) })
}

// lateSibling reports whether a number has expired here, and yet has a version inside the window that is a replacement, or ends
// a branch. The other version is gone, but readers may have taken that one, so peers must hear of it as of any fork.
// Other blocks do not count, or false ages could bring all expired history back to every node.
func (ls *Set) lateSibling(l *Log, seq uint64) bool {
	late := func(h *block.Header) bool {
		return h.Replaces || ls.Expired(l, seq) && !ls.PastWindow(h) && !ls.NamedNext(l, seq, h.Hash)
	}
	return seq < l.Base && slices.ContainsFunc(ls.node.Store.Headers(l.Key, seq), late) && ls.InWindow(l, seq)
}

// differ reports whether versions of one number have several bodies.
func differ(versions []*block.Header) bool {
	return slices.ContainsFunc(versions, func(h *block.Header) bool { return h.Hash != versions[0].Hash })
}

// full reports whether no more versions of a number are taken unless they are named.
func full(versions []*block.Header) bool {
	return len(versions) >= store.MaxVersions && differ(versions)
}

// crowded reports whether versions count as a full set in a plain print, and as the end of a branch. Peers must agree on both.
func crowded(versions []*block.Header) bool { return len(versions) >= SpreadByAll && differ(versions) }

// ForkSums returns what a List says of the forks from a number on.
func (ls *Set) ForkSums(l *Log, from uint64, salt uint32) wire.ForkSums {
	return wire.ForkSums{From: from, Sums: ls.forkTable(l, from).sums(salt)}
}

// DifferingForks returns the numbers to list for a peer that has said that.
func (ls *Set) DifferingForks(l *Log, theirs wire.ForkSums, salt uint32) []wire.Span {
	return ls.forkTable(l, theirs.From).differing(theirs.Sums, salt, ls.node.Env.Rand)
}
