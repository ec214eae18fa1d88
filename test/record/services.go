package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"
)

const service = "fill"

// manner is how a request asks to be answered.
type manner string

const (
	atOnce   manner = "at_once"
	slowly   manner = "slowly"   // over half a second, so that faults come amid the answer
	declined manner = "declined" // with 503
	failed   manner = "failed"   // with 500
	halved   manner = "halved"   // the program drops its connection amid the answer
	archived manner = "archived" // by the node's archive
)

// replyData is the answer of a node's program to a request.
func replyData(key string, request []byte, size int) []byte {
	return filled(key[:8]+digest(request), size)
}

// request calls a peer about twice a second, with up to 256 KiB, for up to 1 MB. One time in ten it asks for providers.
func (n *node) request(ctx context.Context, rng *rand.Rand) {
	w := n.w
	for pause(ctx, upTo(rng, 800*time.Millisecond)) {
		peer := pick(rng, w.nodes[:]...)
		if n.index == validator {
			peer = w.nodes[pick(rng, sentries...)]
		}
		if peer.key == n.key {
			continue
		}
		if rng.IntN(10) == 0 {
			n.search()
			continue
		}
		q := request{Serial: w.serials(1), Node: n.index, Peer: peer.index, Manner: pick(rng, atOnce, atOnce, atOnce, slowly, slowly, slowly, declined, failed, halved)}
		size := int(math.Pow(1e6, rng.Float64())) - 1
		name, body := service, filled(fmt.Sprintln(q.Serial, q.Manner, size), min(256<<10, 40+int(math.Pow(3e5, rng.Float64()))))
		q.Sent, q.Want = digest(body), digest(replyData(peer.key, body, size))
		if slices.Contains(keepers, peer.index) && rng.IntN(2) == 0 {
			w.edit(func(r *record) {
				if all := r.confirmations(); len(all) > 0 {
					c := pick(rng, all...)
					q.Manner, q.Block, size = archived, c.Named, c.job.Size
					name, q.Want = "larkcast.archive", q.Block.Hash
					body = encode(position{Producer: w.keys[q.Block.Key], Seq: q.Block.Seq, Hash: q.Block.Hash})
				}
			})
		}
		q.From = w.now()
		got := n.call(6*time.Second+timeFor(size), http.MethodPost, "/v1/peers/"+peer.key+"/services/"+name+"?wait=5s", body)
		q.To, q.Status, q.Code, q.Got = w.now(), got.status, got.Code, digest(got.body)
		w.edit(func(r *record) { r.Requests = append(r.Requests, q) })
	}
}

// search records whom the node names as providers.
func (n *node) search() {
	s := search{Node: n.index, From: n.w.now()}
	if got := n.call(6*time.Second, http.MethodGet, "/v1/services/"+service+"/providers", nil); got.status == http.StatusOK {
		for _, key := range got.Providers {
			s.Found = append(s.Found, append(n.w.owners(key), -1)[0])
		}
		n.w.edit(func(r *record) { r.Searches = append(r.Searches, s) })
	}
}

// reply is the node's service. Half of its answers declare their length.
func (n *node) reply(out http.ResponseWriter, in *http.Request) {
	body, err := io.ReadAll(in.Body)
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	var (
		how  manner
		size int
	)
	s := served{Node: n.index, Callers: n.w.owners(in.Header.Get("Larkcast-Peer")), Got: digest(body)}
	if _, err := fmt.Fscan(bytes.NewReader(body), &s.Serial, &how, &size); err != nil {
		s.Serial, how = -1, failed
	}
	n.w.edit(func(r *record) { r.Served = append(r.Served, s) })
	data := replyData(n.key, body, size)
	if s.Serial%2 == 0 {
		out.Header().Set("Content-Length", fmt.Sprint(size))
	}
	out.WriteHeader(max(http.StatusOK, map[manner]int{declined: http.StatusServiceUnavailable, failed: http.StatusInternalServerError}[how]))
	_, _ = out.Write(data[:size/2]) // The node may have been killed.
	if how == slowly || how == halved && size > 0 {
		_ = http.NewResponseController(out).Flush()
		time.Sleep(500 * time.Millisecond)
	}
	if how == halved {
		panic(http.ErrAbortHandler)
	}
	_, _ = out.Write(data[size/2:])
}
