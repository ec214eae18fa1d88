package answers

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"slices"

	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/durable"
)

// spareLines is how many lines the file may have beyond twice those of its last rewrite.
const spareLines = 4096

// file is a log with one sealed line for each change of an entry. The last line of an entry counts.
// Only the lines that decide whose ID a block has are synced. Losing any other causes at most a refusal.
type file struct {
	path   string
	lines  int
	kept   int  // lines after the last rewrite
	stale  bool // it must be rewritten before a line is added
	closed bool
	// displaced counts the times that a request took the number of one with an ID that had failed.
	// The disk is known to tell of the first mended of them.
	displaced, mended int
}

// line is an entry in the file.
type line struct {
	Producer ident.Key  `json:"producer"`
	Hash     ident.Hash `json:"hash"`
	Label    []byte     `json:"label,omitempty"` // which need not be UTF-8
	entry
}

func lineOf(c Content, e entry) []byte {
	if e.Told == Saved {
		e.Told = Pending
	}
	return durable.Seal(line{c.Producer, c.Hash, []byte(c.Label), e})
}

// load takes all of the file, or nothing. Only its last line may be cut short, as by a power loss.
func (b *Book) load(text []byte) error {
	b.file.stale = true
	if len(text) == 0 {
		return nil
	}
	if bytes.HasPrefix(text, []byte("{")) {
		return b.loadSummary(text)
	}
	whole := text[:bytes.LastIndexByte(text, '\n')+1]
	var lines []line
	for sealed := range bytes.Lines(whole) {
		var l line
		if err := durable.Unseal(sealed, &l); err != nil {
			return err
		}
		lines = append(lines, l)
	}
	for _, l := range lines {
		b.put(Content{l.Producer, l.Hash, string(l.Label)}, l.entry)
	}
	b.file.lines = len(lines)
	b.file.stale = len(whole) < len(text)
	return nil
}

// loadSummary reads the file's first format: for each key the highest number that was reported as
// confirmed, and the blocks whose callers gave up.
func (b *Book) loadSummary(text []byte) error {
	var summary struct {
		Answered map[ident.Key]uint64 `json:"answered"`
		Except   []line               `json:"except"`
	}
	if err := json.Unmarshal(text, &summary); err != nil {
		return err
	}
	for key, answered := range summary.Answered {
		for _, h := range b.store.Between(key, 1, min(answered, b.progressOf(key).atStart)) {
			gaveUp := slices.ContainsFunc(summary.Except, func(l line) bool { return l.Producer == key && l.Seq == h.Seq })
			if !gaveUp {
				b.put(ContentOf(h), entry{Seq: h.Seq, Told: Confirmed})
			}
		}
	}
	return nil
}

// save writes an entry to the file.
func (b *Book) save(c Content, seq uint64) {
	f := &b.file
	if f.closed {
		return
	}
	if f.stale || f.lines > 2*f.kept+spareLines {
		f.stale = false
		b.checkWrite(b.rewrite())
		return
	}
	e, _ := b.find(c, seq)
	b.checkWrite(f.add(lineOf(c, e)))
}

// sync makes the lines so far durable. It unlocks the book meanwhile: an answer that has been sent and waits
// to be saved would be in doubt after a crash.
func (b *Book) sync() {
	if b.file.closed || b.file.stale {
		return
	}
	displaced := b.file.displaced
	b.mu.Unlock()
	out, err := os.OpenFile(b.file.path, os.O_WRONLY, 0)
	if err == nil {
		err = errors.Join(out.Sync(), out.Close())
	}
	b.mu.Lock()
	if err == nil {
		b.file.mended = max(b.file.mended, displaced)
	}
	b.checkWrite(err)
}

// checkWrite removes the file after a failed write, since its older lines may be wrong now.
func (b *Book) checkWrite(err error) {
	if err != nil && !b.file.closed {
		b.file.stale = true
		removal := durable.Remove(b.file.path)
		if removal == nil {
			b.file.mended = b.file.displaced
		}
		b.log.Warn("cannot write which publishes were answered", "error", errors.Join(err, removal))
	}
}

func (f *file) add(text []byte) error {
	out, err := os.OpenFile(f.path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	f.lines++
	_, err = out.Write(text)
	return errors.Join(err, out.Close())
}

func (b *Book) rewrite() error {
	b.forgetExpired()
	var text []byte
	b.file.kept = 0
	for c, entries := range b.entries {
		for _, e := range entries {
			text = append(text, lineOf(c, e)...)
			b.file.kept++
		}
	}
	b.file.lines = b.file.kept
	return durable.Replace(b.file.path, text)
}
