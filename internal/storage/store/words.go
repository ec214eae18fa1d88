package store

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"sync"

	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/state"
)

const wordsFile = "trusted"

// WordID names one thing that a trusted node has said. The caller gives Kind and Name their meaning.
type WordID struct {
	Signer ident.Key
	Kind   uint8
	Name   [32]byte
}

// words is what the trusted nodes have said, so that a restart need not ask for it again. It has a journal of its own,
// since it can be large and is only a cache.
//
// Invariant: the journal has the words as they stood at one moment, or none.
type words struct {
	// The store's writing lock guards these two.
	journal *state.Journal
	written map[WordID][]byte

	mu        sync.Mutex
	unwritten map[WordID][]byte // an empty value removes a word
}

// storedWords is some words of one signer. Each is its kind, its name, the length of its value as a varint, and that value.
type storedWords struct {
	Signer ident.Key `json:"signer"`
	Words  []byte    `json:"words"`
}

func (id WordID) compare(other WordID) int {
	return cmp.Or(id.Signer.Compare(other.Signer), cmp.Compare(id.Kind, other.Kind), slices.Compare(id.Name[:], other.Name[:]))
}

func encodeWords(values map[WordID][]byte) []storedWords {
	all := []storedWords{}
	for _, id := range slices.SortedFunc(maps.Keys(values), WordID.compare) {
		if len(all) == 0 || all[len(all)-1].Signer != id.Signer {
			all = append(all, storedWords{Signer: id.Signer})
		}
		b := &all[len(all)-1].Words
		*b = binary.AppendUvarint(append(append(*b, id.Kind), id.Name[:]...), uint64(len(values[id])))
		*b = append(*b, values[id]...)
	}
	return all
}

func (w *words) replay(change []storedWords) {
	const named = 1 + len(WordID{}.Name)
	for _, stored := range change {
		for b := stored.Words; len(b) > named; {
			size, width := binary.Uvarint(b[named:])
			if width <= 0 || size > uint64(len(b)-named-width) {
				break
			}
			end := named + width + int(size)
			w.enter(WordID{stored.Signer, b[0], [32]byte(b[1:named])}, slices.Clone(b[named+width:end]))
			b = b[end:]
		}
	}
}

func (w *words) enter(id WordID, value []byte) {
	if len(value) == 0 {
		delete(w.written, id)
	} else {
		w.written[id] = value
	}
}

// loadWords keeps nothing of a journal that is damaged, since a word may be missing that later ones build on.
func (s *Store) loadWords(files map[string]int64) {
	w, damaged := &s.words, len(s.small.Damaged)
	w.journal, w.written = s.small.Cache(wordsFile), map[WordID][]byte{}
	if state.Replay(w.journal, files, w.replay) != nil || len(s.small.Damaged) > damaged {
		clear(w.written)
	}
}

// EachWord yields the words that are on disk, ordered by signer and kind. It waits for a write that is under way.
func (s *Store) EachWord(yield func(WordID, []byte)) {
	s.writing.Lock()
	defer s.writing.Unlock()
	for _, id := range slices.SortedFunc(maps.Keys(s.words.written), WordID.compare) {
		yield(id, s.words.written[id])
	}
}

// NoteWord sets a word, or with an empty value removes it. UnsavedWords or Close writes that.
func (s *Store) NoteWord(id WordID, value []byte) {
	w := &s.words
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.unwritten == nil {
		w.unwritten = map[WordID][]byte{}
	}
	w.unwritten[id] = value
}

// UnsavedWords returns a write of the words that have been noted so far, or nil if there are none. One may run at a time.
func (s *Store) UnsavedWords() func() error {
	w := &s.words
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.unwritten) == 0 {
		return nil
	}
	change := maps.Clone(w.unwritten)
	return func() error { return s.write(func() error { return s.writeWords(change) }) }
}

// writeWords makes some of the unwritten words durable. The caller holds writing.
func (s *Store) writeWords(change map[WordID][]byte) error {
	w, encoded := &s.words, encodeWords(change)
	s.small.Lock()
	err := w.journal.Record(encoded, w.snapshot)
	s.small.Unlock()
	if err != nil {
		return err
	}
	for id, value := range change {
		w.enter(id, value)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	maps.DeleteFunc(w.unwritten, func(id WordID, value []byte) bool {
		written, found := change[id]
		return found && slices.Equal(written, value)
	})
	if len(w.unwritten) == 0 {
		w.unwritten = nil // a map that was large is slow to walk
	}
	return nil
}

func (w *words) snapshot() any { return encodeWords(w.written) }

// closeWords writes what it can. The caller holds writing, and notes no more words.
func (s *Store) closeWords() {
	w := &s.words
	w.mu.Lock()
	change := maps.Clone(w.unwritten)
	w.mu.Unlock()
	if len(change) > 0 {
		_ = s.writeWords(change) // the next start asks again
	}
	s.small.Lock()
	defer s.small.Unlock()
	w.journal.Close(w.snapshot)
}
