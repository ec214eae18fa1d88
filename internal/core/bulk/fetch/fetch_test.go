package fetch_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/bulk/fetch"
	"github.com/larkcast/larkcast/internal/core/bulk/serve"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/shred"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func TestBlocksOfAnySizeAndVersionArriveDespiteLoss(t *testing.T) {
	for _, size := range []int{1, block.MaxShred + 1, 70_000, 1_500_000} {
		for _, age := range []time.Duration{0, history} {
			for _, v1 := range []bool{false, true} {
				t.Run(fmt.Sprint(size, age, v1), func(t *testing.T) {
					r, b := newRig(t, 2), newSample(0, 1, size)
					if r.Loss = 0.05; v1 {
						b.Version = block.V1
						b = b.committed(shred.EncodeAs(b.Layout(), b.body))
					}
					holder, n := r.nodes[0], r.nodes[1]
					holder.hold(b, age)
					n.want(b, age, holder)
					n.await(3*time.Second, 1)
					if got, err := n.store.Read(b.Header); err != nil || !bytes.Equal(got, b.body) {
						t.Fatalf("other bytes were saved: %v", err)
					}
					if most := size*5/4 + 2*block.MaxShred; holder.sent > most {
						t.Errorf("%d bytes were sent, want at most %d", holder.sent, most)
					}
				})
			}
		}
	}
}

func TestNodesThatEachHaveAFewStripesCompleteEachOther(t *testing.T) {
	r, b := newRig(t, 6), newSample(0, 1, 300_000)
	for i, n := range r.nodes {
		n.pushed(b, func(stripe int) bool { return stripe%15 == i })
	}
	for _, n := range r.nodes {
		n.await(time.Second, 1)
	}
}

func TestAForgerIsConvictedAtOnceAndAMuteHolderCostsLittleTime(t *testing.T) {
	for name, alter := range map[string]func(wire.Message) wire.Message{
		"shred": func(m wire.Message) wire.Message {
			if c, ok := m.(*wire.Chunk); ok {
				return &wire.Chunk{Block: c.Block, Fragment: c.Fragment, Index: c.Index, Data: make([]byte, len(c.Data))}
			}
			return m
		},
		"proof": func(m wire.Message) wire.Message {
			if p, ok := m.(*wire.Proofs); ok {
				p.Branches[0].Digests = make([]block.Digest, len(p.Branches[0].Digests))
			}
			return m
		},
		"mute": func(wire.Message) wire.Message { return nil },
	} {
		t.Run(name, func(t *testing.T) {
			r, b := newRig(t, 3), newSample(0, 1, 300_000)
			n, liar, honest := r.nodes[0], r.nodes[1], r.nodes[2]
			liar.hold(b, 0)
			honest.hold(b, 0)
			liar.alter = alter
			n.want(b, 0, liar, honest)
			if n.await(400*time.Millisecond, 1); n.faulted(honest) || n.faulted(liar) != (name != "mute") {
				t.Errorf("the honest holder is faulted: %v; the other: %v", n.faulted(honest), n.faulted(liar))
			}
		})
	}
}

// The producer commits to one shred that is not part of the body's encoding.
func TestNobodyIsBlamedForAProducersWrongShred(t *testing.T) {
	for name, valid := range map[string]bool{"data": false, "parity": true} {
		t.Run(name, func(t *testing.T) {
			r, b := newRig(t, 3), newSample(0, 1, 100_000)
			l, shreds, wrong := b.Layout(), slices.Clone(b.coded.Shreds), 0
			if valid {
				wrong = l.Data
			}
			shreds[wrong] = bytes.Repeat([]byte{7}, l.ShredSize)
			b = b.committed(shred.Commit(l, shreds))
			n, holder, relay := r.nodes[0], r.nodes[1], r.nodes[2]
			// A holder has the bytes with the signed hash, however it came by them.
			if err := holder.store.Save(b.Header, b.body, 0, r.env.Now()); err != nil {
				t.Fatal(err)
			}
			relay.pushed(b, func(stripe int) bool { return stripe < 3 })
			n.pushed(b, func(stripe int) bool { return stripe >= l.DataStripes() })
			r.run(time.Minute)
			if saved := len(n.fetched) == 1; saved != valid || saved == (len(n.failed) == 1) {
				t.Errorf("%d saved and %d given up", len(n.fetched), len(n.failed))
			}
			if n.faulted(holder) || n.faulted(relay) {
				t.Error("an honest peer was blamed")
			}
		})
	}
}

