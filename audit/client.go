package main

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"slices"
	"strings"
)

// origin is the documented cursor that asks for every block ever published.
const origin = "c1_____w"

// message has the fields of all answers and events that the audit reads.
type message struct {
	Event, Code, Producer, Hash, Lineage, Cursor, ID, Checkpoint, Voter string
	Seq, First, Last, Next, Lost, Earlier                               uint64
	Size, Accepted                                                      int
	Hashes, Siblings                                                    []string
	Data, Signed, Signature                                             []byte
	Positions                                                           []position
	Possible                                                            bool
}

// position is the last block that an application took from a producer.
type position struct {
	Producer string `json:"producer"`
	Seq      uint64 `json:"seq"`
	Hash     string `json:"hash,omitempty"`
	Lineage  string `json:"lineage,omitempty"`
}

func encode(value any) []byte {
	text, err := json.Marshal(value)
	must(err)
	return text
}

// answer is a whole response. Its status is 0 if none came.
type answer struct {
	status int
	body   []byte
	message
}

func (a answer) String() string { return strings.TrimSpace(fmt.Sprint(a.status, " ", a.Code)) }

type status struct {
	Key     string
	Ready   bool
	Notes   []struct{ Code string }
	Peers   struct{ Connected int }
	Disk    struct{ Limit int }
	Heads   []position
	Traffic struct {
		Sent map[string]int64 `json:"sent_bytes"`
	}
}

func digest(body []byte) string {
	sum := sha256.Sum256(body)
	return hex.EncodeToString(sum[:])
}

func socketClient(path string) *http.Client {
	return &http.Client{Transport: &http.Transport{
		MaxIdleConnsPerHost: 8,
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "unix", path)
		},
	}}
}

func (n *node) call(method, path string, body []byte) answer {
	return n.callWithin(2*recovery, method, path, body)
}

func (n *node) callWithin(patience moment, method, path string, body []byte) answer {
	ctx, cancel := context.WithTimeout(n.c.ctx, patience)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, "http://node"+path, bytes.NewReader(body))
	must(err)
	response, err := n.http.Do(request)
	if err != nil {
		return answer{}
	}
	defer response.Body.Close()
	a := answer{status: response.StatusCode}
	if a.body, err = io.ReadAll(response.Body); err != nil {
		return answer{}
	}
	if strings.HasPrefix(response.Header.Get("Content-Type"), "application/json") {
		_ = json.Unmarshal(a.body, &a.message) // What is missing fails the check that needs it.
	}
	return a
}

func (n *node) get(path string) answer { return n.call(http.MethodGet, path, nil) }

func (n *node) post(path string, body []byte) answer { return n.call(http.MethodPost, path, body) }

func (n *node) status() (s status) {
	_ = json.Unmarshal(n.get("/v1/status").body, &s) // A node that is down has an empty status.
	return s
}

func (n *node) hasNote(code string) bool {
	for _, note := range n.status().Notes {
		if note.Code == code {
			return true
		}
	}
	return false
}

// head returns the number up to which the node says that it holds a producer's blocks.
func (n *node) head(producer *node) uint64 {
	for _, h := range n.status().Heads {
		if h.Producer == producer.key {
			return h.Seq
		}
	}
	return 0
}

func (n *node) fetch(id blockID) answer {
	return n.get(fmt.Sprintf("/v1/blocks/%s/%d?hash=%s", n.c.nodes[id.Producer].key, id.Seq, id.Hash))
}

// holds returns "yes" if the node serves the block's bytes, and otherwise what it said.
func (n *node) holds(id blockID) any {
	if a := n.fetch(id); a.status != http.StatusOK || digest(a.body) != id.Hash {
		return a
	}
	return "yes"
}

// listen hands over a stream's events until it breaks or handle returns false. The first, of the kind
// "open", stands for the response's headers.
func (n *node) listen(ctx context.Context, path, lastEventID string, handle func(message) bool) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://node"+path, nil)
	must(err)
	if lastEventID != "" {
		request.Header.Set("Last-Event-ID", lastEventID)
	}
	n.stream(request, handle)
}

// resume is listen for a block stream whose place is posted.
func (n *node) resume(ctx context.Context, place map[string]any, handle func(message) bool) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://node/v1/events/blocks", bytes.NewReader(encode(place)))
	must(err)
	n.stream(request, handle)
}

func (n *node) stream(request *http.Request, handle func(message) bool) {
	response, err := n.http.Do(request)
	if err != nil {
		return
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK || !handle(message{Event: "open"}) {
		return
	}
	var kind, data string
	for lines := bufio.NewReader(response.Body); ; {
		line, err := lines.ReadString('\n')
		if err != nil {
			return
		}
		switch field, value, _ := strings.Cut(strings.TrimSuffix(line, "\n"), ": "); {
		case field == "event":
			kind = value
		case field == "data":
			data = value
		case line == "\n" && data != "":
			m := message{Event: kind}
			if err := json.Unmarshal([]byte(data), &m); err != nil {
				n.c.expect(0, "an event is JSON", err, nil)
			}
			if !handle(m) {
				return
			}
			kind, data = "", ""
		}
	}
}

// spell returns the last block of each producer that a cursor stands for. Two texts can mean one place.
func (n *node) spell(cursor string) []position {
	ctx, cancel := context.WithTimeout(n.c.ctx, recovery)
	defer cancel()
	last := map[string]position{}
	n.resume(ctx, map[string]any{"cursor": cursor}, func(m message) bool {
		for _, p := range m.Positions {
			if p.Seq >= last[p.Producer].Seq {
				p.Lineage = "" // one text may know it, and the other not
				last[p.Producer] = p
			}
		}
		return m.Event == "open"
	})
	n.c.expect(3, "a cursor is spelt out as positions", len(last) > 0, true)
	return slices.SortedFunc(maps.Values(last), func(a, b position) int { return strings.Compare(a.Producer, b.Producer) })
}

// first returns the first event of a block stream, or an empty message if none comes in time.
func (n *node) first(query string) (m message) {
	ctx, cancel := context.WithTimeout(n.c.ctx, recovery)
	defer cancel()
	n.listen(ctx, "/v1/events/blocks"+query, "", func(e message) bool {
		if e.Event != "open" {
			m = e
		}
		return m.Event == ""
	})
	return m
}
