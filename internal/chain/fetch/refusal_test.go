package fetch_test

import (
	"bytes"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/block"
	"github.com/larkcast/larkcast/internal/chain/fetch"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/ident"
	"github.com/larkcast/larkcast/internal/peer"
	"github.com/larkcast/larkcast/internal/spread"
	"github.com/larkcast/larkcast/internal/suite"
	"github.com/larkcast/larkcast/internal/uplink"
	"github.com/larkcast/larkcast/internal/wire"
)

// rationed is a fetcher of old blocks among peers that hold them all, and say busy unless serves agrees.
// The first 12 peers are its neighbours.
type rationed struct {
	uplink.Sender
	peer.Table
	fetcher *fetch.Fetcher
	peers   []*peer.Peer
	headers map[block.Ref]*block.Header
	serves  func(peer int, seq uint64) bool
}

var rationedBody = bytes.Repeat([]byte{7}, 100*block.MaxShred)

// fetchAll returns the virtual time until all blocks are here, which the last claimants peers have claimed.
func (r *rationed) fetchAll(t *testing.T, peers, claimants, blocks int) time.Duration {
	t.Helper()
	e := env.New([32]byte{}, time.Hour, time.Time{}, slog.New(slog.DiscardHandler), nil)
	e.Start = func(job env.Job) { job.Run(); e.After(time.Millisecond, job.Done) }
	for range peers {
		r.peers = append(r.peers, new(peer.Peer))
	}
	r.headers = map[block.Ref]*block.Header{}
	r.fetcher = fetch.New(fetch.Config{
		Env: e, Suite: suite.Real(), Table: r, Uplink: r, Yield: func() bool { return false },
		Fetched: func(*fetch.Target, []byte) { blocks-- },
		Failed:  func(*fetch.Target, bool) { t.Fatal("a block was given up on") },
	})
	for seq := range uint64(blocks) {
		h := &block.Header{Seq: seq, Hash: suite.Real().Sum(rationedBody), Size: uint32(len(rationedBody)), Beta: 3}
		target := &fetch.Target{Header: h, Ref: h.Ref()}
		for _, p := range r.peers[peers-claimants:] {
			target.Offer(p, e)
		}
		r.headers[target.Ref] = h
		r.fetcher.Start(target, spread.Collection{})
	}
	for ; blocks > 0; e.FireTimers() {
		e.SetClock(e.Deadline(), time.Time{})
	}
	return e.Now() - time.Hour
}

func (r *rationed) Rates() (up, down float64) { return 1e7, 1e7 }
func (r *rationed) Depth() int                { return 1 }

func (r *rationed) Within(s ident.Subtree) []*peer.Peer {
	if s.Depth > 0 {
		return r.peers[:min(12, len(r.peers))]
	}
	return r.peers
}

func (r *rationed) Send(to *peer.Peer, _ wire.Class, m wire.Message) bool {
	pull := m.(*wire.Pull)
	h := r.headers[pull.Block]
	r.fetcher.Env.After(50*time.Millisecond, func() {
		if !r.serves(slices.Index(r.peers, to), h.Seq) {
			r.fetcher.Lack(to, &wire.Lack{Block: pull.Block, Busy: true})
			return
		}
		for _, span := range pull.Ranges {
			for i := span.First; i < span.First+span.Count; i++ {
				r.fetcher.Chunk(to, &wire.Chunk{Block: pull.Block, Index: i, Data: h.Layout().DataShred(rationedBody, int(i))})
			}
		}
	})
	return true
}

func TestAPeerThatRefusesOneBlockIsAskedForAnother(t *testing.T) {
	r := rationed{serves: func(peer int, seq uint64) bool { return peer == int(seq%2) }}
	if took := r.fetchAll(t, 2, 2, 8); took > 5*time.Second {
		t.Errorf("it took %v of virtual time", took)
	}
}

func TestHelpersThatRefuseMakeWayForNeighbours(t *testing.T) {
	r := rationed{serves: func(peer int, _ uint64) bool { return peer == 0 }}
	if took := r.fetchAll(t, 1000, 3, 1); took > 5*time.Second {
		t.Errorf("it took %v of virtual time", took)
	}
}
