package callback

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers/legacy"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

var must = nodetest.Must

// serving returns an application that holds each request against the OpenAPI file.
func serving(t *testing.T, handler http.HandlerFunc) *Application {
	spec, err := openapi3.NewLoader().LoadFromFile("../../../docs/openapi-application.yaml")
	must(t, err)
	router, err := legacy.NewRouter(spec)
	must(t, err)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		route, inPath, err := router.FindRoute(r)
		if err == nil {
			err = openapi3filter.ValidateRequest(r.Context(), &openapi3filter.RequestValidationInput{Request: r, Route: route, PathParams: inPath})
		}
		if err != nil {
			t.Error(err)
		}
		handler(w, r)
	}))
	t.Cleanup(server.Close)
	a, err := At(server.Listener.Addr().String(), SignerCalls)
	must(t, err)
	return a
}

func TestOnlyAWholeAnswerIsAVerdict(t *testing.T) {
	const reject = `{"verdicts": ["reject"]}`
	saying := func(status int, body string) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Location", "/elsewhere")
			w.WriteHeader(status)
			_, _ = io.WriteString(w, body)
		}
	}
	for name, handler := range map[string]http.HandlerFunc{
		"whole":    saying(200, reject),
		"error":    saying(500, reject),
		"redirect": saying(307, reject),
		"empty":    saying(200, ""),
		"cut":      saying(200, reject[:20]),
		"twice":    saying(200, reject+reject),
		"null":     saying(200, `{"verdicts": [null]}`),
		"number":   saying(200, `{"verdicts": [1]}`),
		"misspelt": saying(200, `{"verdicts": ["Reject"]}`),
		"long":     saying(200, reject+strings.Repeat(" ", maxAnswer)),
		"silent":   func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() },
	} {
		ctx, cancel := context.WithCancel(t.Context())
		if name == "silent" {
			time.AfterFunc(50*time.Millisecond, cancel)
		}
		verdicts, err := serving(t, handler).JudgeVotes(ctx, []larkcast.Vote{{Data: []byte{1}}})
		if cancel(); (err == nil) != (name == "whole") || err == nil && verdicts[0] != larkcast.Reject {
			t.Errorf("%s: %v, %v", name, verdicts, err)
		}
	}
}

func TestAJudgeSeesALabelUnchanged(t *testing.T) {
	_, err := serving(t, func(w http.ResponseWriter, r *http.Request) {
		if text, _ := io.ReadAll(r.Body); !strings.Contains(string(text), `"label":"7/0"`) || !strings.Contains(string(text), `"label_base64":"/w=="`) {
			t.Errorf("the request is %s", text)
		}
		_, _ = io.WriteString(w, `{"verdicts": ["accept", "not_yet"]}`)
	}).JudgeBlocks(t.Context(), []larkcast.Block{
		{BlockID: larkcast.BlockID{Seq: 1}, Size: 1, Label: "7/0"}, {BlockID: larkcast.BlockID{Seq: 2}, Size: 1, Label: "\xff"},
	})
	must(t, err)
}

func TestEachOfManyCallersGetsItsOwnSignature(t *testing.T) {
	public, private, err := ed25519.GenerateKey(nil)
	must(t, err)
	signer := serving(t, func(w http.ResponseWriter, r *http.Request) {
		var request signRequest
		_ = json.NewDecoder(r.Body).Decode(&request)
		var signatures [][]byte
		for _, message := range request.Messages {
			signatures = append(signatures, ed25519.Sign(private, message))
		}
		_ = json.NewEncoder(w).Encode(map[string]any{"signatures": signatures})
	}).Signer(larkcast.Key(public))
	var callers sync.WaitGroup
	for i := range 1000 {
		callers.Go(func() {
			message := fmt.Append(nil, i)
			if signature, err := signer.Sign(nil, message, nil); !ed25519.Verify(public, message, signature) {
				t.Errorf("message %d has no valid signature: %v", i, err)
			}
		})
	}
	callers.Wait()
}

// FuzzAddress dials nothing.
func FuzzAddress(f *testing.F) {
	for _, address := range []string{"unix:a", "unix:", "127.0.0.1:1", "[::1]:1", "0.0.0.0:1", "192.0.2.1:1", "localhost:1"} {
		f.Add(address)
	}
	f.Fuzz(func(t *testing.T, address string) {
		addr, _ := netip.ParseAddrPort(address)
		if _, err := dialerOf(address); err == nil && !addr.Addr().IsLoopback() && !strings.HasPrefix(address, UnixPrefix) {
			t.Fatalf("%q is taken for local", address)
		}
	})
}

func FuzzAnswers(f *testing.F) {
	f.Add([]byte(`{"verdicts": ["accept", "reject", "not_yet"]}`))
	f.Add([]byte(`{"verdicts": [null]}`))
	f.Add([]byte(`{"signatures": ["` + strings.Repeat("A", 86) + `=="]}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		if verdicts, err := parseVerdicts(text); err == nil {
			var plain struct{ Verdicts []any }
			must(t, json.Unmarshal(text, &plain))
			for i, verdict := range verdicts {
				if plain.Verdicts[i] != []string{"accept", "reject", "not_yet"}[verdict] {
					t.Fatalf("%v is read as %v", plain.Verdicts[i], verdict)
				}
			}
		}
		if signatures, err := parseSignatures(text, 1); err == nil && len(signatures[0]) != ed25519.SignatureSize {
			t.Fatalf("a signature of %d bytes", len(signatures[0]))
		}
	})
}
