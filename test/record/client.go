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
	"iter"
	"net/http"
	"time"
)

// position is what a reader stores for each producer.
type position struct {
	Producer string `json:"producer"`
	Seq      uint64 `json:"seq"`
	Hash     string `json:"hash,omitempty"`
	Lineage  string `json:"lineage,omitempty"`
}

// message has the fields of all the answers and events that clients read.
type message struct {
	position
	Code, Cursor, ID, Label, Voter, From, Transport string
	First, Last, Next, Earlier, Lost, Refused       uint64
	Size, Accepted, Count                           int
	Hashes, Siblings, Providers                     []string
	Data, Signed, Signature                         []byte
	Possible, Ready, Late, Exact                    bool
	Time, To                                        time.Time
	ReceivedAt                                      time.Time `json:"received_at"`
	Heads                                           []position
	Notes                                           []struct{ Code string }
	Topics                                          []struct {
		Name       string
		Subscribed bool
	}
	Drops, Events map[string]int
	Traffic       struct {
		Up   float64 `json:"up_mbit"`
		Down float64 `json:"down_mbit"`
	}
	Votes struct {
		Uncounted float64 `json:"seconds_without_census"`
	}
}

// answer is a response. Its status is 0 if none came, or not all of it.
type answer struct {
	status int
	body   []byte
	message
}

func (a answer) String() string { return fmt.Sprint(a.status, " ", a.Code) }

func encode(value any) []byte {
	text, err := json.Marshal(value)
	must(err)
	return text
}

func digest(body []byte) string {
	sum := sha256.Sum256(body)
	return hex.EncodeToString(sum[:])
}

func (n *node) send(ctx context.Context, method, path, contentType string, body io.Reader) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, "http://node"+path, body)
	must(err)
	if contentType != "" {
		request.Header.Set("Content-Type", contentType)
	}
	return n.http.Do(request)
}

func readAnswer(response *http.Response) answer {
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return answer{}
	}
	a := answer{status: response.StatusCode, body: body}
	_ = json.Unmarshal(body, &a.message) // A block's body is no JSON.
	return a
}

// call makes one request, and hangs up when its patience ends.
func (n *node) call(patience time.Duration, method, path string, body []byte) answer {
	return n.exchange(patience, method, path, "", bytes.NewReader(body))
}

func (n *node) exchange(patience time.Duration, method, path, contentType string, body io.Reader) answer {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	response, err := n.send(ctx, method, path, contentType, body)
	if err != nil {
		return answer{}
	}
	defer response.Body.Close()
	return readAnswer(response)
}

// fetch reads one version of a block.
func (n *node) fetch(patience time.Duration, b block) answer {
	return n.call(patience, http.MethodGet, fmt.Sprintf("/v1/blocks/%s/%d?hash=%s", n.w.keys[b.Key], b.Seq, b.Hash), nil)
}

// stream yields "open" and then the server-sent events until the stream breaks, or "refused" with the node's answer.
func (n *node) stream(ctx context.Context, method, path string, body []byte) iter.Seq2[string, answer] {
	return func(yield func(string, answer) bool) {
		response, err := n.send(ctx, method, path, "", bytes.NewReader(body))
		if err != nil {
			return
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			yield("refused", readAnswer(response))
			return
		}
		var name string
		for lines, more := bufio.NewReader(response.Body), yield("open", answer{}); more; {
			line, err := lines.ReadBytes('\n')
			if err != nil {
				return
			}
			if text, ok := bytes.CutPrefix(line, []byte("event: ")); ok {
				name = string(bytes.TrimSpace(text))
			} else if text, ok := bytes.CutPrefix(line, []byte("data: ")); ok {
				var a answer
				must(json.Unmarshal(text, &a.message))
				more = yield(name, a)
			}
		}
	}
}
