package httpapi_test

import (
	"crypto/sha256"
	"errors"
	"strings"
	"testing"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

// tryTopics has a node read its own posts.
func tryTopics(c *caller, m *nodetest.Member) {
	topic, err := m.Subscribe("own", larkcast.TopicConfig{})
	must(c, err)
	next := c.stream("/v1/events/topics/own")
	c.call("POST /v1/topics/own", "a", 202)
	c.call("POST /v1/topics/own/batch", `{"messages": ["Yg=="]}`, 202)
	equal(c.T, []any{next("message")["from"], next("message")["data"]}, []any{m.Key(), "Yg=="})
	closeUnheard(c.T, topic)
}

func closeUnheard(t *testing.T, topic *larkcast.Topic) {
	if err := topic.Close(); !errors.Is(err, larkcast.ErrUnacknowledged) {
		t.Errorf("closing a topic whose posts nobody took gave %v", err)
	}
}

func TestPostsOverHTTPReachAnotherNodesStream(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m := nodetest.New(t, 2).Members
		poster, reader := newCaller(t, m[0].Start()), newCaller(t, m[1].Start())
		reader.refused("GET /v1/events/topics/txs", "", 404, "not_found")
		_, err := m[1].Subscribe("txs", larkcast.TopicConfig{})
		must(t, err)
		next := reader.stream("/v1/events/topics/txs")

		longest := strings.Repeat("x", larkcast.MaxMessageSize)
		poster.refused("POST /v1/topics/txs", longest+"x", 413, "too_large")
		for _, bad := range []string{"POST /v1/topics/txs", "GET /v1/events/topics/-"} {
			poster.refused(bad, "", 400, "invalid")
		}
		for _, bad := range []string{"a%20b", strings.Repeat("a", 49), "txs?wait=soon"} {
			poster.refused("POST /v1/topics/"+bad, "x", 400, "invalid")
		}
		for _, bad := range []string{`{}`, `{"messages": ["bm8=", ""]}`, `{"messages": ["bm8=", null]}`, `{"messages": ["?"]}`, `{"votes": ["bm8="]}`} {
			poster.refused("POST /v1/topics/txs/batch", bad, 400, "invalid")
		}

		equal(t, poster.json("POST /v1/topics/txs", "a", 202), object{"accepted": 1})
		equal(t, next("message"), object{"id": larkcast.Hash(sha256.Sum256([]byte("a"))), "from": m[0].Key(), "data": "YQ=="})
		equal(t, poster.json("POST /v1/topics/txs/batch?wait=0", `{"messages": ["YQ==", "Yg==", "Yw=="]}`, 202), object{"accepted": 3})
		equal(t, []any{next("message")["data"], next("message")["data"]}, []any{"Yg==", "Yw=="})
		nodetest.Until(t, "the receipt", func() bool {
			s, _ := m[0].Status()
			if s.Drops["topic_unsent"] > 0 {
				t.Fatal("a post was given up without a receipt")
			}
			return s.Topics[0].Unsent == 0
		})
		equal(t, poster.json("GET /v1/status", "", 200)["topics"], []object{{"name": "txs", "subscribed": false, "peers": 1, "unsent": 0}})

		for i := range 8 {
			poster.call("POST /v1/topics/unheard", longest[i:], 202)
		}
		poster.refused("POST /v1/topics/unheard?wait=50ms", "more", 429, "busy")
		unheard, err := m[0].Subscribe("unheard", larkcast.TopicConfig{})
		must(t, err)
		closeUnheard(t, unheard)
	})
}
