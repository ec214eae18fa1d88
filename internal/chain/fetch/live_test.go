package fetch

import (
	"log/slog"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/block"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/env/envtest"
	"github.com/larkcast/larkcast/internal/ident"
	"github.com/larkcast/larkcast/internal/peer"
	"github.com/larkcast/larkcast/internal/spread"
	"github.com/larkcast/larkcast/internal/uplink"
	"github.com/larkcast/larkcast/internal/wire"
)

// desk is a fetcher whose requests a test answers by hand.
type desk struct {
	*Fetcher
	uplink.Sender
	peer.Table
	clock    envtest.Clock
	contacts []*peer.Peer
	pulls    []pull
}

type pull struct {
	to *peer.Peer
	*wire.Pull
}

func newDesk() *desk {
	d := &desk{clock: envtest.Clock{Env: env.New([32]byte{}, time.Hour, time.Time{}, slog.New(slog.DiscardHandler), func(env.Job) {})}}
	d.Fetcher = New(Config{Env: d.clock.Env, Table: d, Uplink: d, Yield: func() bool { return false }, Failed: func(*Target, bool) {}})
	return d
}

func (d *desk) Within(ident.Subtree) []*peer.Peer { return d.contacts }
func (d *desk) Depth() int                        { return 0 }
func (d *desk) Rates() (up, down float64)         { return 1e8, 1e8 }

func (d *desk) Send(to *peer.Peer, _ wire.Class, m wire.Message) bool {
	d.pulls = append(d.pulls, pull{to, m.(*wire.Pull)})
	return true
}

func (d *desk) start(chunks int, age time.Duration, holders ...*peer.Peer) *Target {
	h := &block.Header{Seq: uint64(len(d.transfers)), Size: uint32(chunks * block.MaxShred), Beta: 3}
	t := &Target{Header: h, Ref: h.Ref(), Born: d.clock.Now() - age, holders: holders}
	d.Start(t, spread.Collection{})
	return t
}

// asked runs for a time, and returns the requests that were sent meanwhile and the chunks that they name.
func (d *desk) asked(within time.Duration) (pulls []pull, chunks int) {
	d.pulls = nil
	d.clock.Run(within)
	for _, p := range d.pulls {
		for _, r := range p.Ranges {
			chunks += int(r.Count)
		}
	}
	return d.pulls, chunks
}

func (d *desk) send(from *peer.Peer, t *Target, first, end int) {
	for i := first; i < end; i++ {
		d.Chunk(from, &wire.Chunk{Block: t.Ref, Index: uint16(i), Data: make([]byte, block.MaxShred)})
	}
}

func TestTheOldestLiveBlockGoesFirstWheneverItsTransferBegan(t *testing.T) {
	d, p := newDesk(), new(peer.Peer)
	d.start(600, time.Second, p)
	older := d.start(600, 2*time.Second, p)
	if pulls, _ := d.asked(10 * time.Millisecond); pulls[0].Block != older.Ref {
		t.Error("the younger block was asked for first")
	}
}

func TestASilentHolderLeavesItsPartOfALiveWindowToTheOthers(t *testing.T) {
	d, slow, silent := newDesk(), new(peer.Peer), new(peer.Peer)
	d.enlist(slow, d.clock.Now()).window = leastWindow
	s := d.enlist(silent, d.clock.Now())
	s.window, s.failures = leastWindow, 2
	d.start(600, time.Second, slow, silent)
	if _, chunks := d.asked(10 * time.Millisecond); chunks != lossyWindows+leastWindow {
		t.Errorf("%d chunks were asked for", chunks)
	}
}

func TestTheLastChunksOfALiveBlockAreSoonAskedOfAnotherAndEitherMayAnswer(t *testing.T) {
	d, slow, other := newDesk(), new(peer.Peer), new(peer.Peer)
	d.enlist(slow, d.clock.Now()).delay = mostDelay
	target := d.start(2, time.Second, slow)
	d.asked(10 * time.Millisecond)
	target.Offer(other, d.clock.Env)
	if pulls, _ := d.asked(500 * time.Millisecond); len(pulls) != 1 || pulls[0].to != other {
		t.Fatalf("%d requests followed", len(pulls))
	}
	if d.send(slow, target, 0, 2); !d.transfers[0].complete() {
		t.Error("the late answer was dropped")
	}
}

