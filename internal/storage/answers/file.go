package answers

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"iter"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/durable"
)

// spareLines is how many lines the file may have beyond twice those of its last rewrite.
const spareLines = 4096

// file is a log with one sealed line for each change of an entry. The last line of an entry counts.
// Only the lines that decide whose ID a block has are synced. Losing any other causes at most a refusal.
type file struct {
	path      string
	lines     int
	unwritten []byte // the last of them, until the book is unlocked
	kept      int    // entries at the last rewrite, or at the start
	stale     bool   // it must be rewritten before a line is added
	closed    bool
	noRoom    error // why it is stale, if that is a full disk
	// since has the lines that a compaction has yet to take in. It is nil if none is under way, or that is void.
	since *bytes.Buffer
	// displaced counts the times that a request took the number of one with an ID that had failed.
	// The disk is known to tell of the first mended of them.
	displaced, mended int
	// named counts the entries that were made with an ID. The first synced of them are on disk.
	named, synced int
}

// line is an entry in the file.
type line struct {
	Producer ident.Key  `json:"producer"`
	Hash     ident.Hash `json:"hash"`
	Label    []byte     `json:"label,omitempty"` // which need not be UTF-8
	Seq      uint64     `json:"seq"`
	// State is stateConfirmed or not. Earlier releases wrote other values too.
	State     int  `json:"told,omitempty"`
	Witnessed bool `json:"witnessed,omitempty"`
	// RequestSum implies Witnessed, which is then left out: earlier releases know only Request, and so call a retry ambiguous.
	RequestSum []byte        `json:"request_sum,omitempty"`
	Request    string        `json:"request,omitempty"`
	Unsaved    bool          `json:"unsaved,omitempty"`
	AboveHole  bool          `json:"above_hole,omitempty"`
	Clock      time.Duration `json:"clock,omitempty"`
	// Made is the same moment in seconds since 1970. Earlier releases know only that.
	Made int64 `json:"made,omitempty"`
}

const stateConfirmed = 4

func (b *Book) sealed(e *entry) []byte {
	l := line{
		Producer: e.Producer, Hash: e.Hash, Label: []byte(e.Label), Seq: e.seq,
		Witnessed: e.witnessed, Unsaved: e.unsaved, AboveHole: e.aboveHole, Clock: e.made,
	}
	if e.request != (requestSum{}) {
		l.RequestSum, l.Witnessed = e.request[:], false
	}
	if e.made != 0 {
		l.Made = time.Now().Add(e.made - b.clock()).Unix()
	}
	if e.confirmed {
		l.State = stateConfirmed
	}
	return durable.Seal(l)
}

func (b *Book) entryOf(l line) entry {
	if l.Clock == 0 && l.Made != 0 {
		l.Clock = b.clock() - time.Since(time.Unix(l.Made, 0))
	}
	made := min(l.Clock, b.clock()) // the store may be a new or a restored one
	request := sumOf(l.Request)
	copy(request[:], l.RequestSum)
	return entry{
		Content: Content{l.Producer, l.Hash, string(l.Label)}, seq: l.Seq, confirmed: l.State == stateConfirmed,
		witnessed: l.Witnessed || l.RequestSum != nil, request: request, unsaved: l.Unsaved, aboveHole: l.AboveHole, made: made,
	}
}

