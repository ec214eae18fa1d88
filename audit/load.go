package main

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
)

// noise returns bytes that depend only on the seed and the two numbers.
func (c *cluster) noise(size, a int, b uint64) []byte {
	var key [32]byte
	copy(key[:], fmt.Sprint(c.seed, a, b))
	body := make([]byte, size)
	_, _ = rand.NewChaCha8(key).Read(body)
	return body
}

// publish sends one request and records it. It fills in all of the attempt but Seq, Prev and Proper.
func (n *node) publish(a attempt, body []byte, wait string) (blockID, answer) {
	path := "/v1/blocks?wait=" + wait
	if a.Seq > 0 {
		path += fmt.Sprint("&seq=", a.Seq)
	}
	a.From = n.c.now()
	got := n.post(path, body)
	return n.published(a, body, got), got
}

func (n *node) published(a attempt, body []byte, got answer) blockID {
	a.Producer, a.Hash, a.Size, a.To, a.Status, a.Code = n.index, digest(body), len(body), n.c.now(), got.status, got.Code
	if got.status == http.StatusOK || got.status == http.StatusGatewayTimeout {
		if a.Seq == 0 {
			a.Seq = got.Seq
		}
		if named := (blockID{n.c.byKey[got.Producer], got.Seq, got.Hash}); named != a.blockID {
			n.c.expect(0, "the answer to a publish names the block", named, a.blockID)
		}
	}
	n.c.edit(func(r *record) { r.Attempts = append(r.Attempts, a) })
	return a.blockID
}

func numbered(seq uint64) attempt { return attempt{blockID: blockID{Seq: seq}} }

// draft returns the number and the bytes of a scripted producer's next block.
func (n *node) draft(size int) (uint64, []byte) {
	n.c.next[n.index]++
	return n.c.next[n.index], n.c.noise(size, n.index, n.c.next[n.index])
}

// confirm repeats a publish until it is confirmed.
func (n *node) confirm(a attempt, body []byte) (id blockID) {
	a.Proper = true
	n.c.eventually(1, fmt.Sprintf("%v confirms block %d", n, a.Seq), func() (got any) {
		id, got = n.publish(a, body, "10s")
		return got
	}, "200")
	return id
}

// emit has a scripted producer publish its next block.
func (n *node) emit(size int) blockID {
	seq, body := n.draft(size)
	return n.confirm(numbered(seq), body)
}

// produce publishes blocks of 1 byte to 1.5 MB until the context ends, repeating each until it is confirmed.
func (n *node) produce(ctx context.Context) {
	rng := rand.New(rand.NewPCG(n.c.seed, uint64(n.index)))
	for seq := uint64(1); pause(ctx, rng.IntN(2)*rng.IntN(2000)); seq++ {
		body := n.c.noise(int(math.Pow(1.5e6, rng.Float64())), n.index, seq)
		a := numbered(seq)
		a.Proper = true
		for repeats := rng.IntN(8) / 7; repeats >= 0; {
			if _, got := n.publish(a, body, "10s"); got.status == http.StatusOK {
				repeats--
			} else if !pause(ctx, 200) {
				return
			}
		}
	}
}

// voteBurst is how many votes a voter may cast at once, 2 s' worth, under the lowest limit that a scene sets.
const voteBurst = 2 * 500

// voteBytes is the vote with an ID: mostly small, and now and then as large as allowed.
func (c *cluster) voteBytes(id int) []byte {
	size := 4 + id%150
	if id%97 == 0 {
		size = 1024
	}
	data := c.noise(size, -1, uint64(id))
	binary.BigEndian.PutUint32(data, uint32(id))
	return data
}

