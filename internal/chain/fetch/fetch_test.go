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

// holder is how a peer answers for one chunk: with these bytes, or with silence if they are nil.
type holder func(index int, data []byte) []byte

func honest(_ int, data []byte) []byte { return data }
func mute(int, []byte) []byte          { return nil }

// subtle alters one chunk in fifty.
func subtle(index int, data []byte) []byte {
	if index%50 == 0 {
		return bytes.Repeat([]byte{1}, len(data))
	}
	return data
}

// rig is a fetcher with one block to fetch. It is its own uplink and its own empty table.
type rig struct {
	uplink.Sender
	peer.Table
	env     *env.Env
	fetcher *fetch.Fetcher
	target  *fetch.Target
	body    []byte
	peers   []*peer.Peer
	holders []holder
	// delay is how long a peer takes to answer a request that is sent now.
	delay   func(*peer.Peer) time.Duration
	began   env.Time
	asked   int
	outcome string
}

// run fetches a block of a given age from holders, and returns once that has ended.
func run(t *testing.T, age time.Duration, yield bool, holders ...holder) *rig {
	t.Helper()
	return newRig(age, yield, holders...).fetch(t, spread.Collection{})
}

func newRig(age time.Duration, yield bool, holders ...holder) *rig {
	r := &rig{body: make([]byte, 600*block.MaxShred-7), holders: holders, began: time.Hour}
	r.delay = func(*peer.Peer) time.Duration { return 50 * time.Millisecond }
	r.env = env.New([32]byte{}, r.began, time.Time{}, slog.New(slog.DiscardHandler), func(job env.Job) {
		job.Run()
		r.env.After(time.Millisecond, job.Done)
	})
	_, _ = r.env.Entropy.Read(r.body)
	r.fetcher = fetch.New(fetch.Config{
		Env: r.env, Suite: suite.Real(), Table: r, Uplink: r, Yield: func() bool { return yield },
		Fetched: func(_ *fetch.Target, body []byte) {
			r.outcome = map[bool]string{true: "fetched", false: "wrong"}[bytes.Equal(body, r.body)]
		},
		Failed: func(_ *fetch.Target, refuted bool) {
			r.outcome = map[bool]string{true: "refuted", false: "cut off"}[refuted]
		},
	})
	h := &block.Header{Seq: 1, Hash: suite.Real().Sum(r.body), Size: uint32(len(r.body)), Beta: 3}
	r.target = &fetch.Target{Header: h, Ref: h.Ref(), Born: r.env.Now() - age}
	for range holders {
		r.peers = append(r.peers, &peer.Peer{Key: ident.Key{1, byte(len(r.peers))}})
		r.target.Offer(r.peers[len(r.peers)-1], r.env)
	}
	return r
}

// fetch returns once the transfer has ended, which builds on what a push has brought.
func (r *rig) fetch(t *testing.T, pushed spread.Collection) *rig {
	t.Helper()
	for r.fetcher.Start(r.target, pushed); r.outcome == ""; r.env.FireTimers() {
		if r.env.SetClock(r.env.Deadline(), time.Time{}); r.took() > time.Minute {
			t.Fatal("the transfer never ended")
		}
	}
	return r
}

func (r *rig) took() time.Duration { return r.env.Now() - r.began }

func (r *rig) Within(ident.Subtree) []*peer.Peer { return nil }
func (r *rig) Rates() (up, down float64)         { return 1e7, 1e7 }

func (r *rig) Send(to *peer.Peer, _ wire.Class, m wire.Message) bool {
	answer := r.holders[slices.Index(r.peers, to)]
	r.env.After(r.delay(to), func() {
		if answer == nil {
			return
		}
		to.Heard = r.env.Now()
		for _, span := range m.(*wire.Pull).Ranges {
			for i := int(span.First); i < int(span.First+span.Count); i++ {
				r.asked++
				if data := answer(i, r.target.Header.Layout().DataShred(r.body, i)); data != nil {
					r.fetcher.Chunk(to, &wire.Chunk{Block: r.target.Ref, Index: uint16(i), Data: data})
				}
			}
		}
	})
	return true
}

func TestEachChunkIsAskedForOnceAndAgainOnlyIfItWasLost(t *testing.T) {
	lost := map[int]bool{}
	lossy := func(index int, data []byte) []byte {
		if index%20 == 3 && !lost[index] {
			lost[index] = true
			return nil
		}
		return data
	}
	if r := run(t, 0, false, lossy, lossy, lossy); r.outcome != "fetched" || r.asked != 600+len(lost) {
		t.Errorf("%s after asking for %d chunks, of which %d were lost", r.outcome, r.asked, len(lost))
	}
}

func TestOnlyWhatAPushLeftMissingIsFetchedUnlessItsShredsWereWrong(t *testing.T) {
	for wrong, want := range map[bool]int{false: 10, true: 610} {
		r := newRig(0, false, honest)
		shreds := slices.Clone(suite.Real().Encode(r.body, 3).Shreds[:900])
		if clear(shreds[:310]); wrong {
			shreds[700] = make([]byte, block.MaxShred)
		}
		r.fetch(t, spread.Collection{Shreds: shreds})
		if r.outcome != "fetched" || r.asked != want || r.peers[0].Shunned(r.env.Now()) {
			t.Errorf("%s after asking for %d chunks, not %d", r.outcome, r.asked, want)
		}
	}
}

func TestCatchUpGoesOnDuringAnEndlessPush(t *testing.T) {
	if r := run(t, time.Minute, true, honest); r.outcome != "fetched" {
		t.Error(r.outcome)
	}
}

func TestOnlyThePeerThatAlteredBytesIsBlamed(t *testing.T) {
	r := run(t, 0, false, subtle, honest, mute, honest)
	for i, p := range r.peers {
		if shunned := p.Shunned(r.env.Now()); r.outcome != "fetched" || shunned != (i == 0) {
			t.Errorf("%s, and peer %d is shunned: %v", r.outcome, i, shunned)
		}
	}
}

func TestAFailureIsAHoldersFaultOnlyIfItWasInTouch(t *testing.T) {
	for want, h := range map[string]holder{"refuted": mute, "cut off": nil} {
		if r := run(t, 0, false, h, h); r.outcome != want {
			t.Errorf("got %s, want %s", r.outcome, want)
		}
	}
	if r := run(t, 0, false, subtle); r.outcome != "refuted" {
		t.Errorf("a lone liar: %s", r.outcome)
	}
}

func TestTheWaitForTheEndOfALiveRequestDoesNotGrowWithWhatHasArrived(t *testing.T) {
	// doneAt returns the virtual time at which a fetch ends whose chunks from first on are lost once.
	doneAt := func(first int) env.Time {
		lost := false
		return run(t, 0, false, func(index int, data []byte) []byte {
			if index >= first && !lost {
				lost = index == 599
				return nil
			}
			return data
		}).env.Now()
	}
	if one, four := doneAt(599), doneAt(596); one > four {
		t.Errorf("losing one chunk cost %v more than losing four", one-four)
	}
}