func TestALiveBlockPassesCatchUpWhichKeepsTheOrderOfPublishing(t *testing.T) {
	const blocks = 30
	r := newRig(t, 2)
	holder, n := r.nodes[0], r.nodes[1]
	published := map[*block.Header]int{}
	for producer := range 3 { // one producer's headers after another's, as lists bring them
		for i := producer; i < blocks; i += 3 {
			b, age := newSample(byte(producer), uint64(1+i/3), 1_500_000), history-time.Duration(i)*time.Second
			holder.hold(b, age)
			n.want(b, age, holder)
			published[b.Header] = i
		}
	}
	n.await(2*time.Second, 3)
	live := newSample(3, 1, 1_500_000)
	holder.hold(live, 0)
	n.want(live, 0, holder)
	if !r.Drive(600*time.Millisecond, func() bool { return n.store.Has(live.Header) }) {
		t.Error("the live block waited for catch-up")
	}
	n.await(10*time.Second, blocks+1)
	for at, h := range slices.DeleteFunc(n.fetched, func(h *block.Header) bool { return h == live.Header }) {
		if early := published[h] - at; early > 3 {
			t.Errorf("block %d came in place %d", published[h], at)
		}
	}
}

func TestCatchUpDoesNotYieldTheLinkToAPushThatHardlyMoves(t *testing.T) {
	r := newRig(t, 2)
	holder, n := r.nodes[0], r.nodes[1]
	n.pushArrives = true
	blocks := oldBlocks(10, holder)
	for _, b := range blocks {
		n.want(b, history, holder)
	}
	n.await(3*time.Second, len(blocks))
}

func TestABlockThatCanBeOnTimeGoesBeforeOneThatCannot(t *testing.T) {
	r, hopeless, b := newRig(t, 2), newSample(0, 1, 2_600_000), newSample(0, 2, 1_200_000)
	holder, n := r.nodes[0], r.nodes[1]
	n.fetcher.Cap = 2 * wire.Mbit
	holder.hold(hopeless, 0)
	n.want(hopeless, 0, holder)
	r.run(2 * time.Second)
	holder.hold(b, 0)
	n.want(b, 0, holder)
	if !r.Drive(10*time.Second, func() bool { return n.store.Has(b.Header) }) {
		t.Error("both blocks are late")
	}
	n.await(10*time.Second, 2)
}

func TestOneProducersMissingBlocksDoNotHoldUpAnothers(t *testing.T) {
	r := newRig(t, 3)
	n, holder, liar := r.nodes[0], r.nodes[1], r.nodes[2]
	liar.alter = func(wire.Message) wire.Message { return nil }
	for _, age := range []time.Duration{0, history} {
		for seq := range uint64(200) {
			n.want(newSample(byte(age%251), 1+seq, 2000), age, liar)
		}
		b := newSample(255, uint64(1+len(n.fetched)), 300_000)
		holder.hold(b, age/2)
		n.want(b, age/2, holder)
		n.await(time.Second, len(n.fetched)+1)
	}
	if !r.Drive(5*time.Minute, func() bool { return len(n.failed) == 400 }) {
		t.Errorf("only %d were given up", len(n.failed))
	}
}

func TestAHolderSendsAskersElsewhereUntilTheyInsist(t *testing.T) {
	for _, othersServe := range []bool{true, false} {
		r, b := newRig(t, 21), newSample(0, 1, 64_000)
		holder := r.nodes[0]
		holder.hold(b, 0)
		for _, n := range r.nodes[1:] {
			if n.want(b, 0, holder); !othersServe {
				n.alter = func(m wire.Message) wire.Message {
					if m.Type() == wire.TypeOffer {
						return nil
					}
					return m
				}
			}
		}
		for _, n := range r.nodes[1:] {
			n.await(3*time.Second, 1)
		}
		if copies := holder.sent / len(b.body); othersServe != (copies <= int(b.Beta)+1) {
			t.Errorf("others serve: %v; the holder sent %d copies", othersServe, copies)
		}
	}
}

// The holder has restarted, so its budget is far less than its store.
func TestASoleHolderSendsOneCopyWhateverItsBudget(t *testing.T) {
	const blocks = 16
	r := newRig(t, 7)
	holder := r.nodes[0]
	for seq := range uint64(blocks) {
		b := newSample(0, 1+seq, 500_000)
		if err := holder.store.Save(b.Header, b.body, history, r.env.Now()); err != nil {
			t.Fatal(err)
		}
		for _, n := range r.nodes[1:] {
			n.want(b, history, holder)
		}
	}
	for _, n := range r.nodes[1:] {
		n.await(5*time.Second, blocks)
	}
	if most := serve.Start - serve.Reserve + blocks*500_000 + 10*serve.Trickle; holder.sent > most {
		t.Errorf("it sent %d bytes, want at most %d", holder.sent, most)
	}
}

