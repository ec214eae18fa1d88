package httpapi_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

// afterOneOfTwo publishes two blocks, and returns the first one's event.
func afterOneOfTwo(t *testing.T) (*caller, object) {
	m := nodetest.Running(t, 1)[0]
	m.MustPublish([]byte("one"))
	m.MustPublish([]byte("two"))
	c := newCaller(t, m)
	next := c.stream("/v1/events/blocks")
	next("start")
	return c, next("block")
}

func wantSecond(t *testing.T, next func(string) object) {
	t.Helper()
	if block := next("block"); block["seq"] != 2.0 {
		t.Fatal(block)
	}
}

func TestAPostedCursorBeginsWithStartAlsoWhenEventsCarryCursors(t *testing.T) {
	nodetest.Virtual(t, func(t *testing.T) {
		c, first := afterOneOfTwo(t)
		next := c.streamOf("POST /v1/events/blocks?cursors=true", fmt.Sprintf(`{"cursor": %q}`, first["cursor"]))
		if start := next("start"); start["cursor"] != first["cursor"] {
			t.Fatal(start)
		}
		wantSecond(t, next)
	})
}

func TestAReconnectWithNoCursorGoesOnFromItsConsumerOrIsRefused(t *testing.T) {
	nodetest.Virtual(t, func(t *testing.T) {
		c, first := afterOneOfTwo(t)
		c.call(fmt.Sprint("PUT /v1/consumers/app?after=", first["cursor"]), "", http.StatusOK)
		c.header.Set("Last-Event-ID", "none")
		next := c.stream("/v1/events/blocks?consumer=app&cursors=false")
		next("start")
		wantSecond(t, next)
		c.refused("GET /v1/events/blocks?cursors=false", "", http.StatusBadRequest, "invalid")
	})
}

func TestAnOldLineageIsReadLikeOtherHex(t *testing.T) {
	nodetest.Virtual(t, func(t *testing.T) {
		c, first := afterOneOfTwo(t)
		place := fmt.Sprintf(`{"positions": [{"producer": %q, "seq": 1, "hash": %q, "lineage": "0x0123ABCD"}]}`, first["producer"], first["hash"])
		wantSecond(t, c.streamOf("POST /v1/events/blocks", place))
	})
}

func TestMetricsRefuseAnUnknownParameter(t *testing.T) {
	nodetest.Virtual(t, func(t *testing.T) {
		c, _ := afterOneOfTwo(t)
		c.refused("GET /metrics?x=1", "", http.StatusBadRequest, "invalid")
	})
}
