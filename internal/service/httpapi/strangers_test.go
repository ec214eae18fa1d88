package httpapi_test

import (
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/larkcast/larkcast/internal/lab/nodetest"
	"github.com/larkcast/larkcast/internal/service/httpapi"
)

const withToken = "Authorization: Bearer " + token + "\r\n"

// guarded serves a node on TCP to holders of the token, and returns a way to begin a request for /readyz.
func guarded(t *testing.T, connections int) func(headers string) net.Conn {
	l := nodetest.Listen(t)
	api := httpapi.New(nodetest.Running(t, 1)[0].Node, httpapi.Options{Metrics: http.NotFoundHandler()})
	server := &http.Server{Handler: httpapi.RequireToken(token, api)}
	go func() { _ = httpapi.Serve(server, l, connections) }()
	t.Cleanup(func() { server.Close() })
	return func(headers string) net.Conn {
		c, err := nodetest.Dial(t, l.Addr().String())
		must(t, err)
		t.Cleanup(func() { c.Close() })
		_, _ = io.WriteString(c, "GET /readyz HTTP/1.1\r\nHost: node\r\n"+headers) // the server may have turned it away
		return c
	}
}

func TestClientsWithNoTokenShutNobodyOut(t *testing.T) {
	long := "Filler: " + strings.Repeat("x", 33<<10) + "\r\n"
	for name, stall := range map[string]string{
		"idle": "\r\n", "in their headers": "", "in long headers": long, "in their bodies": "Content-Length: 10\r\n\r\n",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodetest.Virtual(t, func(t *testing.T) {
				begin := guarded(t, 40)
				earlier := begin(withToken + "\r\n")
				answerOn(t, earlier, http.StatusOK)
				for range 100 {
					begin(stall)
				}
				answerOn(t, begin(withToken+"\r\n"), http.StatusOK)
				_, _ = io.WriteString(earlier, "GET /readyz HTTP/1.1\r\nHost: node\r\n"+withToken+"\r\n")
				answerOn(t, earlier, http.StatusOK)
			})
		})
	}
}

func TestAConnectionBeyondThoseWithTheTokenIsRefused(t *testing.T) {
	nodetest.Virtual(t, func(t *testing.T) {
		begin := guarded(t, 3)
		for range 3 {
			answerOn(t, begin(withToken+"\r\n"), http.StatusOK)
		}
		answerOn(t, begin(withToken+"\r\n"), http.StatusTooManyRequests)
		upload := begin(withToken + "Content-Length: 20000000\r\n\r\n")
		_, err := upload.Write(make([]byte, 20_000_000))
		must(t, err)
		answerOn(t, upload, http.StatusTooManyRequests)
		for range 20 { // too many to be read out
			answerOn(t, begin(withToken+"\r\n"), http.StatusTooManyRequests)
		}
	})
}
