package main

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"time"
)

const (
	maxVoteBytes = 32 << 10
	// One vote in largeEvery is large, once the network allows that.
	largeEvery = 17
	groupCount = 4
)

// groupsRead has the groups of the nodes that do not read all.
var groupsRead = map[int][]int{2: {0}, 7: {1, 3}, 8: {2}}

// voteData is the bytes of a voter's vote, which a reader can check by themselves: its group, and mostly up to about 300 more.
func voteData(voter string, serial int, large bool) []byte {
	word := fmt.Appendf(nil, "%d %.8s %.1s ", serial, voter, fmt.Sprint(large))
	size := len(word) * (1 + serial%20)
	if large {
		size = maxVoteBytes>>(serial/largeEvery%5) - 1
	}
	return append([]byte{byte(serial % groupCount)}, bytes.Repeat(word, size/len(word)+1)[:size]...)
}

// reads reports whether the life's stream is for a vote.
func (l *life) reads(serial int) bool {
	return l.Groups == nil || slices.Contains(l.Groups, serial%groupCount)
}

// groupsQuery returns what limits a node's streams to its groups, after another parameter.
func (n *node) groupsQuery() (query string) {
	for _, group := range groupsRead[n.index] {
		query += fmt.Sprint("&groups=", group)
	}
	return query
}

// serialOf returns a vote's serial number, or -1 if nobody cast those bytes with that key.
func serialOf(vote message) (serial int) {
	if _, err := fmt.Sscan(string(vote.Data[min(1, len(vote.Data)):min(32, len(vote.Data))]), &serial); err != nil || serial < 0 || !bytes.Equal(vote.Data, voteData(vote.Voter, serial, len(vote.Data) > 1024)) {
		return -1
	}
	return serial
}

// junkVote reports whether every judge rejects a vote.
func junkVote(bySigner bool, serial int) bool { return bySigner && serial%5 == 0 }

// vote casts batches of up to most votes, about ten times a second. One in four waits for a peer.
func (n *node) vote(ctx context.Context, most int, rng *rand.Rand) {
	for pause(ctx, upTo(rng, 200*time.Millisecond)) {
		n.cast(cast{Count: 1 + rng.IntN(most), Wait: rng.IntN(4) == 0})
	}
}

// voteWithSigner casts about 15 votes a second with the outside signer's key, most of them urgent.
func (n *node) voteWithSigner(ctx context.Context, rng *rand.Rand) {
	for pause(ctx, upTo(rng, 200*time.Millisecond)) {
		n.cast(cast{Count: 1 + rng.IntN(2), Urgent: rng.IntN(4) > 0, BySigner: true})
	}
}

// cast sends one batch, and records it.
func (n *node) cast(c cast) {
	c.Node, c.First = n.index, n.w.serials(c.Count)
	voter, query := n.key, url.Values{}
	if c.BySigner {
		voter = n.w.keys[0]
		query.Set("voter", voter)
	}
	if c.Wait {
		query.Set("wait", "1s")
	}
	if c.Urgent {
		query.Set("urgent", "true")
	}
	var votes [][]byte
	for i := range c.Count {
		votes = append(votes, voteData(voter, c.First+i, (c.First+i)%largeEvery == 0))
	}
	c.From = n.w.now()
	got := n.call(3*time.Second, http.MethodPost, "/v1/votes/batch?"+query.Encode(), encode(map[string]any{"votes": votes}))
	c.To, c.Status, c.Accepted = n.w.now(), got.status, got.Accepted
	n.w.edit(func(r *record) { r.Casts = append(r.Casts, c) })
}

// proves reports whether a vote's signature, signed bytes, time and ID fit its voter and data. Each proof is verified once.
func (w *world) proves(vote message) bool {
	const timeOffset, dataOffset = 47, 57
	key, err := hex.DecodeString(vote.Voter)
	if err != nil || len(key) != ed25519.PublicKeySize || len(vote.Signed) != dataOffset+len(vote.Data) || !bytes.HasSuffix(vote.Signed, vote.Data) ||
		vote.ID != digest(slices.Concat(key, vote.Signed)) || vote.Time.UnixMicro() != int64(binary.BigEndian.Uint64(vote.Signed[timeOffset:])) {
		return false
	}
	_, seen := w.proofs.LoadOrStore(vote.ID+string(vote.Signature), nil)
	return seen || ed25519.Verify(key, vote.Signed, vote.Signature)
}

// hearVotes reads one stream of votes for a life of the node.
func (n *node) hearVotes(alive context.Context, l *life) {
	path := "/v1/events/votes?signed=true" + n.groupsQuery()
	n.w.edit(func(*record) { l.Groups = groupsRead[n.index] })
	for name, got := range n.stream(alive, http.MethodGet, path, nil) {
		switch name {
		case "open":
			n.w.edit(func(*record) { l.Listening = n.w.now() })
		case "vote":
			v := heardVote{Serial: serialOf(got.message), ID: got.ID, At: n.w.now(), Unproven: !n.w.proves(got.message)}
			v.Signed, v.Late = got.Time.Sub(n.w.began), got.Late
			n.w.edit(func(*record) { l.Votes = append(l.Votes, v) })
		case "missed":
			from, err := time.Parse(time.RFC3339, got.From)
			must(err)
			m := missedVotes{From: from.Sub(n.w.began), To: got.To.Sub(n.w.began), Count: got.Count, Exact: got.Exact}
			n.w.edit(func(*record) { l.Missed = append(l.Missed, m) })
		}
	}
}

// glimpse reads one node's window of votes after another, as an application does that has just restarted.
func (w *world) glimpse(ctx context.Context, rng *rand.Rand) {
	for pause(ctx, upTo(rng, time.Second)) {
		g := glimpse{Node: rng.IntN(nodeCount)}
		short, cancel := context.WithCancel(context.Background())
		for name, got := range w.nodes[g.Node].stream(short, http.MethodGet, "/v1/events/votes?window=true"+w.nodes[g.Node].groupsQuery(), nil) {
			switch name {
			case "open":
				g.From = w.now()
				time.AfterFunc(2*time.Second, cancel)
			case "vote":
				g.Serials = append(g.Serials, serialOf(got.message))
			}
		}
		cancel()
		if g.To = w.now(); g.From > 0 {
			w.edit(func(r *record) { r.Glimpses = append(r.Glimpses, g) })
		}
	}
}
