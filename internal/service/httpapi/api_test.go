package httpapi_test

import (
	"bufio"
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/getkin/kin-openapi/routers/legacy"
	"go.uber.org/goleak"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/host/datadir"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
	"github.com/larkcast/larkcast/internal/service/httpapi"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

var must = nodetest.Must

const token = "a token that nobody guesses"

// caller talks to one node over TCP, and holds every answer against the OpenAPI file.
type caller struct {
	*testing.T
	server *httptest.Server
	spec   *openapi3.T
	router routers.Router
	header http.Header
	called map[string]bool // operation IDs
}

func newCaller(t *testing.T, m *nodetest.Member) *caller {
	spec, err := openapi3.NewLoader().LoadFromFile("../../../docs/openapi.yaml")
	must(t, err)
	router, err := legacy.NewRouter(spec) // which validates the file
	must(t, err)
	server := nodetest.Server(t, httpapi.RequireToken(token, m.Serve()))
	return &caller{t, server, spec, router, http.Header{"Authorization": {"Bearer " + token}}, map[string]bool{}}
}

// open makes a request such as "GET /readyz", and returns an answer that has the wanted status.
func (c *caller) open(line string, body io.Reader, status int) (*http.Response, *openapi3filter.ResponseValidationInput) {
	c.Helper()
	method, path, _ := strings.Cut(line, " ")
	request, err := http.NewRequestWithContext(nodetest.Context(c), method, c.server.URL+path, body)
	must(c, err)
	request.Header = c.header.Clone()
	answer, err := c.server.Client().Do(request)
	must(c, err)
	c.Cleanup(func() { answer.Body.Close() })
	if answer.StatusCode != status {
		text, _ := io.ReadAll(answer.Body)
		c.Fatalf("%s: got %s, want %d: %s", line, answer.Status, status, text)
	}
	route, _, err := c.router.FindRoute(request)
	if err != nil {
		return answer, nil
	}
	c.called[route.Operation.OperationID] = true
	for name := range request.URL.Query() {
		if status < 300 && route.Operation.Parameters.GetByInAndName("query", name) == nil {
			c.Errorf("%s: the file lacks the parameter %s", line, name)
		}
	}
	return answer, &openapi3filter.ResponseValidationInput{
		RequestValidationInput: &openapi3filter.RequestValidationInput{Request: request, Route: route},
		Status:                 status, Header: answer.Header, Options: &openapi3filter.Options{IncludeResponseStatus: true},
	}
}

func (c *caller) call(line, body string, status int) []byte {
	c.Helper()
	answer, input := c.open(line, strings.NewReader(body), status)
	defer answer.Body.Close()
	text, err := io.ReadAll(answer.Body)
	must(c, err)
	if input != nil {
		must(c, openapi3filter.ValidateResponse(c.Context(), input.SetBodyBytes(text)))
	} else if status != http.StatusNotFound && status != http.StatusMethodNotAllowed {
		c.Fatalf("%s is not in the file", line)
	}
	return text
}

type object = map[string]any

func (c *caller) json(line, body string, status int) (o object) {
	c.Helper()
	must(c, json.Unmarshal(c.call(line, body, status), &o))
	return o
}

func (c *caller) refused(line, body string, status int, code string) object {
	c.Helper()
	problem := c.json(line, body, status)
	if problem["code"] != code {
		c.Fatalf("%s: got %v, want the code %s", line, problem, code)
	}
	return problem
}

var eventSchemas = map[string]string{
	"start": "StartEvent", "block": "BlockEvent", "sibling": "BlockEvent",
	"conflict": "ConflictEvent", "gap": "GapEvent", "vote": "VoteEvent", "missed": "MissedVotesEvent", "message": "MessageEvent",
}

// stream opens an event stream. Each call of the result reads one event, which must have the name.
// The empty name expects the end of the stream.
func (c *caller) stream(path string) func(name string) object {
	c.Helper()
	return c.streamOf("GET "+path, "")
}

func (c *caller) streamOf(line, body string) func(name string) object {
	c.Helper()
	answer, _ := c.open(line, strings.NewReader(body), http.StatusOK) //nolint:bodyclose // closed when the test ends
	if kind := answer.Header.Get("Content-Type"); kind != "text/event-stream" {
		c.Fatal(kind)
	}
	lines := bufio.NewScanner(answer.Body)
	return func(name string) (data object) {
		c.Helper()
		fields := map[string]string{}
		for lines.Scan() && (lines.Text() != "" || fields["data"] == "") {
			field, value, _ := strings.Cut(lines.Text(), ": ")
			fields[field] = value
		}
		if must(c, lines.Err()); fields["event"] != name {
			c.Fatalf("got %v, want a %q event", fields, name)
		} else if name == "" {
			return nil
		}
		must(c, json.Unmarshal([]byte(fields["data"]), &data))
		must(c, c.spec.Components.Schemas[eventSchemas[name]].Value.VisitJSON(data))
		if cursor, _ := data["cursor"].(string); fields["id"] != cursor {
			c.Fatalf("the ID of %v is not its cursor", fields)
		}
		return data
	}
}

func equal(t *testing.T, got, want any) {
	t.Helper()
	if fmt.Sprint(got) != fmt.Sprint(want) {
		t.Fatalf("got %v, want %v", got, want)
	}
}

func TestEveryOperationOfTheFileWorksAsDescribed(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m := pooling(t)
		c, key := newCaller(t, m), m.Key().String()
		hash := fmt.Sprintf("%x", sha256.Sum256([]byte("one")))

		c.call("POST /v1/ready", "", 204)
		c.call("GET /readyz", "", 200)
		equal(t, c.json("POST /v1/blocks", "one", 200), object{"producer": key, "seq": 1, "hash": hash})
		equal(t, c.json("POST /v1/blocks?seq=1&wait=1m", "one", 200)["seq"], 1)
		equal(t, string(c.call("GET /v1/blocks/0x"+strings.ToUpper(key)+"/1?hash="+hash, "", 200)), "one")
		equal(t, c.json("GET /v1/ends/"+key+"/1?hash="+hash, "", 200)["ends"], c.json("GET /v1/status", "", 200)["ends"])
		c.refused("GET /v1/ends/"+key+"/2", "", 404, "not_found")
		checkpoint := c.json("GET /v1/checkpoint", "", 200)["cursor"].(string)
		c.call("POST /v1/blocks?seq=2&label=height%202&producer="+key, "two", 200)
		equal(t, c.json("POST /v1/blocks?seq=2", "two", 409)["next"], 3)

		next := c.stream("/v1/events/blocks")
		origin := next("start")["cursor"].(string)
		first := next("block")
		equal(t, len(first["lineage"].(string)), 36)
		delete(first, "lineage")
		equal(t, first, object{"producer": key, "seq": 1, "hash": hash, "size": 3, "cursor": checkpoint})
		equal(t, c.stream("/v1/events/blocks?after=" + checkpoint)("block")["label"], "height 2")

		equal(t, c.streamOf("POST /v1/events/blocks", "")("start"), object{"cursor": "none", "positions": []object{}})
		c.call("PUT /v1/consumers/app?after="+origin, "", 200)
		c.call("POST /v1/consumers/app/ack", `{"cursor": "`+checkpoint+`"}`, 204)
		equal(t, c.json("GET /v1/consumers", "", 200)["consumers"], []object{{"name": "app", "cursor": checkpoint}})
		equal(t, c.stream("/v1/events/blocks?consumer=app")("block")["seq"], 2)
		c.call("DELETE /v1/consumers/app", "", 204)

		next = c.stream("/v1/events/votes")
		c.call("POST /v1/votes", "aye", 202)
		vote := next("vote")
		equal(t, vote, object{"voter": key, "data": "YXll", "id": vote["id"], "time": vote["time"]})
		time.Sleep(time.Millisecond)
		equal(t, c.stream("/v1/events/votes?window=true&max_age=1us")("missed"), object{"count": 1, "exact": true, "cause": "max_age", "from": vote["time"], "to": vote["time"]})
		proven := c.stream("/v1/events/votes?window=true&signed=true")("vote")
		equal(t, proven["id"], vote["id"])
		signed, _ := base64.StdEncoding.DecodeString(proven["signed"].(string))
		signature, _ := base64.StdEncoding.DecodeString(proven["signature"].(string))
		if voter := m.Key(); !ed25519.Verify(voter[:], signed, signature) {
			t.Fatalf("the signature of %v does not hold", proven)
		}
		c.call("POST /v1/votes?voter="+key, "nay", 202)
		equal(t, c.json("POST /v1/votes/batch", `{"votes": ["AQ==", "Ag=="]}`, 202)["accepted"], 2)

		c.call("PUT /v1/members", `{"producers": [], "voters": ["0x`+key+`"]}`, 204)
		equal(t, c.json("GET /v1/members", "", 200), object{"producers": []string{}, "voters": []string{key}, "former": []string{key}})
		c.refused("POST /v1/blocks", "three", 403, "not_listed")
		c.call("DELETE /v1/members", "", 204)
		equal(t, c.json("GET /v1/members", "", 200)["producers"], []string{key})

		equal(t, c.json("GET /v1/status", "", 200)["ready"], true)
		c.json("GET /v1/peers", "", 200)
		banned := strings.Repeat("ab", 32)
		c.json("GET /v1/services/echo/providers", "", 200)
		c.refused("POST /v1/peers/"+banned+"/services/echo", "hello", 502, "unreachable")
		for _, bad := range []string{banned, banned + "?for=10", banned + "?for=-1s", "ab?for=1s", key + "?for=1s"} {
			c.refused("PUT /v1/bans/"+bad, "", 400, "invalid")
		}
		c.call("PUT /v1/bans/"+banned+"?for=1h", "", 204)
		equal(t, c.json("GET /v1/bans", "", 200)["bans"].([]any)[0].(object)["key"], banned)
		c.call("PUT /v1/bans/"+banned+"?for=0", "", 204)
		equal(t, len(c.json("GET /v1/bans", "", 200)["bans"].([]any)), 0)
		if text := c.call("GET /metrics", "", 200); !bytes.Contains(text, []byte("\nlarkcast_saved_blocks_total 2\n")) {
			t.Fatalf("the metrics are %s", text)
		}

		tryTopics(c, m)
		c.call("POST /v1/pool", twoTransactions, 204)

		c.header.Set("Last-Event-ID", checkpoint) // as a browser sends it, beside the URL that it began with
		equal(t, c.stream("/v1/events/blocks?after=" + origin)("block")["seq"], 2)

		for _, path := range c.spec.Paths.Map() {
			for _, operation := range path.Operations() {
				if !c.called[operation.OperationID] {
					t.Errorf("%s was not tried", operation.OperationID)
				}
			}
		}
	})
}

