package serve_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
	"github.com/larkcast/larkcast/internal/service/client"
	"github.com/larkcast/larkcast/internal/service/httpapi"
	"github.com/larkcast/larkcast/serve"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

var must = nodetest.Must

func TestAnEmbeddedNodeServesTheAPIAndMetrics(t *testing.T) {
	m, ctx := nodetest.Running(t, 1)[0], nodetest.Context(t)
	config := serve.Config{API: nodetest.Address(t), Metrics: nodetest.Address(t)}
	server, err := serve.Start(m.Node, config)
	must(t, err)
	if _, err := serve.Start(m.Node, serve.Config{}); !errors.Is(err, larkcast.ErrInvalid) {
		t.Fatalf("a second server: %v", err)
	}
	api := client.Unix(m.Config.DataDir)
	defer api.Close()
	_, err = api.Publish(ctx, []byte("over HTTP"), 1, time.Minute)
	must(t, err)
	m.AwaitBlock("over HTTP")

	defer http.DefaultClient.CloseIdleConnections()
	for url, want := range map[string]string{
		config.Metrics + "/metrics":   "\nlarkcast_saved_blocks_total 1\n",
		config.Metrics + "/v1/status": "not_found",
		config.API + "/v1/status":     "unauthorized",
	} {
		answer, err := http.Get("http://" + url)
		must(t, err)
		text, err := io.ReadAll(answer.Body)
		must(t, errors.Join(err, answer.Body.Close()))
		if !strings.Contains(string(text), want) {
			t.Errorf("%s: %s", url, text)
		}
	}

	must(t, server.Close())
	if api.Ready(ctx) == nil {
		t.Error("a closed server answers")
	}
	m.MustPublish([]byte("the node goes on"))
	must(t, m.Close())
	if _, err := serve.Start(m.Node, config); !errors.Is(err, larkcast.ErrClosed) {
		t.Errorf("serving a closed node: %v", err)
	}
}

func TestTheProfilerIsOnlyOnTheAPI(t *testing.T) {
	if _, pattern := http.DefaultServeMux.Handler(httptest.NewRequest(http.MethodGet, "/debug/pprof/heap", nil)); pattern != "" {
		t.Errorf("the program's default mux serves %s", pattern)
	}
	api := httpapi.New(nil, httpapi.Options{Pprof: true})
	for path, want := range map[string]string{
		"": `"heap"`, "goroutine?debug=1": t.Name(), "heap?gc=1": "\x1f\x8b", "profile?seconds=0.01": "\x1f\x8b", "trace?seconds=0.01": " trace",
		"none": "not_found", "profile?seconds=-1": "invalid",
	} {
		answer := httptest.NewRecorder()
		api.ServeHTTP(answer, httptest.NewRequest(http.MethodGet, "/debug/pprof/"+path, nil))
		if !strings.Contains(answer.Body.String(), want) {
			t.Errorf("%q gives %.100q, without %q", path, answer.Body, want)
		}
	}
}

func TestTheProgramsDefaultMuxShowsNoCommandLine(t *testing.T) {
	if _, pattern := http.DefaultServeMux.Handler(httptest.NewRequest(http.MethodGet, "/debug/vars", nil)); pattern != "" {
		t.Errorf("the program's default mux serves %s", pattern)
	}
}

func TestASecondServerCanLeaveTheTopicsOfTheFirst(t *testing.T) {
	m, ctx := nodetest.Running(t, 1)[0], nodetest.Context(t)
	for _, call := range []func(*client.Client, context.Context, string) error{(*client.Client).Subscribe, (*client.Client).Leave} {
		server, err := serve.Start(m.Node, serve.Config{})
		must(t, err)
		api := client.Unix(m.Config.DataDir)
		err = call(api, ctx, "txs")
		api.Close()
		must(t, errors.Join(err, server.Close()))
	}
}

func TestASecondCloseOfAnOldServerKeepsALaterOnesTopics(t *testing.T) {
	m, ctx := nodetest.Running(t, 1)[0], nodetest.Context(t)
	var first *serve.Server
	for _, call := range []func(*client.Client, context.Context, string) error{(*client.Client).Subscribe, (*client.Client).Subscribe, (*client.Client).Leave} {
		server, err := serve.Start(m.Node, serve.Config{})
		must(t, err)
		if first == nil {
			first = server
		}
		api := client.Unix(m.Config.DataDir)
		err = call(api, ctx, "txs")
		api.Close()
		must(t, errors.Join(err, server.Close(), first.Close()))
	}
}
