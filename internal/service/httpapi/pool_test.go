package httpapi_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
	"github.com/larkcast/larkcast/internal/service/httpapi"
)

func pooling(t testing.TB) *nodetest.Member {
	net := nodetest.New(t, 1)
	net.Members[0].Config.PoolSize = larkcast.MinPoolSize
	return net.StartAll()[0]
}

var twoTransactions = `{"transactions": [{"data": "YQ=="}, {"data": "YQ==", "id": "` + strings.Repeat("ab", 32) + `"}]}`

func TestASidecarFillsThePool(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		newCaller(t, nodetest.Running(t, 1)[0]).refused("POST /v1/pool", twoTransactions, http.StatusBadRequest, "invalid")
		c := newCaller(t, pooling(t))
		for _, bad := range []string{``, `null`, `{}`, `"YQ=="`, `{"data": "?"}`, `{"data": "Yg==", "id": "ab"}`, `{"data": "Yg==", "hash": ""}`} {
			c.refused("POST /v1/pool", `{"transactions": [`+bad+`]}`, http.StatusBadRequest, "invalid")
		}
		c.call("POST /v1/pool", twoTransactions, http.StatusNoContent)
		equal(t, c.json("GET /v1/status", "", http.StatusOK)["pool"],
			object{"transactions": 2, "bytes": 602, "limit": float64(larkcast.MinPoolSize), "added": 2, "dropped": 0})
	})
}

func FuzzPoolBatchesAndForms(f *testing.F) {
	api := httpapi.New(pooling(f).Node, httpapi.Options{})
	f.Add(twoTransactions)
	f.Add(part("spans", "0 2\n4 6") + part("block", "0123456789") + formEnd)
	f.Fuzz(func(t *testing.T, body string) {
		for _, path := range []string{"/v1/pool", "/v1/blocks?spans=true&seq=9"} { // a wrong number, so that nothing is saved
			request, answer := httptest.NewRequestWithContext(t.Context(), http.MethodPost, path, strings.NewReader(body)), httptest.NewRecorder()
			request.Header.Set("Content-Type", "multipart/form-data; boundary=edge")
			if api.ServeHTTP(answer, request); answer.Code >= http.StatusInternalServerError {
				t.Errorf("%s: %d %s", path, answer.Code, answer.Body)
			}
		}
	})
}
