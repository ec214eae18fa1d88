package main

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"mime/multipart"
	"net"
	"net/http"
	"net/http/httputil"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

// form is how a block's bytes reach the node.
type form string

const (
	plain     form = ""
	withSpans form = "with spans"
	streamed  form = "streamed"
)

// abandonedLabel is the label of every draft that is never sealed.
const abandonedLabel = "abandoned"

// poolSizes has each node's pool in MiB. One has none, and one has too little.
var poolSizes = [nodeCount]int{32, 0, 1, 32, 32, 32, 32, 32, 32, 32, 32, 32}

// draft is a block's bytes, with their spans if the form has any.
type draft struct {
	form        form
	body, spans []byte
}

// prepare picks a form for a body, and gives the nodes right or wrong hints of it.
func (p *publisher) prepare(at int, body []byte) draft {
	d := draft{body: body}
	if !p.headStart {
		return d
	}
	if d.form = pick(p.rng, withSpans, streamed); d.form == withSpans {
		d.spans = p.fillPools(body)
	}
	for p.rng.IntN(3) == 0 {
		similar := slices.Clone(body)
		similar[p.rng.IntN(len(body))] += byte(p.rng.IntN(2))
		p.abandon(at, similar)
	}
	return d
}

// fillPools cuts a body into transactions, and returns the spans of the public ones.
// Each pool gets its own share of those, and one pool in ten also wrong bytes under a right ID.
func (p *publisher) fillPools(body []byte) (spans []byte) {
	type transaction struct {
		ID   string `json:"id"`
		Data []byte `json:"data"`
	}
	var public []transaction
	for offset := 0; offset < len(body); {
		data := body[offset:min(len(body), offset+1+p.rng.IntN(3000))]
		if p.rng.IntN(20) > 0 {
			public = append(public, transaction{digest(data), data})
			spans = fmt.Appendln(spans, offset, len(data), pick(p.rng, "", digest(data)))
		}
		offset += len(data)
	}
	var wg sync.WaitGroup
	for _, n := range p.w.nodes {
		share := pick(p.rng, 1, 1, 0.95, 0.9, 0.9, 0.5, 0)
		given := slices.DeleteFunc(slices.Clone(public), func(transaction) bool { return p.rng.Float64() >= share })
		if len(given) == 0 || poolSizes[n.index] == 0 {
			continue
		}
		if p.rng.IntN(10) == 0 {
			wrong := &given[p.rng.IntN(len(given))]
			wrong.Data = make([]byte, len(wrong.Data)+p.rng.IntN(2))
		}
		wg.Go(func() {
			n.call(300*time.Millisecond, http.MethodPost, "/v1/pool", encode(map[string]any{"transactions": given}))
		})
	}
	wg.Wait()
	return spans
}

// post sends a draft in its form. A stream's time is added to the patience, unless the client gives up amid it.
func (p *publisher) post(n *node, path string, d draft, patience time.Duration) answer {
	switch d.form {
	case plain:
		return n.call(patience, http.MethodPost, path, d.body)
	case withSpans:
		var text bytes.Buffer
		parts := multipart.NewWriter(&text)
		must(parts.WriteField("spans", string(d.spans)))
		must(parts.WriteField("block", string(d.body)))
		must(parts.Close())
		return n.exchange(patience, http.MethodPost, path+"&spans=true", parts.FormDataContentType(), &text)
	}
	building := upTo(p.rng, 1500*time.Millisecond)
	body, builder := io.Pipe()
	go func() { builder.CloseWithError(trickle(builder, d.body, building)) }()
	return n.exchange(patience+pick(p.rng, building, upTo(p.rng, building+1)), http.MethodPost, path+"&stream=true", "", body)
}

// trickle writes a body in ten parts over a time.
func trickle(to io.Writer, body []byte, span time.Duration) error {
	for part := range slices.Chunk(body, len(body)/10+1) {
		if _, err := to.Write(part); err != nil {
			return err
		}
		time.Sleep(span / 10)
	}
	return nil
}

// abandon streams a body, and closes its side before the last chunk or the declared last byte. It records the answer.
func (p *publisher) abandon(at int, body []byte) {
	conn, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: filepath.Join(p.w.nodes[at].dir, "api.sock")})
	if err != nil {
		return
	}
	defer conn.Close()
	must(conn.SetDeadline(time.Now().Add(2 * time.Second)))
	t, to, framing := try{Node: at, From: p.w.now()}, io.Writer(conn), fmt.Sprint("Content-Length: ", len(body)+1)
	if p.rng.IntN(2) == 0 {
		to, framing = httputil.NewChunkedWriter(conn), "Transfer-Encoding: chunked"
	}
	fmt.Fprintf(conn, "POST /v1/blocks?stream=true&producer=%s&label=%s HTTP/1.1\r\nHost: node\r\n%s\r\n\r\n", p.w.keys[p.key], abandonedLabel, framing)
	if trickle(to, body, upTo(p.rng, time.Second)) == nil && conn.CloseWrite() == nil {
		if response, err := http.ReadResponse(bufio.NewReader(conn), nil); err == nil {
			defer response.Body.Close()
			got := readAnswer(response)
			t.Status, t.Code, t.Named = got.status, got.Code, block{p.key, got.Seq, got.Hash}
		}
	}
	t.To = p.w.now()
	p.w.edit(func(r *record) { r.Abandoned = append(r.Abandoned, t) })
}