// As when the holder's answers wait behind a push of its own.
func TestAHolderThatStallsForASecondIsNeitherGivenUpOnNorBlamed(t *testing.T) {
	r, b := newRig(t, 2), newSample(0, 1, 16_000_000)
	holder, n := r.nodes[0], r.nodes[1]
	holder.hold(b, history)
	n.want(b, history, holder)
	r.run(550 * time.Millisecond)
	holder.alter = func(wire.Message) wire.Message { return nil }
	r.run(1300 * time.Millisecond)
	holder.alter = nil
	if n.await(4*time.Second, 1); n.faulted(holder) {
		t.Error("it was blamed")
	}
}

// A busy holder keeps every block waiting, while new ones come and earlier ones grow old.
func TestTransfersThatGrowOldDoNotPileUp(t *testing.T) {
	const blocks, most = 300, 64 + 64 // old ones of one producer, and live ones
	r := newRig(t, 2)
	holder, n := r.nodes[0], r.nodes[1]
	holder.alter = func(m wire.Message) wire.Message {
		if chunk, ok := m.(*wire.Chunk); ok {
			return &wire.Lack{Block: chunk.Block, ID: chunk.ID, Why: wire.Busy}
		}
		return nil
	}
	peak := 0
	for seq := range uint64(blocks) {
		b := newSample(0, 1+seq, 100)
		holder.hold(b, 0)
		n.want(b, 0, holder)
		r.run(100 * time.Millisecond)
		peak = max(peak, n.fetcher.Open())
	}
	if peak < most/2 || peak > most {
		t.Errorf("%d blocks were asked for at once", peak)
	}
	holder.alter = nil
	n.await(5*time.Second, blocks-len(n.failed))
}

func TestAPollFindsOutWhetherABlockHasSpread(t *testing.T) {
	for holders, want := range map[int]bool{0: true, 2: true, 8: false} {
		r, b, unspread := newRig(t, 9), newSample(0, 1, 1000), false
		for _, n := range r.nodes[1:][:holders] {
			n.hold(b, 0)
		}
		r.nodes[0].fetcher.Poll(b.Header, fetch.PollSize, func(s serve.Spread) { unspread = !s.Whole })
		if r.run(200 * time.Millisecond); unspread != want {
			t.Errorf("with %d holders it was taken for unspread: %v", holders, unspread)
		}
	}
}

// FuzzHandlers has a third node repeat what two others send, bent by a script, while one fetches from the
// other. A step is which message, to whom, a wait, and two pairs of an offset and a mask.
func FuzzHandlers(f *testing.F) {
	const stepLen = 7
	for i := range byte(24) {
		f.Add([]byte{i, 0, 50, 9 + i, 0xff, 0, 0, i, 1, 50, 9 + i, 1, 0, 0, 3 * i, 0, 9, 11, 0x80, 12 + i, 0x7f, 2 * i, 1, 0, 0, 1, 0, 0})
	}
	blocks := []sample{newSample(0, 1, 40_000), newSample(1, 1, 200_000)}
	f.Fuzz(func(t *testing.T, script []byte) {
		r := newRig(t, 3)
		n, holder, liar := r.nodes[0], r.nodes[1], r.nodes[2]
		var heard [][]byte
		n.alter = func(m wire.Message) wire.Message {
			heard = append(heard, wire.Append(nil, m))
			return m
		}
		holder.alter = n.alter
		for i, b := range blocks {
			holder.hold(b, time.Duration(i)*history)
			n.want(b, time.Duration(i)*history, liar, holder)
		}
		r.run(oneWay)
		for s := script[:min(len(script), 100*stepLen)]; len(s) >= stepLen; s = s[stepLen:] {
			bent := slices.Clone(heard[int(s[0])%len(heard)])
			bent[int(s[3])%len(bent)] ^= s[4]
			bent[int(s[5])%len(bent)] ^= s[6]
			if m, err := new(wire.Parser).Parse(bent); err == nil {
				r.nodes[s[1]%2].receive(liar, m)
			}
			r.run(time.Duration(s[2]) * time.Millisecond / 4)
		}
		if n.await(5*time.Second, len(blocks)); n.faulted(holder) {
			t.Error("the honest holder was blamed")
		}
	})
}
