package main

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"
)

var topics = []string{"txs", "evidence"}

// messageData is the bytes of a message, which a reader can check by themselves. One in 101 has the largest size.
func messageData(topic string, serial int) []byte {
	size := 32 + serial*37%1000
	if serial%101 == 0 {
		size = 128 << 10
	}
	return filled(fmt.Sprint(serial, " ", topic, " "), size)
}

// junkMessage reports whether every judge rejects a message.
func junkMessage(serial int) bool { return serial%10 == 3 }

// post sends up to four messages at a time, about twice a second. One post in eight repeats a recent one of any node.
func (n *node) post(ctx context.Context, rng *rand.Rand) {
	for pause(ctx, upTo(rng, time.Second)) {
		p := post{Topic: pick(rng, topics[0], pick(rng, topics...)), Count: 1 + rng.IntN(4)}
		p.First = n.w.serials(p.Count)
		n.w.edit(func(r *record) {
			if len(r.Posts) > 0 && rng.IntN(8) == 0 {
				p = pick(rng, r.Posts[max(0, len(r.Posts)-400):]...)
			}
		})
		var messages [][]byte
		for i := range p.Count {
			messages = append(messages, messageData(p.Topic, p.First+i))
		}
		path, body := "/v1/topics/"+p.Topic, messages[0]
		if p.Count > 1 {
			path, body = path+"/batch", encode(map[string]any{"messages": messages})
		}
		p.Node, p.From = n.index, n.w.now()
		got := n.call(2*time.Second, http.MethodPost, path+"?wait=1s", body)
		p.To, p.Status = n.w.now(), got.status
		n.w.edit(func(r *record) { r.Posts = append(r.Posts, p) })
	}
}

// messageOf is what the record keeps of a message that a stream or a judge got.
func (n *node) messageOf(topic string, m message) heardMessage {
	got := heardMessage{Node: n.index, At: n.w.now(), From: n.w.owners(m.From)}
	if _, err := fmt.Fscan(bytes.NewReader(m.Data), &got.Serial); err != nil || got.Serial < 0 || !bytes.Equal(m.Data, messageData(topic, got.Serial)) || m.ID != digest(m.Data) {
		got.Serial = -1
	}
	return got
}

// hearMessages reads one stream of a topic for a life of the node.
func (n *node) hearMessages(alive context.Context, l *life, topic string) {
	for name, got := range n.stream(alive, http.MethodGet, "/v1/events/topics/"+topic, nil) {
		if name == "message" {
			m := n.messageOf(topic, got.message)
			n.w.edit(func(*record) { l.Messages = append(l.Messages, m) })
		}
	}
}
