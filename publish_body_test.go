package larkcast_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
	"testing"
	"testing/synctest"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

func TestADraftThatIsReadHasItsOwnHashEvenIfItGetsAnotherBody(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m := nodetest.Running(t, 3)
		body, other := nodetest.Random(9<<20), nodetest.Random(9<<20)
		for i, want := range [][]byte{body[:100], body, other} {
			d, err := m[0].ReadDraft(larkcast.Draft{Label: "read"}, bytes.NewReader(body), len(want))
			must(t, err)
			if i == 2 {
				d.Body = other
			}
			id, err := m[0].PublishDraft(nodetest.Context(t), d)
			if must(t, err); id.Hash != sha256.Sum256(want) {
				t.Fatalf("block %d has another hash than its bytes", id.Seq)
			}
			m[1].AwaitBlock(string(want))
		}
		if ahead := countOf(m[0], "written_ahead_bytes"); ahead == 0 {
			t.Error("the producer wrote nothing while it hashed")
		}
		if _, err := m[0].ReadDraft(larkcast.Draft{}, bytes.NewReader(body), len(body)+1); !errors.Is(err, io.EOF) {
			t.Errorf("a body that ends early gets %v", err)
		}
		if _, err := m[0].ReadDraft(larkcast.Draft{}, nil, larkcast.MaxBlockSize+1); !errors.Is(err, larkcast.ErrTooLarge) {
			t.Errorf("a body that is too large gets %v", err)
		}
	})
}

func TestNoChangeToADraftThatIsReadGivesABlockAnotherHashThanItsBytes(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m := nodetest.Running(t, 3)
		body := nodetest.Random(3 << 20)
		d, err := m[0].ReadDraft(larkcast.Draft{}, bytes.NewReader(body), len(body))
		must(t, err)
		synctest.Wait() // all of it has been hashed
		clear(d.Body)
		_, err = m[0].PublishDraft(nodetest.Context(t), d)
		must(t, err)
		m[1].AwaitBlock(string(body))

		w, err := m[0].Begin(nodetest.Context(t), d)
		must(t, err)
		_, err = io.WriteString(w, "more")
		must(t, err)
		_, err = w.Seal(nodetest.Context(t))
		must(t, err)
		m[1].AwaitBlock(string(body) + "more")
	})
}
