package httpapi_test

import (
	"bytes"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
	"github.com/larkcast/larkcast/internal/service/httpapi"
)

const formEnd = "--edge--\r\n"

func part(name, content string) string {
	return "--edge\r\nContent-Disposition: form-data; name=" + name + "\r\n\r\n" + content + "\r\n"
}

func TestBadSpansAreRefusedAndUseNoNumber(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		const publish = "POST /v1/blocks?spans=true"
		m := nodetest.Running(t, 1)[0]
		c, block, spans := newCaller(t, m), part("block", "0123456789"), part("spans", "0 2\r\n\n4\t6 "+strings.Repeat("ab", 32))
		c.refused(publish, "no form", http.StatusBadRequest, "invalid")
		c.header.Set("Content-Type", "multipart/form-data; boundary=edge")
		with := func(text string) string { return part("spans", text) + block + formEnd }
		for body, want := range map[string]string{
			with("0 2\n3"):                  "line 2",
			with("-1 2"):                    "line 1",
			with("0 99999999999999999999"):  "line 1",
			with("0 2 abcd"):                "64 hex digits",
			with(strings.Repeat("1", 200)):  "over 96 bytes",
			with("0 0"):                     "empty",
			with("8 3"):                     "outside",
			with("2147483647 2147483647"):   "outside",
			with("0 5\n4 2"):                "without overlap",
			block + formEnd:                 "one part named spans",
			spans + formEnd:                 "one named block",
			spans + block + block + formEnd: "no other",
			spans + block:                   "EOF",
			spans + block + "--edge":        "EOF",
			spans + block[:len(block)-5]:    "EOF",
			with(strings.Repeat("0 1\n", larkcast.MaxSpans+1)): "at most 131072",
		} {
			if problem := c.call(publish, body, http.StatusBadRequest); !bytes.Contains(problem, []byte(want)) {
				t.Errorf("%.100q: got %s, want %q", body, problem, want)
			}
		}
		c.refused(publish, spans+part("block", strings.Repeat("x", larkcast.MaxBlockSize+1))+formEnd, http.StatusRequestEntityTooLarge, "too_large")
		c.call(publish, block+spans+formEnd, http.StatusOK)
		if b, err := m.Fetch(larkcast.BlockID{Producer: m.Key(), Seq: 1}); err != nil || string(b.Body) != "0123456789" {
			t.Errorf("block 1 is %q: %v", b.Body, err)
		}
	})
}

func FuzzReadSpans(f *testing.F) {
	f.Add("0 2\r\n\n4\t6 " + strings.Repeat("ab", 32))
	f.Fuzz(func(t *testing.T, text string) {
		spans, err := httpapi.ReadSpans(strings.NewReader(text))
		if err != nil {
			return
		}
		again, err := httpapi.ReadSpans(bytes.NewReader(httpapi.FormatSpans(spans)))
		if err != nil || !slices.Equal(again, spans) {
			t.Errorf("%v came back as %v: %v", spans, again, err)
		}
	})
}