func TestBadRequestsAreRefusedAndChangeNothing(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 1)
		net.Network.Limits.VotesPerSecond = 1
		net.Write()
		m := net.StartAll()[0]
		c, blocks := newCaller(t, m), "GET /v1/blocks/"+m.Key().String()
		for _, bad := range []struct {
			line, body string
			status     int
			code       string
		}{
			{"POST /v1/blocks", "", 400, "invalid"},
			{"POST /v1/blocks?seq=0", "x", 400, "invalid"},
			{"POST /v1/blocks?seq=", "x", 400, "invalid"},
			{"POST /v1/blocks?sequence=1", "x", 400, "invalid"},
			{"POST /v1/blocks?seq=1&seq=2", "x", 400, "invalid"},
			{"POST /v1/blocks?wait=soon", "x", 400, "invalid"},
			{"POST /v1/blocks?seq=7", "x", 409, "wrong_seq"},
			{"POST /v1/blocks?seq=7&replace=true", "x", 409, "wrong_seq"},
			{"POST /v1/blocks?replace=true", "x", 400, "invalid"},
			{"POST /v1/blocks?seq=1&replace=maybe", "x", 400, "invalid"},
			{"POST /v1/blocks?label=" + strings.Repeat("x", 65), "x", 400, "invalid"},
			{"POST /v1/blocks?producer=me", "x", 400, "invalid"},
			{"POST /v1/blocks?producer=" + strings.Repeat("00", 32), "x", 403, "not_listed"},
			{"DELETE /v1/status", "", 405, "method_not_allowed"},
			{"GET /v2/%3Cb%3E", "", 404, "not_found"},
			{"GET /debug/pprof/", "", 404, "not_found"},
			{"GET /v1/blocks/abc/1", "", 400, "invalid"},
			{blocks + "/-1", "", 400, "invalid"},
			{blocks + "/1", "", 404, "not_found"},
			{"GET /v1/events/blocks?after=c1AAA", "", 400, "invalid"},
			{"GET /v1/events/blocks?consumer=nobody", "", 404, "not_found"},
			{"PUT /v1/consumers/-", "", 400, "invalid"},
			{"POST /v1/consumers/app/ack", "{}", 400, "invalid"},
			{"PUT /v1/members", `{"voters": ["` + m.Key().String() + `"]}`, 400, "invalid"},
			{"PUT /v1/members", `{"producers": [], "voters": ["` + m.Key().String() + `"], "formr": []}`, 400, "invalid"},
			{"PUT /v1/members", `{"producers": ["fa30"], "voters": []}`, 400, "invalid"},
			{"PUT /v1/members", `{"producers": [], "voters": [], "Voters": ["` + m.Key().String() + `"]}`, 400, "invalid"},
			{"PUT /v1/members", `{"producers": [], "voters": ["` + m.Key().String() + `"]}]`, 400, "invalid"},
			{"PUT /v1/members", `{"producers": [null], "voters": ["` + m.Key().String() + `"]}`, 400, "invalid"},
			{"PUT /v1/consumers/app", `{"cursor": "c1_____w", "cursor": ""}`, 400, "invalid"},
			{"PUT /v1/consumers/app", `{"positions": [{"producer": "` + m.Key().String() + `", "seq": 9, "seq": 1}]}`, 400, "invalid"},
			{"PUT /v1/consumers/app", `{"positions": [{"producer": "` + m.Key().String() + `"}]}`, 400, "invalid"},
			{"PUT /v1/consumers/app", `{"positions": [{"seq": 1}]}`, 400, "invalid"},
			{"PUT /v1/consumers/app", `{"positions": [`, 400, "invalid"},
			{"GET /v1/events/blocks", `{"cursor": "c1_____w"}`, 400, "invalid"},
			{"POST /v1/votes/batch", `{"votes": ["AQ=="], "votes": ["Ag=="]}`, 400, "invalid"},
			{"POST /v1/votes/batch", `{"votes": ["AQ=="], "voter": "another"}`, 400, "invalid"},
			{"POST /v1/votes", "", 400, "invalid"},
			{"POST /v1/votes?voter=me", "x", 400, "invalid"},
			{"POST /v1/votes?voter=" + strings.Repeat("ab", 32), "x", 403, "not_listed"},
			{"GET /v1/events/votes?window=all", "", 400, "invalid"},
			{"GET /v1/events/votes?groups=", "", 400, "invalid"},
			{"GET /v1/events/votes?groups=0,256", "", 400, "invalid"},
			{"GET /v1/events/votes?groups=0,,7", "", 400, "invalid"},
			{"GET /v1/events/votes?max_age=5", "", 400, "invalid"},
			{"GET /v1/events/votes?max_age=0s", "", 400, "invalid"},
			{"POST /v1/votes", strings.Repeat("x", 1025), 413, "too_large"},
			{"POST /v1/votes/batch", `{"votes": ["AQ==", "not base64"]}`, 400, "invalid"},
			{"POST /v1/votes/batch", `{"vote": ["AQ=="]}`, 400, "invalid"},
		} {
			c.refused(bad.line, bad.body, bad.status, bad.code)
		}
		c.header.Set("Content-Encoding", "gzip")
		c.refused("POST /v1/blocks", "x", 400, "invalid")
		c.header.Del("Content-Encoding")
		c.header.Set("Last-Event-ID", "c1AAA")
		c.refused("POST /v1/events/blocks", "", 400, "invalid")
		c.header.Del("Last-Event-ID")
		// A body of unknown length is cut off at the limit too.
		c.open("POST /v1/blocks", io.MultiReader(bytes.NewReader(make([]byte, larkcast.MaxBlockSize+1))), 413) //nolint:bodyclose // closed when the test ends

		status := c.json("GET /v1/status", "", 200)
		equal(t, []any{status["disk"].(object)["blocks"], status["votes"].(object)["cast"]}, []int{0, 0})
		problem := c.refused("POST /v1/votes/batch", `{"votes": [`+strings.Repeat(`"AQ==", `, 50)+`"AQ=="]}`, 429, "busy")
		equal(t, problem["accepted"], c.json("GET /v1/status", "", 200)["votes"].(object)["cast"])

		for _, wrong := range []string{"", "Bearer", "Bearer " + token[1:], "Basic " + token} {
			c.header.Set("Authorization", wrong)
			c.refused("POST /v1/blocks", "x", 401, "unauthorized")
			c.refused("GET /metrics", "", 401, "unauthorized")
		}
	})
}

