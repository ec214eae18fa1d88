package client

import (
	"errors"
	"io"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

// pause is a reader that calls a function, and ends.
type pause func()

func (p pause) Read([]byte) (int, error) {
	p()
	return 0, io.EOF
}

func TestAStreamedPublishIsRetriedWithAllOfItsBytes(t *testing.T) {
	t.Parallel()
	for _, arrives := range []bool{false, true} {
		m := nodetest.Running(t, 1)[0]
		m.Serve()
		source := iotest.OneByteReader(strings.NewReader("all of it"))
		id, err := brokenOnce(t, m, arrives, func() {}).PublishStream(nodetest.Context(t), larkcast.Draft{}, source, time.Minute)
		nodetest.Must(t, err)
		if b, err := m.Fetch(id.BlockID); err != nil || id.Seq != 1 || string(b.Body) != "all of it" {
			t.Errorf("block %d is %q: %v", id.Seq, b.Body, err)
		}
	}
}

func TestASourceThatFailsPublishesNothing(t *testing.T) {
	t.Parallel()
	m, failure := nodetest.Running(t, 1)[0], errors.New("the builder has failed")
	m.Serve()
	for want, rest := range map[error]io.Reader{failure: iotest.ErrReader(failure), larkcast.ErrTooLarge: strings.NewReader(strings.Repeat("x", larkcast.MaxBlockSize))} {
		_, err := clientOf(t, m).PublishStream(nodetest.Context(t), larkcast.Draft{}, io.MultiReader(strings.NewReader("a part"), rest), time.Minute)
		if !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
	if id := m.MustPublish([]byte("whole")); id.Seq != 1 {
		t.Errorf("the first block is number %d", id.Seq)
	}
}

func TestARefusalDoesNotWaitForTheSource(t *testing.T) {
	t.Parallel()
	m, ctx := nodetest.Running(t, 1)[0], nodetest.Context(t)
	m.Serve()
	for want, c := range map[error]*Client{larkcast.ErrNotListed: clientOf(t, m), ErrNoNode: Unix(t.TempDir())} {
		source := io.MultiReader(strings.NewReader("a part"), pause(func() { <-ctx.Done() }))
		if _, err := c.PublishStream(ctx, larkcast.Draft{Producer: larkcast.Key{1}}, source, time.Minute); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}
