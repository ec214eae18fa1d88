package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
	"github.com/larkcast/larkcast/internal/service/httpapi"
)

// pause is a reader that calls a function, and ends.
type pause func()

func (p pause) Read([]byte) (int, error) {
	p()
	return 0, io.EOF
}

func TestAStreamedPublishIsRetriedWithAllOfItsBytes(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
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
	})
}

func TestASourceThatFailsPublishesNothing(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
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
	})
}

func TestARefusalDoesNotWaitForTheSource(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m, ctx := nodetest.Running(t, 1)[0], nodetest.Context(t)
		m.Serve()
		for want, c := range map[error]*Client{larkcast.ErrNotListed: clientOf(t, m), ErrNoNode: Unix(t.TempDir())} {
			source := io.MultiReader(strings.NewReader("a part"), pause(func() { <-ctx.Done() }))
			if _, err := c.PublishStream(ctx, larkcast.Draft{Producer: larkcast.Key{1}}, source, time.Minute); !errors.Is(err, want) {
				t.Errorf("got %v, want %v", err, want)
			}
		}
	})
}

func TestAStreamedBlockThatMeetsABusyNodeIsSentAgain(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net, ctx := nodetest.New(t, 1), nodetest.Context(t)
		net.Network.Limits.BlocksPerSecond = 0.25
		net.Write()
		m := net.StartAll()[0]
		m.Serve()
		publish := func(seq uint64) {
			t.Helper()
			source := io.MultiReader(strings.NewReader("one"), pause(func() { time.Sleep(time.Second) }), strings.NewReader("two"))
			id, err := clientOf(t, m).PublishStream(ctx, larkcast.Draft{}, source, time.Minute)
			nodetest.Must(t, err)
			if b, err := m.Fetch(id.BlockID); err != nil || id.Seq != seq || string(b.Body) != "onetwo" {
				t.Errorf("block %d is %q: %v", id.Seq, b.Body, err)
			}
		}
		m.MustPublish([]byte("the whole burst"))
		publish(2) // is refused at its seal
		for {
			if _, err := m.Begin(ctx, larkcast.Draft{}); err != nil {
				break
			}
		}
		publish(3) // and this at its beginning
	})
}

// impatientNode confirms a whole block, with its size for a number. A streamed one it refuses for a stall, or leaves unread.
type impatientNode struct{ frozen bool }

func (n impatientNode) RoundTrip(r *http.Request) (*http.Response, error) {
	answer := httptest.NewRecorder()
	if !r.URL.Query().Has("stream") {
		size, err := io.Copy(io.Discard, r.Body)
		fmt.Fprintf(answer, `{"seq": %d}`, size)
		return answer.Result(), err
	}
	var refusal <-chan time.Time
	if !n.frozen {
		go func() { _, _ = io.Copy(io.Discard, r.Body) }()
		refusal = time.After(httpapi.StallLimit)
	}
	select {
	case <-refusal:
		answer.Header().Set("Content-Type", "application/json")
		answer.WriteHeader(http.StatusBadRequest)
		fmt.Fprint(answer, `{"code": "invalid", "error": "the block was cut short"}`)
		return answer.Result(), nil
	case <-r.Context().Done():
		return nil, r.Context().Err()
	}
}

func TestAStreamedBlockThatStandsStillIsSentWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, frozen := range []bool{false, true} {
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			source := io.MultiReader(strings.NewReader("one"), pause(func() { time.Sleep(time.Minute) }), strings.NewReader("two"))
			c := &Client{http.Client{Transport: impatientNode{frozen}}}
			if id, err := c.PublishStream(ctx, larkcast.Draft{}, source, time.Second); err != nil || id.Seq != 6 {
				t.Errorf("with frozen %v, %d bytes were published: %v", frozen, id.Seq, err)
			}
			cancel()
			time.Sleep(time.Hour) // until the source has ended
		}
	})
}