// load reads the file. Only its last line may be cut short, as by a power loss.
func (b *Book) load() error {
	b.file.stale = true
	f, err := os.Open(b.file.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer f.Close()
	in := bufio.NewReaderSize(f, 1<<20)
	if first, err := in.Peek(1); err != nil && err != io.EOF {
		return err
	} else if string(first) == "{" {
		return b.loadSummary(in)
	}
	var l line
	sealed, err := in.ReadSlice('\n')
	for ; err == nil; sealed, err = in.ReadSlice('\n') {
		l = line{}
		if err := durable.Unseal(sealed, &l); err != nil {
			return err
		}
		b.ledgerOf(l.Producer).restore(b.entryOf(l))
		b.file.lines++
	}
	cut := len(sealed) > 0
	for errors.Is(err, bufio.ErrBufferFull) { // a power loss can leave a long tail of zeros
		_, err = in.ReadSlice('\n')
	}
	if !errors.Is(err, io.EOF) {
		return cmp.Or(err, errors.New("a line is too long"))
	}
	for _, l := range b.keys {
		b.file.kept += len(l.slots)
	}
	b.file.stale = cut || b.file.lines == 0
	return nil
}

// restore takes an entry from the file, and leaves the indexes to buildIndexes.
func (l *ledger) restore(e entry) {
	if e.Hash == (ident.Hash{}) {
		l.unseen = e
	} else {
		l.place(e)
	}
	if !e.aboveHole {
		l.accounted = max(l.accounted, e.seq)
	}
}

// loadSummary reads the file's first format: for each key the highest number that was reported as
// confirmed, and the blocks whose callers gave up.
func (b *Book) loadSummary(in io.Reader) error {
	text, err := io.ReadAll(in)
	if err != nil {
		return err
	}
	var summary struct {
		Answered map[ident.Key]uint64 `json:"answered"`
		Except   []line               `json:"except"`
	}
	if err := json.Unmarshal(text, &summary); err != nil {
		return err
	}
	for key, answered := range summary.Answered {
		for _, h := range b.store.Between(key, 1, answered) {
			gaveUp := slices.ContainsFunc(summary.Except, func(l line) bool { return l.Producer == key && l.Seq == h.Seq })
			if !gaveUp {
				b.ledgerOf(key).restore(entry{Content: ContentOf(h), seq: h.Seq, confirmed: true})
			}
		}
	}
	return nil
}

// save writes an entry to the file.
func (b *Book) save(e entry) {
	f := &b.file
	if f.closed {
		return
	}
	long := f.lines > 2*f.kept+spareLines && f.since == nil
	if f.stale || long && f.kept < spareLines {
		b.replace()
		return
	}
	if long {
		b.compact()
	}
	text := b.sealed(&e)
	if f.lines, f.unwritten = f.lines+1, append(f.unwritten, text...); f.since != nil {
		f.since.Write(text)
	}
}

// compact is replace for a file so large that publishes must not wait. The old one stays in use until the new one has caught up.
func (b *Book) compact() {
	all, since := b.retained(), new(bytes.Buffer)
	b.file.since = since
	b.compacting.Go(func() {
		lock := sync.OnceFunc(b.mu.Lock)
		err := durable.ReplaceFrom(b.file.path, func(w io.Writer) error {
			if err := b.writeAll(w, all); err != nil {
				return err
			}
			if f, isFile := w.(*os.File); isFile {
				if err := f.Sync(); err != nil { // which leaves little for the sync under the lock
					return err
				}
			}
			if lock(); b.file.since != since {
				return errors.New("the file has been replaced or removed meanwhile")
			}
			_, err := since.WriteTo(w)
			return err
		})
		lock()
		defer b.mu.Unlock()
		if b.file.since == since {
			b.file.since = nil
			b.checkWrite(err)
		}
	})
}

// write adds the unwritten lines to the file. One that is stale gets them when it is rewritten.
func (b *Book) write() {
	text := b.file.unwritten
	if b.file.unwritten = nil; len(text) > 0 && !b.file.stale {
		b.checkWrite(b.file.add(text))
	}
}

// replace writes the file anew.
func (b *Book) replace() {
	b.file.stale, b.file.unwritten, b.file.since, b.file.noRoom = false, nil, nil, nil
	b.checkWrite(b.rewrite())
}

// sync makes the lines so far durable. It unlocks the book meanwhile: an answer that has been sent and waits
// to be saved would be in doubt after a crash.
func (b *Book) sync() {
	if b.write(); b.file.closed || b.file.stale {
		return
	}
	displaced, named := b.file.displaced, b.file.named
	b.mu.Unlock()
	out, err := os.OpenFile(b.file.path, os.O_WRONLY, 0)
	if err == nil {
		err = errors.Join(out.Sync(), out.Close())
	}
	b.mu.Lock()
	if err == nil {
		b.file.mended, b.file.synced = max(b.file.mended, displaced), max(b.file.synced, named)
	}
	b.checkWrite(err)
}

// mend syncs the lines that have taken an ID off a number, if there are any.
func (b *Book) mend() {
	if b.file.mended < b.file.displaced {
		b.sync()
	}
}

// checkWrite removes the file after a failed write, since its older lines may be wrong now. That could matter only to a later block.
// A full disk would not take one either, so then the file stays, and Sync refuses the block instead.
func (b *Book) checkWrite(err error) {
	if err == nil || b.file.closed {
		return
	}
	b.file.stale, b.file.since, b.file.noRoom = true, nil, nil
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		b.file.noRoom = err
	} else if removal := durable.Remove(b.file.path); removal == nil {
		b.file.mended = b.file.displaced
	} else {
		err = errors.Join(err, removal)
	}
	b.log.Warn("cannot write which request made each block", "error", err)
}

func (f *file) add(text []byte) error {
	out, err := os.OpenFile(f.path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = out.Write(text)
	return errors.Join(err, out.Close())
}

// rewrite leaves one line for each entry that has not expired.
func (b *Book) rewrite() error {
	all := b.retained()
	return durable.ReplaceFrom(b.file.path, func(w io.Writer) error { return b.writeAll(w, all) })
}

// retained returns those entries as they are now, and takes them to be all that the file has. They can be read without the lock.
func (b *Book) retained() (all []iter.Seq[entry]) {
	b.file.kept = 0
	for _, l := range b.keys {
		l.removeIf(b.expired)
		if b.recent(l.unseen.made) {
			all = append(all, slices.Values([]entry{l.unseen}))
			b.file.kept++
		}
		all = append(all, l.all())
		b.file.kept += len(l.slots)
	}
	b.file.lines = b.file.kept
	return all
}

func (b *Book) writeAll(w io.Writer, all []iter.Seq[entry]) error {
	out := bufio.NewWriter(w)
	for _, entries := range all {
		for e := range entries {
			_, _ = out.Write(b.sealed(&e)) // Flush returns the error
		}
	}
	return out.Flush()
}
