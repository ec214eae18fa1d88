package callback

import (
	"errors"
	"io"
	"log/slog"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
	"github.com/larkcast/larkcast/internal/service/httpapi"
	"github.com/larkcast/larkcast/internal/service/requests"
)

func TestOnlyAWholeRequestIsPassedOnAndOnlyAWholeAnswerEnds(t *testing.T) {
	m := nodetest.New(t, 2).Members
	caller, server := m[0].Start(), m[1].Start()
	var calls atomic.Int32
	application := serving(t, func(w http.ResponseWriter, r *http.Request) {
		calls.Add(1)
		body, _ := io.ReadAll(r.Body)
		if status, err := strconv.Atoi(string(body)); err == nil {
			w.WriteHeader(status)
		} else if string(body) == "crash" {
			w.Header().Set("Content-Length", "1000")
		}
		_, _ = io.WriteString(w, r.URL.Path+" "+r.Header.Get("Larkcast-Peer"))
	})
	services := requests.NewServer(server.Node)
	defer services.Close()
	must(t, services.Offer("one", application.Service("one", slog.New(slog.DiscardHandler))))
	dial := func(service string) (c larkcast.PeerConn) {
		var err error
		nodetest.Until(t, "a stream", func() bool {
			c, err = caller.Dial(t.Context(), server.Key(), service)
			return err == nil
		})
		return c
	}
	ask := func(request string) (string, error) {
		c := dial("one")
		defer c.Close()
		_, _ = io.WriteString(c, request)
		_ = c.CloseWrite()
		answer, err := io.ReadAll(c)
		return string(answer), err
	}

	half := dial("one")
	_, _ = io.WriteString(half, "half")
	half.Abort(nil)
	if answer, err := ask("200"); err != nil || answer != "/v1/services/one "+caller.Key().String() {
		t.Errorf("the answer is %q, %v", answer, err)
	}
	for request, want := range map[string]error{
		"429": larkcast.ErrPeerBusy, "503": larkcast.ErrPeerBusy, "500": larkcast.ErrAborted, "crash": larkcast.ErrAborted,
		strings.Repeat("x", httpapi.MaxPeerRequest+1): larkcast.ErrAborted,
	} {
		if _, err := ask(request); !errors.Is(err, want) {
			t.Errorf("%.10s gave %v, want %v", request, err, want)
		}
	}
	if calls.Load() != 5 {
		t.Errorf("the application got %d requests, want 5", calls.Load())
	}
}

func TestAnAnswerThatOnlyItsConnectionEndsIsNotTakenForWhole(t *testing.T) {
	service := serving(t, func(w http.ResponseWriter, r *http.Request) {
		if r.ContentLength == 0 {
			w.Header().Set("Transfer-Encoding", "identity")
		}
		_, _ = io.WriteString(w, "half")
		_ = http.NewResponseController(w).Flush()
	}).Service("one", slog.New(slog.DiscardHandler))
	must(t, service(t.Context(), larkcast.Key{}, []byte("in chunks"), io.Discard))
	if service(t.Context(), larkcast.Key{}, nil, io.Discard) == nil {
		t.Error("an answer with no length and no chunks has passed")
	}
}

func TestARequestIsSentAtMostTwice(t *testing.T) {
	const burst = 4
	var together, callers sync.WaitGroup
	var runs atomic.Int32
	service := serving(t, func(_ http.ResponseWriter, r *http.Request) {
		if r.ContentLength > 0 {
			runs.Add(1)
			panic(http.ErrAbortHandler)
		}
		together.Done()
		together.Wait()
	}).Service("one", slog.New(slog.DiscardHandler))
	together.Add(burst)
	for range burst {
		callers.Go(func() { _ = service(t.Context(), larkcast.Key{}, nil, io.Discard) })
	}
	callers.Wait()
	if err := service(t.Context(), larkcast.Key{}, []byte("pay"), io.Discard); err == nil || runs.Load() != 2 {
		t.Errorf("it was run %d times, and gave %v", runs.Load(), err)
	}
}