func TestTheMonitoringPortTellsOnlyOfHealthAndNeedsNoToken(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		monitoring := httpapi.Monitoring(nodetest.Running(t, 1)[0].Serve())
		for line, status := range map[string]int{
			"GET /readyz": 200, "GET /metrics": 200, "GET /v1/status": 404, "POST /v1/blocks": 404, "GET /metrics/../v1/members": 404,
		} {
			method, path, _ := strings.Cut(line, " ")
			answer := httptest.NewRecorder()
			monitoring.ServeHTTP(answer, httptest.NewRequest(method, path, strings.NewReader("x")))
			equal(t, []any{line, answer.Code}, []any{line, status})
		}
	})
}

func TestANodeThatIsNotReadyNeverSaysThatABlockDoesNotExist(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m := nodetest.New(t, 1).Members[0]
		m.Config.Bootstrap = []string{nodetest.Silent(t)}
		c := newCaller(t, m.Start())
		for _, line := range []string{
			"GET /readyz", "GET /v1/blocks/" + m.Key().String() + "/1", "POST /v1/blocks", "POST /v1/votes",
			"GET /v1/checkpoint", "PUT /v1/consumers/app",
		} {
			c.refused(line, "{}", 503, "not_ready")
		}
		equal(t, c.json("GET /v1/status", "", 200)["ready"], false)
	})
}

