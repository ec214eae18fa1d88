package main

import (
	"context"
	"encoding/binary"
	"encoding/json"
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
		batch, err := json.Marshal(map[string]any{"votes": votes})
		must(err)
		got = n.post("/v1/votes/batch", batch)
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

// hear records a node's vote stream across its restarts.
func (n *node) hear(ctx context.Context) {
	for c := n.c; pause(ctx, 50); {
		h := &hearing{Node: n.index}
		n.listen(ctx, "/v1/events/votes", "", func(m message) bool {
			id := -1
			if len(m.Data) >= 4 {
				id = int(binary.BigEndian.Uint32(m.Data))
			}
			genuine := id >= 0 && slices.Equal(m.Data, c.voteBytes(id))
			c.edit(func(r *record) {
				switch m.Event {
				case "open":
					h.From, h.To = c.now(), forever
					r.Hearings = append(r.Hearings, h)
				case "vote":
					if !genuine || id >= len(r.Casts) || r.Casts[id].Voter != c.byKey[m.Voter] {
						id = -1
					}
					h.Votes = append(h.Votes, id)
				}
			})
			return true
		})
		c.edit(func(*record) { h.To = c.now() })
	}
}

// load starts the steady producers and voters.
func (c *cluster) load() (stop func()) {
	ctx, cancel := context.WithCancel(c.ctx)
	var wg sync.WaitGroup
	for _, i := range steady {
		wg.Go(func() { c.nodes[i].produce(ctx) })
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
