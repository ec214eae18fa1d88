package httpapi_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/larkcast/larkcast/internal/lab/nodetest"
	"github.com/larkcast/larkcast/internal/service/httpapi"
)

func TestScrapesWithBodiesLeaveTheMemoryForUploads(t *testing.T) {
	nodetest.Virtual(t, func(t *testing.T) {
		var api http.Handler
		// Each scrape makes the next while it is open, with ever smaller bodies. The last one publishes.
		open, published := 0, httptest.NewRecorder()
		next := func(http.ResponseWriter, *http.Request) {
			for size := int64(4 << 20); size > 0 && open < 60 && published.Body.Len() == 0; size /= 2 {
				scrape := httptest.NewRequest(http.MethodGet, "/metrics", nil)
				scrape.ContentLength = size
				open++
				httpapi.Monitoring(api).ServeHTTP(httptest.NewRecorder(), scrape)
			}
			if published.Body.Len() == 0 {
				api.ServeHTTP(published, httptest.NewRequest(http.MethodPost, "/v1/blocks", strings.NewReader(strings.Repeat("x", 100_000))))
			}
		}
		api = httpapi.New(nodetest.Running(t, 1)[0].Node, httpapi.Options{Metrics: http.HandlerFunc(next)})
		if next(nil, nil); published.Code != http.StatusOK {
			t.Errorf("the publish got %d %s", published.Code, published.Body)
		}
	})
}

func TestAnEncodedFormIsRefused(t *testing.T) {
	nodetest.Virtual(t, func(t *testing.T) {
		api := httpapi.New(nodetest.Running(t, 1)[0].Node, httpapi.Options{})
		for _, c := range []struct {
			whole, part string
			status      int
		}{
			{"", "Content-Transfer-Encoding: base64", http.StatusBadRequest},
			{"", "Content-Transfer-Encoding: quoted-printable", http.StatusBadRequest},
			{"", "Content-Encoding: identity\r\nContent-Encoding: gzip", http.StatusBadRequest},
			{"gzip", "Content-Type: text/plain", http.StatusBadRequest},
			{"identity", "Content-Transfer-Encoding: Binary", http.StatusOK},
		} {
			const part = "--b\r\nContent-Disposition: form-data; name="
			form := part + "spans\r\n\r\n\r\n" + part + "block\r\n" + c.part + "\r\n\r\naGVsbG8=\r\n--b--\r\n"
			request, answer := httptest.NewRequest(http.MethodPost, "/v1/blocks?spans=true&seq=1", strings.NewReader(form)), httptest.NewRecorder()
			request.Header.Set("Content-Type", "multipart/form-data; boundary=b")
			request.Header.Set("Content-Encoding", c.whole)
			if api.ServeHTTP(answer, request); answer.Code != c.status {
				t.Errorf("%+v got %d %s", c, answer.Code, answer.Body)
			}
		}
	})
}

func TestABodyThatWouldBeMisunderstoodIsRefused(t *testing.T) {
	nodetest.Virtual(t, func(t *testing.T) {
		api := httpapi.New(nodetest.Running(t, 1)[0].Node, httpapi.Options{})
		const form = "multipart/form-data; boundary=b"
		for line, kind := range map[string]string{
			"POST /v1/blocks": form, "POST /v1/blocks?stream=true": form, "POST /v1/votes": form, "DELETE /v1/members": "application/json",
		} {
			method, path, _ := strings.Cut(line, " ")
			request, answer := httptest.NewRequest(method, path, strings.NewReader("--b--")), httptest.NewRecorder()
			request.Header.Set("Content-Type", kind)
			if api.ServeHTTP(answer, request); answer.Code != http.StatusBadRequest {
				t.Errorf("%s got %d %s", line, answer.Code, answer.Body)
			}
		}
	})
}

func TestAnEmptyBodyInChunksIsNoBody(t *testing.T) {
	nodetest.Virtual(t, func(t *testing.T) {
		api := httpapi.New(nodetest.Running(t, 1)[0].Node, httpapi.Options{})
		for line, want := range map[string]int{"DELETE /v1/members": http.StatusNoContent, "GET /v1/events/blocks?consumer=nobody": http.StatusNotFound} {
			for body, want := range map[string]int{"": want, "{}": http.StatusBadRequest} {
				method, path, _ := strings.Cut(line, " ")
				request, answer := httptest.NewRequest(method, path, io.NopCloser(strings.NewReader(body))), httptest.NewRecorder()
				if api.ServeHTTP(answer, request); request.ContentLength != -1 || answer.Code != want {
					t.Errorf("%s with %q got %d %s", line, body, answer.Code, answer.Body)
				}
			}
		}
	})
}

func TestAnEmptyNameIsNotRedirectedToAnotherRequest(t *testing.T) {
	nodetest.Virtual(t, func(t *testing.T) {
		c := newCaller(t, nodetest.Running(t, 1)[0])
		c.open("POST /v1/topics//batch", strings.NewReader(`{"messages": ["AA=="]}`), http.StatusNotFound) //nolint:bodyclose // closed when the test ends
	})
}

func TestAKeyOfZerosIsNotTakenForTheNodesOwn(t *testing.T) {
	nodetest.Virtual(t, func(t *testing.T) {
		c := newCaller(t, nodetest.Running(t, 1)[0])
		for _, line := range []string{"POST /v1/blocks?producer=", "POST /v1/votes?voter="} {
			c.refused(line+strings.Repeat("0", 64), "x", http.StatusForbidden, "not_listed")
		}
	})
}
