package main

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"
)

// voteData is the bytes of a voter's vote: up to about 300, which a reader can check by themselves.
func voteData(voter string, serial int) []byte {
	return bytes.Repeat(fmt.Appendf(nil, "%d %.8s ", serial, voter), 1+serial%20)
}

// vote casts batches of up to most votes, about ten times a second. One in four waits for a peer.
func (n *node) vote(ctx context.Context, most int, rng *rand.Rand) {
	for pause(ctx, upTo(rng, 200*time.Millisecond)) {
		c := cast{Node: n.index, Count: 1 + rng.IntN(most), Wait: rng.IntN(4) == 0 && !n.old.Load()}
		c.First = int(n.w.serial.Add(int64(c.Count))) - c.Count
		var votes [][]byte
		for i := range c.Count {
			votes = append(votes, voteData(n.key, c.First+i))
		}
		path := "/v1/votes/batch"
		if c.Wait {
			path += "?wait=1s"
		}
		c.From = n.w.now()
		got := n.call(3*time.Second, http.MethodPost, path, encode(map[string]any{"votes": votes}))
		c.To, c.Status, c.Accepted = n.w.now(), got.status, got.Accepted
		n.w.edit(func(r *record) { r.Casts = append(r.Casts, c) })
	}
}

// hearVotes reads one stream of votes for a life of the node.
func (n *node) hearVotes(alive context.Context, l *life) {
	for name, got := range n.stream(alive, http.MethodGet, "/v1/events/votes", nil) {
		switch name {
		case "open":
			n.w.edit(func(*record) { l.Listening = n.w.now() })
		case "vote":
			v := heardVote{ID: got.ID}
			if _, err := fmt.Sscan(string(got.Data), &v.Serial); err != nil || v.Serial < 0 || !bytes.Equal(got.Data, voteData(got.Voter, v.Serial)) {
				v.Serial = -1
			}
			n.w.edit(func(*record) { l.Votes = append(l.Votes, v) })
		}
	}
}
