package httpapi_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
	"github.com/larkcast/larkcast/internal/service/subscriptions"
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
	c.call("PUT /v1/topics/own", "", 204)
	c.call("POST /v1/topics/own", "a", 202)
	c.refused("DELETE /v1/topics/own", "", 504, "unacknowledged")
	c.call("DELETE /v1/topics/own", "", 204)
}

func closeUnheard(t *testing.T, topic *larkcast.Topic) {
	if err := topic.Close(); !errors.Is(err, larkcast.ErrUnacknowledged) {
		t.Errorf("closing a topic whose posts nobody took gave %v", err)
	}
}

func TestRequestsThatWaitForPeersLeaveMemoryForABlock(t *testing.T) {
	t.Parallel()
	for _, path := range []string{"/v1/topics/txs/batch?subscriber=true", "/v1/peers/PEER/services/echo"} {
		nodetest.Virtual(t, func(t *testing.T) {
			net := nodetest.New(t, 3)
			net.Network.Confirmations = 1
			net.Write()
			m := net.StartAll()
			m[2].Deaf.Store(true)
			server := nodetest.Server(t, m[0].Serve())
			post := func(path string, body []byte) (status int) {
				if answer, err := server.Client().Post(server.URL+path, "application/json", bytes.NewReader(body)); err == nil {
					status = answer.StatusCode
					answer.Body.Close()
				}
				return status
			}
			batch, err := json.Marshal(map[string][][]byte{"messages": {nodetest.Random(90_000), nodetest.Random(90_000)}})
			must(t, err)
			var waiting sync.WaitGroup
			for range 400 {
				waiting.Go(func() { post(strings.Replace(path, "PEER", m[2].Key().String(), 1), batch) })
				time.Sleep(2 * time.Millisecond)
			}
			began := time.Now()
			if status := post("/v1/blocks?seq=1", nodetest.Random(4<<20)); status != 200 || time.Since(began) > time.Second {
				t.Errorf("beside %s a publish got %d after %v", path, status, time.Since(began))
			}
			waiting.Wait()
		})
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

		poster.refused("POST /v1/topics/unheard?subscriber=true", "a", 503, "no_subscriber")
		for i := range 8 {
			poster.call("POST /v1/topics/unheard", longest[i:], 202)
		}
		poster.refused("POST /v1/topics/unheard?wait=50ms", "more", 429, "busy")
		unheard, err := m[0].Subscribe("unheard", larkcast.TopicConfig{})
		must(t, err)
		closeUnheard(t, unheard)
	})
}

func TestSubscriptionsChangeOverHTTPAndOutliveARestart(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m := nodetest.New(t, 2).Members
		poster, reader := newCaller(t, m[0].Start()), newCaller(t, m[1].Start())
		for _, method := range []string{"PUT", "DELETE"} {
			reader.refused(method+" /v1/topics/a%20b", "", 400, "invalid")
		}
		for _, topic := range []string{"kept", "left", "kept"} {
			reader.call("PUT /v1/topics/"+topic, "", 204)
		}
		next := reader.stream("/v1/events/topics/left")
		poster.call("POST /v1/topics/left?wait=0&subscriber=true", "a", 202)
		next("message")
		for range 2 {
			reader.call("DELETE /v1/topics/left", "", 204)
		}
		next("")
		time.Sleep(time.Second)
		poster.refused("POST /v1/topics/left?wait=0&subscriber=true", "b", 503, "no_subscriber")

		_, err := m[1].Subscribe("programs", larkcast.TopicConfig{})
		must(t, err)
		reader.call("PUT /v1/topics/programs", "", 204)
		reader.refused("DELETE /v1/topics/programs", "", 400, "invalid")

		must(t, m[1].Close())
		_, err = subscriptions.Open(m[1].Start().Node, []string{"given"}, nil)
		must(t, err)
		status, err := m[1].Status()
		must(t, err)
		equal(t, status.Topics, []larkcast.TopicStatus{{Name: "given", Subscribed: true}, {Name: "kept", Subscribed: true}})
	})
}