func TestAnOldRequestThatLosesItsLastChunkSoonLeavesTheWindow(t *testing.T) {
	d, p := newDesk(), new(peer.Peer)
	d.enlist(p, d.clock.Now()).window = 2 * mostPiece
	target := d.start(mostPiece, time.Minute, p)
	d.asked(50 * time.Millisecond)
	d.send(p, target, 0, mostPiece-1)
	if _, chunks := d.asked(time.Second); chunks != 1 {
		t.Errorf("%d chunks were asked for again within a second", chunks)
	}
}

func TestAPeerThatFailedBeforeItHadTheBlockIsAskedOnceItClaimsIt(t *testing.T) {
	d, busy, helper := newDesk(), new(peer.Peer), new(peer.Peer)
	d.contacts = []*peer.Peer{helper}
	d.enlist(busy, d.clock.Now()).restUntil = env.Never
	target := d.start(600, CommonAfter, busy)
	if d.asked(2 * time.Second); !d.transfers[0].exhausted(helper, d.clock.Now()) {
		t.Fatal("the silent helper was not given up on")
	}
	target.Offer(helper, d.clock.Env)
	if pulls, _ := d.asked(2 * reviewEvery); len(pulls) == 0 || pulls[0].to != helper {
		t.Error("it was not asked")
	}
}

func TestChunksOfARequestThatWasWronglyTakenForRefusedDoNotLengthenTheTimeouts(t *testing.T) {
	d, p := newDesk(), new(peer.Peer)
	target := d.start(lossyWindows, time.Second, p)
	d.asked(10 * time.Millisecond) // two requests, of which the first is refused
	d.Lack(p, &wire.Lack{Block: target.Ref, Busy: true})
	d.send(p, target, lossyWindows/2, lossyWindows)
	if _, chunks := d.asked(500 * time.Millisecond); chunks != lossyWindows/2 {
		t.Errorf("%d chunks were asked for again", chunks)
	}
}

func TestAfterAPartitionTheProducerAndThoseStillHeardAreAskedFirst(t *testing.T) {
	d, producer := newDesk(), &peer.Peer{Key: ident.Key{1}}
	target := d.start(2, time.Second, new(peer.Peer), producer)
	target.Header.Producer, producer.Heard = producer.Key, d.clock.Now()
	for range 10 * maxHolders {
		target.Offer(new(peer.Peer), d.clock.Env)
	}
	if pulls, _ := d.asked(10 * time.Millisecond); pulls[0].to != producer {
		t.Error("a silent holder was asked")
	}
}

func TestAWindowGrowsAgainOnChunksThatWereRefusedLongAgo(t *testing.T) {
	d, p := newDesk(), new(peer.Peer)
	s := d.enlist(p, d.clock.Now())
	s.window = 600
	target := d.start(600, time.Minute, p)
	pulls, _ := d.asked(50 * time.Millisecond)
	for range pulls {
		d.Lack(p, &wire.Lack{Block: target.Ref, Busy: true})
	}
	s.window, s.restUntil = leastWindow, d.clock.Now()+2*mostDelay
	d.asked(2 * mostDelay)
	for sent := 0; sent < 300; {
		_, chunks := d.asked(reviewEvery)
		chunks = max(chunks, s.flying)
		d.send(p, target, sent, sent+chunks)
		sent += chunks
	}
	if s.window < firstWindow {
		t.Errorf("the window is still %.0f", s.window)
	}
}

func TestARoundTripThatSpannedAPauseDoesNotBecomeATimeout(t *testing.T) {
	d := newDesk()
	d.start(2, time.Minute, &peer.Peer{RTT: 25 * time.Second})
	if pulls, _ := d.asked(3 * mostDelay); len(pulls) < 2 {
		t.Error("the request was not repeated")
	}
}

func TestANodeThatCannotSaveAsksForNothingAsLive(t *testing.T) {
	for _, stuck := range []bool{false, true} {
		d := newDesk()
		d.Stuck = func() bool { return stuck }
		d.start(2, time.Second, new(peer.Peer))
		if pulls, _ := d.asked(10 * time.Millisecond); pulls[0].Live == stuck {
			t.Errorf("stuck: %v; live: %v", stuck, pulls[0].Live)
		}
	}
}

func TestALiveRequestDoesNotWaitAsLongAsCatchUpHas(t *testing.T) {
	d, p := newDesk(), new(peer.Peer)
	d.enlist(p, d.clock.Now()).delay = mostDelay
	d.start(600, time.Second, p)
	d.asked(10 * time.Millisecond)
	if pulls, _ := d.asked(1500 * time.Millisecond); len(pulls) == 0 {
		t.Error("the lost requests were not repeated")
	}
}
