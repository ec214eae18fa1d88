package httpapi_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

func (c *caller) ambiguous(line, body string, earlier, next int) {
	c.Helper()
	problem := c.refused(line, body, 409, "ambiguous")
	equal(c.T, []any{problem["earlier"], problem["next"]}, []int{earlier, next})
}

func TestBlocksThatWereNotWaitedForSwallowNoLaterOnes(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		members := nodetest.Running(t, 2)
		c := newCaller(t, members[0])
		members[1].Muted.Store(true)
		equal(t, c.refused("POST /v1/blocks?wait=0", "empty", 504, "pending")["seq"], 1)
		c.ambiguous("POST /v1/blocks?wait=0", "empty", 1, 2)
		c.ambiguous("POST /v1/blocks", "empty", 1, 2)
		equal(t, c.refused("POST /v1/blocks?wait=0", "two", 504, "pending")["seq"], 2)
		members[1].Muted.Store(false)
		c.ambiguous("POST /v1/blocks", "two", 2, 3)
		equal(t, c.json("POST /v1/blocks?seq=2", "two", 200)["seq"], 2)
		c.ambiguous("POST /v1/blocks", "empty", 1, 3)
		equal(t, c.json("POST /v1/blocks?seq=3", "empty", 200)["seq"], 3)
	})
}

func TestAnAnswerThatWasNotWaitedForReportsNoFault(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 2)
		// A silent peer would soon be a fault.
		net.Members[1].Config.JudgeBlock = func(larkcast.Block) larkcast.Verdict { return larkcast.NotYet }
		problem := newCaller(t, net.StartAll()[0]).refused("POST /v1/blocks?wait=0", "one", 504, "pending")
		equal(t, problem["error"], larkcast.ErrPending.Error())
	})
}

func TestARetryIsRefusedWhileTheFirstRequestLingersAndAfterItEnds(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		members := nodetest.Running(t, 2)
		c := newCaller(t, members[0])
		members[1].Muted.Store(true)
		lingering, hangUp := context.WithCancel(t.Context())
		first := httptest.NewRequestWithContext(lingering, http.MethodPost, "/v1/blocks", strings.NewReader("pay"))
		first.Header = c.header
		ended := make(chan struct{})
		go func() {
			defer close(ended)
			c.server.Config.Handler.ServeHTTP(httptest.NewRecorder(), first)
		}()
		blocks, err := members[0].Follow("")
		for event := (larkcast.Event{}); err == nil && event.Kind != larkcast.EventBlock; {
			event, err = blocks.Next(nodetest.Context(t))
		}
		must(t, err)

		c.ambiguous("POST /v1/blocks?wait=200ms", "pay", 1, 2)
		hangUp()
		<-ended
		equal(t, c.refused("POST /v1/blocks?wait=1ms", "tip", 504, "pending")["seq"], 2)
		members[1].Muted.Store(false)
		equal(t, c.json("POST /v1/blocks", "from another client", 200)["seq"], 3)
		c.ambiguous("POST /v1/blocks", "pay", 1, 4)
		c.ambiguous("POST /v1/blocks", "tip", 2, 4)
	})
}

func TestASuccessThatWasSentMayNotHaveBeenRead(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		c := newCaller(t, nodetest.Running(t, 1)[0])
		equal(t, c.json("POST /v1/blocks?request=mine", "pay", 200)["seq"], 1)
		c.ambiguous("POST /v1/blocks", "pay", 1, 2)
		equal(t, c.json("POST /v1/blocks?request=mine&retry=true", "pay", 200)["seq"], 1)
		equal(t, c.json("POST /v1/blocks?request=another", "pay", 200)["seq"], 2)
		equal(t, c.json("POST /v1/blocks", "tip", 200)["seq"], 3)
		c.ambiguous("POST /v1/blocks", "tip", 3, 4)
		for _, query := range []string{"request=", "retry=true", "request=a&retry=maybe", "request=%ff", "request=" + strings.Repeat("x", 65)} {
			c.refused("POST /v1/blocks?"+query, "x", 400, "invalid")
		}
	})
}

func TestAPublishNamesItsSiblingsAndTheStreamHandsThemOver(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		c := newCaller(t, nodetest.Running(t, 2)[0])
		next := c.stream("/v1/events/blocks")
		next("start")
		own := c.json("POST /v1/blocks?seq=1", "own", 200)
		equal(t, []any{own["siblings"], next("block")["hash"]}, []any{nil, own["hash"]})
		other := c.json("POST /v1/blocks?seq=1&replace=true", "other", 200)
		equal(t, other["siblings"], []any{own["hash"]})
		equal(t, c.json("POST /v1/blocks?seq=1", "own", 200)["siblings"], []any{other["hash"]})
		next("conflict")
		equal(t, next("sibling")["hash"], other["hash"])
	})
}
