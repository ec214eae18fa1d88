package diskfaults

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/answers"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
)

// request is a publish without a number.
type request struct {
	id, body string
	// saveFails means that it is numbered, and makes no block. unheard means that its caller gets no answer.
	saveFails, unheard bool
	// afterRestart means that the book is opened again first.
	afterRestart bool
}

var requests = []request{
	{id: "first", body: "one", afterRestart: true},
	{id: "failed", body: "two", saveFails: true},
	{body: "two"},
	{id: "failed later", body: "three", saveFails: true},
	{id: "taker", body: "three", afterRestart: true},
	{id: "cut off", body: "four", unheard: true},
}

// chain is one key's blocks, on a disk that does not fail.
type chain struct{ *store.Store }

func newChain() chain {
	s, err := store.Open(memfs.New(), st.Options())
	if err != nil {
		panic(err)
	}
	return chain{s}
}

func (c chain) openBook(dir string) (*answers.Book, error) {
	return answers.Open(filepath.Join(dir, "answers"), c.Store, slog.New(slog.DiscardHandler))
}

func (c chain) next(body string) store.Item {
	return st.Block(st.Alice, c.Head(st.Alice)+1, ident.Hash{}, []byte(body))
}

// number makes the calls that a node makes before it signs.
func (c chain) number(book *answers.Book, r request, retry bool, attempt *answers.Attempt) (uint64, error) {
	h := c.next(r.body).Header
	seq, err := book.Number(answers.Request{Content: answers.ContentOf(h), ID: r.id, Retry: retry, Attempt: attempt}, h.Seq, c.Latest(st.Alice))
	if seq == h.Seq {
		err = book.Sync()
	}
	return seq, err
}

func (c chain) save(item store.Item) {
	if err := c.Save(item.Header, item.Body, 0, 0); err != nil {
		panic(err)
	}
}

// answerRequests tells of each request whether it made a block.
func answerRequests(dir string) (told []outcome) {
	c := newChain()
	var book *answers.Book
	for _, r := range requests {
		if r.afterRestart || book == nil {
			book, _ = c.openBook(dir)
		}
		told = append(told, c.answer(book, r))
	}
	return told
}

func (c chain) answer(book *answers.Book, r request) outcome {
	if book == nil {
		return refused
	}
	item := c.next(r.body)
	attempt := new(answers.Attempt)
	defer book.Settle(st.Alice, attempt)
	seq, err := c.number(book, r, false, attempt)
	switch {
	case err == nil && seq != item.Header.Seq:
		return wrong
	case err != nil || r.saveFails:
		attempt.Refused()
		return refused
	}
	c.save(item)
	attempt.Saved()
	if !r.unheard {
		book.Confirm(item.Header)
		book.Flush()
	}
	return done
}

// checkAnswers retries each request. It must get its own block, a new one if it made none, or a refusal.
func checkAnswers(t *testing.T, dir string, told []outcome) {
	c, made := newChain(), map[request]uint64{}
	for i, r := range requests {
		if told[i] == done {
			c.save(c.next(r.body))
			made[r] = c.Head(st.Alice)
		}
	}
	text, _ := os.ReadFile(filepath.Join(dir, "answers")) // a book that fails removes its file
	ask := func(r request, retry bool) (uint64, error) {
		must(t, os.WriteFile(filepath.Join(dir, "answers"), text, 0o600))
		book, err := c.openBook(dir)
		must(t, err)
		return c.number(book, r, retry, nil)
	}
	for _, r := range requests {
		want := made[r]
		if want == 0 {
			want = c.Head(st.Alice) + 1
		} else if _, err := ask(request{body: r.body}, false); err == nil {
			t.Errorf("the bare repeat of %+v is not refused", r)
		}
		seq, err := ask(r, true)
		if _, ambiguous := errors.AsType[*answers.AmbiguousError](err); r.id != "" && !ambiguous && seq != want {
			t.Errorf("the retry of %+v gets block %d, and not %d: %v", r, seq, want, err)
		}
	}
}
