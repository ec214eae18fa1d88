package httpapi_test

import (
	"compress/gzip"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
	"github.com/larkcast/larkcast/internal/service/httpapi"
)

func placeAfter(id larkcast.BlockID) string {
	return fmt.Sprintf(`{"positions": [{"producer": "%s", "seq": %d, "hash": "%s", "lineage": "skip"}]}`, id.Producer, id.Seq, id.Hash)
}

func packed(t *testing.T, text string) string {
	var out strings.Builder
	w := gzip.NewWriter(&out)
	_, err := w.Write([]byte(text))
	must(t, err)
	must(t, w.Close())
	return out.String()
}

func TestPositionsResumeAStreamAndMoveAConsumer(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m := nodetest.Running(t, 1)[0]
		c := newCaller(t, m)
		one, two := m.MustPublish([]byte("one")), m.MustPublish([]byte("two"))
		m.MustPublish([]byte("three"))

		equal(t, c.streamOf("POST /v1/events/blocks", `{"positions": []}`)("block")["seq"], 1)
		equal(t, c.streamOf("POST /v1/events/blocks", placeAfter(one))("block")["cursor"], "none")
		event := c.streamOf("POST /v1/events/blocks?cursors=true", placeAfter(one))("block")
		cursor := event["cursor"].(string)
		next := c.streamOf("POST /v1/events/blocks", `{"cursor": "`+cursor+`"}`)
		equal(t, next("start")["positions"], []object{{"producer": two.Producer, "seq": 2, "hash": two.Hash, "lineage": event["lineage"]}})
		equal(t, next("block")["seq"], 3)

		c.call("PUT /v1/consumers/app", placeAfter(one), 200)
		equal(t, c.stream("/v1/events/blocks?consumer=app")("block")["seq"], 2)
		c.header.Set("Content-Encoding", "gzip")
		c.call("POST /v1/consumers/app/ack", packed(t, placeAfter(two)), 204)
		c.call("POST /v1/consumers/app/ack", packed(t, placeAfter(one)), 204)
		equal(t, c.stream("/v1/events/blocks?consumer=app")("block")["cursor"] != cursor, true)
		equal(t, c.json("GET /v1/consumers", "", 200)["consumers"], []object{{"name": "app", "cursor": cursor}})
	})
}

func TestAPlaceThatMayBeMisreadIsRefused(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m := nodetest.Running(t, 1)[0]
		c, good := newCaller(t, m), placeAfter(m.MustPublish([]byte("one")))
		c.call("PUT /v1/consumers/app", "", 200)
		for _, line := range []string{"POST /v1/events/blocks", "PUT /v1/consumers/other", "POST /v1/consumers/app/ack"} {
			c.header.Del("Content-Encoding")
			for _, body := range []string{
				good[:len(good)-2], good + good, "[]", `{"cursor": "none"}`, `{"cursor": "c1_____w", "positions": []}`,
				strings.Replace(good, "positions", "position", 1), strings.Replace(good, `"seq": 1`, `"seq": 0`, 1), `{"positions": [{"seq": 1}]}`,
				strings.Replace(good, "skip", "7d01c9", 1), strings.Replace(good, "skip", "7d01c9zz", 1), strings.Replace(good, `, "lineage": "skip"`, "", 1),
			} {
				c.refused(line, body, 400, "invalid")
			}
			c.header.Set("Content-Encoding", "gzip")
			whole := packed(t, good)
			for _, body := range []string{good, whole[:len(whole)-1], whole[:12]} {
				c.refused(line, body, 400, "invalid")
			}
			c.refused(line, packed(t, strings.Repeat(" ", 1<<20)+good), 413, "too_large")
		}
	})
}

func TestALabelKeepsItsBytesInJSON(t *testing.T) {
	nodetest.Virtual(t, func(t *testing.T) {
		for label, want := range map[string]string{"a\n<b>": `"label":"a\n\u003cb\u003e"`, "\xff\x00": `"label_base64":"/wA="`} {
			text, err := json.Marshal(httpapi.Data(httpapi.Event{
				Event: larkcast.Event{Kind: larkcast.EventBlock, Block: larkcast.Block{Label: label}}, Reached: make([]larkcast.Position, 1),
			}))
			if must(t, err); !strings.Contains(string(text), `"size":0,`+want+`,"cursor"`) {
				t.Errorf("the label %q is sent as %s", label, text)
			}
		}
	})
}