func TestAPendingPublishIsNoSuccessAndNamesItsBlock(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m := nodetest.Running(t, 2)[0]
		c := newCaller(t, m)
		m.Muted.Store(true)
		equal(t, c.refused("POST /v1/blocks?wait=0", "one", 504, "pending")["seq"], 1)
		m.Muted.Store(false)
		c.call("POST /v1/blocks?seq=1&wait=1m", "one", 200)
	})
}

func TestAProducerThatSignedTwiceCausesAConflictEvent(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 1)
		key, err := datadir.Key(net.Members[0].Config.DataDir)
		must(t, err)
		twin := nodetest.New(t, 1).Members[0]
		twin.Config.DataDir, twin.Config.NetworkFile = t.TempDir(), net.Members[0].Config.NetworkFile
		must(t, datadir.WriteKey(twin.Config.DataDir, key))
		must(t, twin.Start().WaitReady(nodetest.Context(t)))
		first, second := net.StartAll()[0].MustPublish([]byte("left")), twin.MustPublish([]byte("right"))

		// The twin's disk goes on under a key of its own, and meets the first.
		must(t, twin.Close())
		must(t, os.Remove(filepath.Join(twin.Config.DataDir, datadir.KeyFile)))
		_, err = larkcast.Init(twin.Config.DataDir)
		must(t, err)
		twin.Config.Bootstrap = []string{net.Members[0].Addr().String()}
		twin.Start()
		c := newCaller(t, net.Members[0])
		conflict := c.stream("/v1/events/blocks?after=" + c.json("GET /v1/checkpoint", "", 200)["cursor"].(string))("conflict")
		equal(t, len(conflict["hashes"].([]any)), 2)

		path := "GET /v1/blocks/" + first.Producer.String() + "/1"
		c.refused(path, "", 409, "conflict")
		equal(t, string(c.call(path+"?hash="+second.Hash.String(), "", 200)), "right")
	})
}