// vote casts votes in one request, and records them.
func (n *node) vote(count int) (got answer) {
	c, first := n.c, 0
	c.edit(func(r *record) {
		first = len(r.Casts)
		r.Casts = append(r.Casts, slices.Repeat([]cast{{Voter: n.index, From: c.now(), To: forever, Excess: count > voteBurst}}, count)...)
	})
	var votes [][]byte
	for i := range count {
		votes = append(votes, c.voteBytes(first+i))
	}
	if count == 1 {
		got = n.post("/v1/votes", votes[0])
	} else {
		got = n.post("/v1/votes/batch", encode(map[string]any{"votes": votes}))
	}
	c.edit(func(r *record) {
		for i := range count {
			v := &r.Casts[first+i]
			if v.To, v.Status = c.now(), got.status; i < got.Accepted {
				v.Status = http.StatusAccepted
			}
		}
	})
	return got
}

// signed reports whether a vote carries its voter's signature over bytes that end with its data.
func (m message) signed() bool {
	key, _ := hex.DecodeString(m.Voter)
	return len(key) == ed25519.PublicKeySize && bytes.HasSuffix(m.Signed, m.Data) && ed25519.Verify(key, m.Signed, m.Signature)
}

// hear records a node's vote stream across its restarts. Of a stream of the whole window it verifies one signature in 16.
func (n *node) hear(ctx context.Context, window bool) {
	path := "/v1/events/votes"
	if window {
		path += "?window=true&signed=true"
	}
	for c := n.c; pause(ctx, 50); {
		h := &hearing{Node: n.index, Window: window, Asked: c.now()}
		n.listen(ctx, path, "", func(m message) bool {
			id := -1
			if len(m.Data) >= 4 {
				id = int(binary.BigEndian.Uint32(m.Data))
			}
			genuine := id >= 0 && slices.Equal(m.Data, c.voteBytes(id)) && (!window || (id+n.index)%16 > 0 || m.signed())
			c.edit(func(r *record) {
				switch m.Event {
				case "open":
					h.From, h.To = c.now(), forever
					r.Hearings = append(r.Hearings, h)
				case "vote":
					if !genuine || id >= len(r.Casts) || r.Casts[id].Voter != c.byKey[m.Voter] {
						id = -1
					} else if !n.ancient() && !slices.Contains(r.VoteIDs[id], m.ID) {
						r.VoteIDs[id] = append(r.VoteIDs[id], m.ID)
					}
					h.Votes = append(h.Votes, id)
				}
			})
			return true
		})
		c.edit(func(*record) { h.To = c.now() })
	}
}

// browse asks a node for the latest confirmed blocks until the context ends.
func (n *node) browse(ctx context.Context) {
	c, rng := n.c, rand.New(rand.NewPCG(n.c.seed, uint64(300+n.index)))
	for pause(ctx, rng.IntN(400)) {
		r, skip := read{Node: n.index}, rng.IntN(1<<rng.IntN(7))
		c.edit(func(rec *record) {
			for _, a := range slices.Backward(rec.Attempts) {
				if a.Status == http.StatusOK && a.Size <= 1_500_000 && slices.Contains(steady, a.Producer) && skip >= 0 {
					r.blockID, skip = a.blockID, skip-1
				}
			}
		})
		if r.Seq == 0 {
			continue
		}
		r.From = c.now()
		got := n.fetch(r.blockID)
		r.To, r.Status, r.BodyHash = c.now(), got.status, digest(got.body)
		c.edit(func(rec *record) { rec.Reads = append(rec.Reads, r) })
	}
}

// load starts the steady producers, voters and readers.
func (c *cluster) load() (stop func()) {
	ctx, cancel := context.WithCancel(c.ctx)
	var wg sync.WaitGroup
	for _, i := range steady {
		wg.Go(func() { c.nodes[i].produce(ctx) })
	}
	for _, n := range c.nodes {
		wg.Go(func() { n.browse(ctx) })
	}
	for _, i := range voters {
		wg.Go(func() {
			for turn := 0; pause(ctx, 150); turn++ {
				c.nodes[i].vote(1 + turn%2*4)
			}
		})
	}
	return func() {
		cancel()
		wg.Wait()
	}
}
