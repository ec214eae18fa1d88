package main

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"net/url"
	"sync"
	"time"
)

// desk is a node and a key with which it publishes.
type desk struct{ node, key *node }

func (d desk) String() string { return fmt.Sprintf("%v with key %d", d.node, d.key.index) }

// The ways in which clients publish.
const (
	counted     = "counted"     // with the number after the node's head
	byHand      = "by hand"     // without a number, and retried as it is
	withID      = "with an ID"  // without a number, and retried with its request ID
	impatient   = "impatient"   // the same, and the first request is abandoned within 20 ms
	byCommand   = "by command"  // by `larkcast publish`, which retries by itself
	unrepeated  = "unrepeated"  // without a number or a retry, and with bytes that other jobs have too
	replacement = "replacement" // of a block that an answer named as lost
)

var styles = []string{counted, byHand, withID, impatient, byCommand, unrepeated}

// tries is how many requests a client sends for one job.
const tries = 6

// work does one job, and returns its last try. If that names a lost block, it also makes the call that replaces it.
func (m *mixer) work(d desk, style string, rng *rand.Rand) *try {
	j := &job{Style: style, Node: d.node.index, Key: d.key.index}
	j.Common = style == unrepeated || style != byHand && style != counted && rng.IntN(4) == 0
	body := fmt.Append(m.noise(int(math.Pow(100_000, rng.Float64())), -20, rng.Uint64()), rng.Uint64())
	if j.Common {
		body = []byte([]string{"tick", "tock"}[rng.IntN(2)])
	}
	query := url.Values{"wait": {[]string{"50ms", "500ms", "2s"}[rng.IntN(3)]}}
	var seq uint64
	switch style {
	case counted:
		seq = d.node.head(d.key) + 1
	case withID, impatient:
		query.Set("request", fmt.Sprint(rng.Uint64()))
	}
	last := m.persist(j, body, seq, query, moment(rng.IntN(20_000))*time.Microsecond)
	if last.Code == "lost_block" {
		query := url.Values{"wait": {"2s"}, "replace": {"true"}}
		m.persist(&job{Style: replacement, Node: j.Node, Key: j.Key}, fmt.Append(nil, "again ", rng.Uint64()), last.Lost, query, 0)
	}
	return last
}

// persist sends a job's requests, until one has a final answer. An impatient client gives the first only some time.
func (m *mixer) persist(j *job, body []byte, seq uint64, query url.Values, patience moment) (last *try) {
	j.Hash = digest(body)
	m.edit(func(*record) { m.Jobs = append(m.Jobs, j) })
	query.Set("producer", m.nodes[j.Key].key)
	for i := range tries {
		if j.Style != impatient || i > 0 {
			patience = 2 * recovery
		}
		last = m.send(j, body, seq, query, patience)
		again := last.Status == 0 || last.Status >= http.StatusInternalServerError
		switch {
		case j.Style == byCommand:
			return last
		case last.Code == "ambiguous" && i == 0:
			seq = last.Next
		case last.Code == "ambiguous" && last.Earlier > 0:
			seq = last.Earlier
		case !again || j.Style == unrepeated:
			return last
		}
		if query.Has("request") {
			query.Set("retry", "true")
		}
		pause(m.ctx, 100*i)
	}
	return last
}

// send makes one try, and records it.
func (m *mixer) send(j *job, body []byte, seq uint64, query url.Values, patience moment) *try {
	n := m.nodes[j.Node]
	t := &try{Asked: seq, Replace: query.Has("replace"), From: m.now(), To: forever}
	m.edit(func(*record) { j.Tries = append(j.Tries, t) })
	var got answer
	if j.Style == byCommand {
		out, code := n.command(body, "publish", "--producer", query.Get("producer"), "--wait", query.Get("wait"), "-")
		if code == 0 && json.Unmarshal([]byte(out), &got.message) == nil {
			got.status = http.StatusOK
		}
	} else {
		if seq > 0 {
			query.Set("seq", fmt.Sprint(seq))
		}
		got = n.callWithin(patience, http.MethodPost, "/v1/blocks?"+query.Encode(), body)
	}
	m.edit(func(*record) {
		t.To, t.Status, t.Code = m.now(), got.status, got.Code
		t.Earlier, t.Next, t.Lost, t.Siblings = got.Earlier, got.Next, got.Lost, got.Siblings
		t.Named = blockID{m.byKey[got.Producer], got.Seq, got.Hash}
	})
	if got.status == http.StatusOK {
		m.survey(j, t)
	}
	return t
}

// survey asks the other nodes for a block that has just been confirmed.
func (m *mixer) survey(j *job, t *try) {
	path := fmt.Sprintf("/v1/blocks/%s/%d?hash=%s", m.nodes[j.Key].key, t.Named.Seq, j.Hash)
	var wg sync.WaitGroup
	for _, i := range m.members {
		if i == j.Node {
			continue
		}
		wg.Go(func() {
			got := m.nodes[i].callWithin(300*time.Millisecond, http.MethodGet, path, nil)
			m.edit(func(*record) {
				t.Surveyed = m.now()
				if got.status == http.StatusOK && digest(got.body) == j.Hash {
					t.Holders = append(t.Holders, i)
				} else if got.status != 0 && got.Code != "stopping" {
					t.Lackers = append(t.Lackers, i)
				}
			})
		})
	}
	wg.Wait()
}