func TestAGapEndsTheStream(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m := nodetest.Running(t, 1)[0]
		before, err := m.Checkpoint()
		must(t, err)
		m.MustPublish([]byte("lost"))
		m.Config.Checkpoint, err = m.Checkpoint()
		must(t, err)
		must(t, m.Close())
		must(t, os.RemoveAll(filepath.Join(m.Config.DataDir, datadir.StoreDir)))

		c := newCaller(t, m.Start())
		must(t, m.WaitReady(nodetest.Context(t)))
		c.json("POST /v1/blocks?seq=2", "its header bears the checkpoint out", 200)
		for range 2 { // a gap has no ID, so a client that reconnects by itself never passes it
			next := c.stream("/v1/events/blocks?after=" + string(before))
			gap := next("gap")
			equal(t, []any{gap["first"], gap["last"]}, []int{1, 1})
			next("")
		}
		c.refused("GET /v1/blocks/"+m.Key().String()+"/1", "", 410, "expired")
	})
}

func TestALostBlockThatIsPublishedAgainComesAfterItsGapWasAccepted(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m := nodetest.Running(t, 1)[0]
		loseDisk := func(checkpoint larkcast.Cursor) *caller {
			must(t, errors.Join(m.Close(), os.RemoveAll(filepath.Join(m.Config.DataDir, datadir.StoreDir))))
			m.Config.Checkpoint = checkpoint
			must(t, m.Start().WaitReady(nodetest.Context(t)))
			return newCaller(t, m)
		}
		m.MustPublish([]byte("lost"))
		checkpoint, err := m.Checkpoint()
		must(t, err)
		c := loseDisk(checkpoint)
		c.json("POST /v1/blocks?seq=2", "next", 200)

		resume := func(seq, hash, lineage any) func(string) object {
			body, err := json.Marshal(object{"positions": []object{{"producer": m.Key(), "seq": seq, "hash": hash, "lineage": lineage}}})
			must(t, err)
			return c.streamOf("POST /v1/events/blocks", string(body))
		}
		after := func(cursor any) func(string) object { return c.stream(fmt.Sprint("/v1/events/blocks?after=", cursor)) }
		gap := after("c1_____w")("gap")
		cursor := after(gap["checkpoint"])("block")["cursor"]
		last := resume(gap["last"], nil, gap["lineage"])("block")

		c = loseDisk("")
		c.json("POST /v1/blocks?seq=1", "lost", 200)
		c.json("POST /v1/blocks?seq=2", "next", 200)
		c.json("POST /v1/blocks?seq=3", "last", 200)
		for _, next := range []func(string) object{
			after(gap["checkpoint"]), after(cursor), resume(gap["last"], nil, gap["lineage"]), resume(last["seq"], last["hash"], last["lineage"]),
		} {
			next("conflict")
			equal(t, next("sibling")["hash"], fmt.Sprintf("%x", sha256.Sum256([]byte("lost"))))
		}
	})
}

func TestTheSocketIsItsOwnersAloneEvenInADeepFolder(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), strings.Repeat("deep ", 40))
	path := filepath.Join(dir, datadir.SocketFile)
	must(t, os.Mkdir(dir, 0o755))
	must(t, os.WriteFile(path, []byte("left by a crash"), 0o666))
	l, err := httpapi.ListenUnix(dir)
	must(t, err)
	info, err := os.Stat(path)
	must(t, err)
	equal(t, info.Mode(), os.ModeSocket|0o600)
	conn, err := httpapi.DialUnix(t.Context(), dir)
	must(t, err)
	conn.Close()

	must(t, l.Close())
	left, err := os.ReadDir(dir)
	must(t, err)
	equal(t, len(left), 1)
	equal(t, left[0].Name(), ".api.spare") // which keeps an inode for the next start
	equal(t, left[0].Type().IsRegular(), true)
}
