package chain_test

import (
	"errors"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/judge"
	"github.com/larkcast/larkcast/internal/proto/signer"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
)

// failedOver has a primary that saved a block while it was cut off, and a standby whose block of that number is confirmed.
// Node 2 can sign with the key too. The partition has yet to heal.
func failedOver(t *testing.T, label string) (w *world, primary, standby *node, failed *chain.Progress, confirmed chain.Request) {
	w, primary, standby = sharedKey(t)
	w.nodes[2].signers = standby.signers
	w.nodes[2].restart(nil)
	w.ready(w.nodes...)
	for _, n := range w.nodes[1:] {
		n.Validate = rejectBad
	}
	w.isolate(primary.index)
	confirmed = chain.Request{Producer: primary.key, Seq: 2, Body: w.body(100)}
	w.confirm(standby.submit(confirmed))
	w.run(time.Second)
	failed = primary.submit(chain.Request{Label: label, Body: w.body(100)})
	return w, primary, standby, failed, confirmed
}

func TestAPrimaryGoesOnRightAfterAHeal(t *testing.T) {
	t.Parallel()
	w, primary, _, failed, confirmed := failedOver(t, "")
	w.isolate()
	w.confirm(failed)
	w.wantOnEveryStream(crypto.Sum(confirmed.Body), primary.publish(100).Hash)
}

func TestASecondStandbyGoesOnAfterAFork(t *testing.T) {
	t.Parallel()
	w, primary, _, failed, confirmed := failedOver(t, "")
	w.isolate()
	w.spread(failed.Header)
	w.wantOnEveryStream(crypto.Sum(confirmed.Body), w.confirm(w.nodes[2].submit(chain.Request{Producer: primary.key, Body: w.body(100)})).Hash)
}

func TestTheRepeatOfAConfirmedPublishSucceedsThoughARivalHasComeSince(t *testing.T) {
	t.Parallel()
	w, primary, standby, failed, confirmed := failedOver(t, "")
	w.confirm(standby.submit(chain.Request{Producer: primary.key, Body: w.body(100)}))
	w.isolate()
	w.spread(failed.Header)
	w.confirm(standby.submit(confirmed))
}

func TestAKeyGoesOnAboveItsRejectedSibling(t *testing.T) {
	t.Parallel()
	w, primary, _, _, confirmed := failedOver(t, "bad")
	third := primary.answer(w.body(100), 0)
	w.isolate()
	w.confirm(third)
	primary.wantGoneOn(confirmed)
}

func TestAReplacementThatIsNotTakenBesideItsOriginalCanBeReplaced(t *testing.T) {
	t.Parallel()
	for _, verdict := range []judge.Verdict{judge.Reject, judge.NotYet} {
		for _, first := range []string{"", "bad"} {
			w, producer := judgedWorld(t, 5)
			for _, n := range w.nodes[1:] {
				n.alter = withoutReceipts
				n.Validate = func(h *block.Header) judge.Verdict { return map[string]judge.Verdict{"bad": verdict}[h.Label] }
			}
			seq := producer.submit(chain.Request{Label: first, Body: w.body(100)}).Header.Seq
			w.run(time.Second)
			producer.submit(chain.Request{Seq: seq, Label: "bad", Body: w.body(100), Replace: true})
			for _, n := range w.nodes[1:] {
				n.alter = nil
			}
			w.until(20*time.Second, "the status names the replacement", func() bool { return len(producer.Status().Objected) > 0 })
			w.confirm(producer.replace(seq))
			w.run(5 * time.Second)
			if declined := w.nodes[1].Status().Declined; len(declined) > 0 {
				t.Errorf("a stream is said to wait at block %d, which it has passed", declined[0].Header.Seq)
			}
		}
	}
}

func TestABlockThatIsConfirmedWhileItIsBeingReplacedIsDeliveredToo(t *testing.T) {
	t.Parallel()
	for name, slow := range map[string]func(*node){
		"a slow signer": func(n *node) { n.signing = 4 * time.Second },
		"a slow disk":   func(n *node) { n.sync = 4 * time.Second },
	} {
		t.Run(name, func(t *testing.T) {
			w := idleWorld(t, 5, 1)
			producer := w.nodes[0]
			outside, err := signer.New(&remote{PrivateKey: producer.private})
			if err != nil {
				t.Fatal(err)
			}
			producer.signers = []signer.Signer{outside}
			for _, n := range w.nodes {
				n.start()
				n.alter = withoutReceipts
			}
			w.ready(w.nodes...)
			original := producer.answer(w.body(100), 0)
			w.spread(original.Header)
			slow(producer)
			w.clock.After(time.Second, func() {
				for _, n := range w.nodes {
					n.alter = nil
				}
			})
			replacement := producer.replace(1)
			w.wantOnEveryStream(w.confirm(original).Hash, w.confirmBeside(replacement, original.Header).Hash)
		})
	}
}

func TestAStandbyReplacesABlockThatIsRejected(t *testing.T) {
	t.Parallel()
	for name, withoutJudge := range map[string]int{"but held by itself": 1, "but held by a plain relay": 2} {
		t.Run(name, func(t *testing.T) {
			w, primary, standby := sharedKey(t)
			for _, n := range w.nodes[1:] {
				if n.index != withoutJudge {
					n.Validate = rejectBad
				}
			}
			bad := primary.publishBad().Header
			w.run(3 * time.Second)
			primary.kill()
			w.until(20*time.Second, "the standby knows of the block", func() bool { return standby.holds(bad) || len(standby.Status().Objected) > 0 })
			w.confirm(standby.submit(chain.Request{Producer: primary.key, Seq: bad.Seq, Body: w.body(100), Replace: true}))
		})
	}
}

func TestAKeyNamesItsReplacementThoughItNoLongerHoldsThatNumber(t *testing.T) {
	t.Parallel()
	for _, lostDisk := range []bool{false, true} {
		w := newWorld(t, 5, 1)
		producer := w.nodes[0]
		for _, n := range w.nodes {
			n.alter = withoutReceipts
		}
		w.spread(producer.answer(w.body(100), 0).Header)
		pending := producer.replace(1)
		for _, n := range w.nodes {
			n.alter = nil
		}
		replacement := w.confirm(pending)
		w.seed = w.nodes[1]
		if lostDisk {
			producer.restartAt(memfs.New(), positionOf(replacement))
		} else {
			w.run(retention + time.Minute)
			producer.restart(nil)
		}
		w.ready(producer)
		if next := producer.publish(100); next.Prev != replacement.Hash {
			t.Errorf("with a lost disk %v, the next block does not name the replacement", lostDisk)
		}
	}
}

func TestAStandbyBehindASentryReplacesABlockThatIsRejected(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 7, 1)
	primary, standby, sentry := w.nodes[0], w.nodes[6], w.nodes[5]
	standby.signers = []signer.Signer{signer.Of(primary.private)}
	standby.sentry, standby.nat = sentry, true
	w.parted = func(a, b int) bool { return max(a, b) == standby.index && min(a, b) != sentry.index }
	for _, n := range w.nodes {
		n.start()
		n.Validate = deferLabel("bad")
	}
	w.ready(w.nodes...)
	bad := primary.publishBad().Header
	w.spread(primary.answer(w.body(100), 0).Header)
	next := standby.submit(chain.Request{Producer: primary.key, Body: w.body(100)})
	w.until(30*time.Second, "its status names the block", func() bool { return len(standby.Status().Objected) > 0 })
	w.confirm(standby.submit(chain.Request{Producer: primary.key, Seq: bad.Seq, Body: w.body(100), Replace: true}))
	w.confirm(next)
}

// hiddenPrimaryWithStandby has seven ready nodes. The primary is behind a sentry, and the standby has its key too.
func hiddenPrimaryWithStandby(t *testing.T) (w *world, primary, sentry, standby *node) {
	w = idleWorld(t, 7, 1)
	primary, sentry, standby = w.nodes[0], w.nodes[1], w.nodes[2]
	standby.signers = []signer.Signer{signer.Of(primary.private)}
	primary.sentry, primary.nat = sentry, true
	w.walled = func(a, b int) bool { return min(a, b) == primary.index && max(a, b) != sentry.index }
	w.isolate()
	for _, n := range append(w.nodes[1:], primary) {
		n.start()
	}
	w.ready(w.nodes...)
	return w, primary, sentry, standby
}

func TestAPrimaryThatWasCutOffWithItsSentryGoesOn(t *testing.T) {
	t.Parallel()
	w, primary, sentry, standby := hiddenPrimaryWithStandby(t)
	w.isolate(primary.index, sentry.index)
	confirmed := w.confirm(standby.submit(chain.Request{Producer: primary.key, Body: w.body(100)}))
	failed := primary.answer(w.body(100), 0).Header
	w.run(2 * time.Second)
	w.isolate()
	w.spread(confirmed, failed)
	w.wantOnEveryStream(confirmed.Hash, primary.publish(100).Hash)
}

func TestAStandbyGoesOnPastABlockThatStaysDeferred(t *testing.T) {
	t.Parallel()
	for _, replacer := range []int{0, 1} {
		w, primary, standby := sharedKey(t)
		for _, n := range w.nodes[1:] {
			n.Validate = func(h *block.Header) judge.Verdict { return map[string]judge.Verdict{"bad": judge.NotYet}[h.Label] }
		}
		bad, n := primary.publishBad().Header, w.nodes[replacer]
		w.until(40*time.Second, "the status names the block", func() bool { return len(n.Status().Objected) > 0 })
		w.confirm(n.submit(chain.Request{Producer: primary.key, Seq: bad.Seq, Body: w.body(100), Replace: true}))
		w.spread(primary.publish(100))
		w.confirm(standby.submit(chain.Request{Producer: primary.key, Body: w.body(100)}))
	}
}

func TestADraftThatRunsOutOfPatienceWhilePeersAreAskedIsNotReady(t *testing.T) {
	t.Parallel()
	w, primary, standby := sharedKey(t)
	w.nodes[6].kill()
	w.spread(primary.publish(100))
	p := standby.submit(chain.Request{Producer: primary.key, Body: w.body(100), Patience: 100 * time.Millisecond})
	if !errors.Is(p.Err, chain.ErrNotReady) {
		t.Errorf("the publish gave %+v", p)
	}
}

func TestAPrimaryThatDefersTheConfirmedBlockGoesOn(t *testing.T) {
	t.Parallel()
	w, primary, _, failed, confirmed := failedOver(t, "")
	primary.Validate = func(*block.Header) judge.Verdict { return judge.NotYet }
	w.isolate()
	w.confirm(failed)
	w.wantOnStreams(w.nodes[1:], crypto.Sum(confirmed.Body), primary.publish(100).Hash)
}

func deferLabel(label string) func(*block.Header) judge.Verdict {
	return func(h *block.Header) judge.Verdict { return map[string]judge.Verdict{label: judge.NotYet}[h.Label] }
}

func TestAReplacementNamesItsPredecessorThoughTheNodeDefersThat(t *testing.T) {
	t.Parallel()
	w, primary, standby := sharedKey(t)
	for _, n := range w.nodes[2:] {
		n.Validate = rejectBad
	}
	standby.Validate = deferLabel("")
	before := primary.publish(100)
	bad := standby.submit(chain.Request{Producer: primary.key, Label: "bad", Body: w.body(100)}).Header
	standby.turn(standby.ForceReady)
	p := standby.submit(chain.Request{Producer: primary.key, Seq: bad.Seq, Body: w.body(100), Replace: true})
	if p.Header == nil || p.Header.Prev != before.Hash {
		t.Errorf("the replacement does not name its predecessor: %+v", p)
	}
}

func TestAConfirmedBlockIsDeliveredThoughItIsReplacedOnASentrysObjection(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 7, 1)
	primary, standby, sentry := w.nodes[0], w.nodes[6], w.nodes[5]
	standby.signers = []signer.Signer{signer.Of(primary.private)}
	standby.sentry, standby.nat = sentry, true
	w.walled = func(a, b int) bool { return max(a, b) == standby.index && min(a, b) != sentry.index }
	w.isolate()
	for _, n := range w.nodes {
		n.start()
	}
	w.ready(w.nodes...)
	sentry.Validate = rejectBad
	confirmed := w.confirm(primary.publishBad())
	later := primary.publish(100)
	w.until(10*time.Second, "the standby has the later block", func() bool { return standby.holds(later) })
	standby.submit(chain.Request{Producer: primary.key, Seq: 99, Body: w.body(100)}) // so that it has found its place
	w.isolate(standby.index, sentry.index)
	next := standby.submit(chain.Request{Producer: primary.key, Body: w.body(100)})
	w.run(5 * time.Second)
	w.isolate()
	w.confirm(next)
	w.run(15 * time.Second)
	replacement := w.confirm(standby.submit(chain.Request{Producer: primary.key, Seq: confirmed.Seq, Body: w.body(100), Replace: true}))
	w.wantOnEveryStream(confirmed.Hash, replacement.Hash, next.Header.Hash)
}

func TestAConfirmedBlockIsDeliveredThoughItIsReplacedForItsRejectedSibling(t *testing.T) {
	t.Parallel()
	w, primary, standby := sharedKey(t)
	for _, n := range w.nodes[1:] {
		n.Validate = rejectBad
	}
	w.isolate(primary.index, 2)
	primary.publishBad()
	w.until(10*time.Second, "a peer objects", func() bool { return len(primary.Status().Objected) > 0 })
	confirmed := w.confirm(standby.submit(chain.Request{Producer: primary.key, Body: w.body(100)}))
	w.isolate()
	w.spread(confirmed)
	primary.publishBad()
	w.wantOnEveryStream(confirmed.Hash, w.confirmBeside(primary.replace(confirmed.Seq), confirmed).Hash)
}

func TestARepeatThatWaitsWhenASiblingComesSucceeds(t *testing.T) {
	t.Parallel()
	w, _, standby, failed, confirmed := failedOver(t, "")
	for _, n := range w.nodes {
		n.alter = withoutReceipts
	}
	repeat := standby.submit(confirmed)
	w.isolate()
	w.spread(failed.Header)
	w.alterAll(nil)
	w.confirmBeside(repeat, failed.Header)
}

func TestAStandbyReplacesABlockThatItsOnlySentryLetsNoFurther(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 7, 1)
	primary, sentry, standby := w.nodes[0], w.nodes[5], w.nodes[6]
	standby.signers = []signer.Signer{signer.Of(primary.private)}
	for _, n := range []*node{primary, standby} {
		n.sentry, n.nat = sentry, true
	}
	w.parted = func(a, b int) bool {
		return (w.nodes[a].sentry != nil || w.nodes[b].sentry != nil) && a != sentry.index && b != sentry.index
	}
	for _, n := range append(w.nodes[1:], primary) {
		n.start()
		n.Validate = deferLabel("bad")
	}
	w.ready(w.nodes...)
	for _, n := range w.nodes[1:5] {
		n.alter = func(m wire.Message) wire.Message {
			if m.Type() == wire.TypeObjection { // they were never pushed the block
				return nil
			}
			return m
		}
	}
	bad := primary.publishBad().Header
	later := primary.answer(w.body(100), 0).Header
	w.until(10*time.Second, "the standby has the later block", func() bool { return standby.holds(later) })
	standby.submit(chain.Request{Producer: primary.key, Body: w.body(100)})
	w.until(30*time.Second, "its status names the block", func() bool { return len(standby.Status().Objected) > 0 })
	w.confirm(standby.submit(chain.Request{Producer: primary.key, Seq: bad.Seq, Body: w.body(100), Replace: true}))
}

func TestAKeyGoesOnAfterARejectedReplacementIsReplacedByItsOwnBytes(t *testing.T) {
	t.Parallel()
	w, producer := judgedWorld(t, 5)
	w.deferBad()
	first := producer.publishBad().Header.Seq
	producer.publishBad()
	body := w.body(100)
	producer.submit(chain.Request{Seq: first + 1, Label: "bad", Body: body, Replace: true})
	later := producer.answer(w.body(100), 0)
	w.confirm(producer.replace(first))
	w.run(5 * time.Second)
	w.confirm(producer.submit(chain.Request{Seq: first + 1, Body: body, Replace: true}))
	w.confirm(later)
}

func TestABlockThatWasConfirmedThroughAStandbyIsDeliveredBesideItsSibling(t *testing.T) {
	t.Parallel()
	w, primary, standby := sharedKey(t)
	third := w.nodes[2]
	third.signers = standby.signers
	third.restart(nil)
	w.ready(w.nodes...)
	w.parted = func(a, b int) bool { return min(a, b) == primary.index || a == third.index || b == third.index }
	rivalBody := w.body(100)
	rival := third.submit(chain.Request{Producer: primary.key, Body: rivalBody}).Header
	confirmed := chain.Request{Producer: primary.key, Seq: 2, Body: w.body(100)}
	own := primary.submit(confirmed).Header
	standby.push(own, confirmed.Body)
	w.run(time.Second)
	w.confirm(standby.submit(confirmed))
	primary.push(rival, rivalBody)
	w.run(time.Second)
	w.isolate()
	w.spread(own, rival)
	w.ready(primary)
	primary.wantGoneOn(confirmed)
}

func TestAConfirmedSiblingSpreadsWhileItsReplicasAreDown(t *testing.T) {
	t.Parallel()
	w, primary, standby := sharedKey(t)
	w.network.Confirmations = 2
	replicas, others := w.nodes[2:4], w.nodes[4:]
	w.parted = func(a, b int) bool { return min(a, b) == primary.index || min(a, b) < 4 && max(a, b) >= 4 }
	failed := chain.Request{Seq: 2, Body: w.body(100)}
	own := primary.submit(failed).Header
	for _, n := range others {
		n.push(own, failed.Body)
	}
	confirmed := chain.Request{Producer: primary.key, Seq: 2, Body: w.body(100)}
	rival := w.confirm(standby.submit(confirmed))
	for _, n := range replicas {
		n.kill()
	}
	primary.push(rival, confirmed.Body)
	w.run(time.Second)
	w.isolate()
	w.run(5 * time.Second)
	primary.wantGoneOn(confirmed)
}

func TestColdStandby_ReportsALostBlockThatItHasPassed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 1)
	primary, standby := w.nodes[0], w.nodes[1]
	w.spread(primary.publish(100))
	for _, n := range w.nodes[1:] {
		n.Validate = deferLabel("bad")
	}
	primary.submit(chain.Request{Label: "bad", Body: w.body(100)})
	w.spread(primary.answer(w.body(100), 0).Header)
	primary.kill()
	for _, n := range w.nodes[1:] {
		n.Validate = rejectBad
	}
	w.run(3 * time.Second)
	standby.signers = []signer.Signer{signer.Of(primary.private)}
	standby.restart(nil)
	w.ready(standby)
	next := standby.submit(chain.Request{Producer: primary.key, Body: w.body(100)})
	w.until(time.Minute, "block 2 is called lost", func() bool { lost := standby.Lost(primary.key); return lost != nil && lost.Seq == 2 })
	w.confirm(standby.submit(chain.Request{Producer: primary.key, Seq: 2, Replace: true, Body: w.body(100)}))
	w.confirm(next)
}

func TestStandby_GoesOnAfterARecoveryByCheckpoint(t *testing.T) {
	t.Parallel()
	w, primary, standby := sharedKey(t)
	last := primary.publish(100)
	for _, n := range w.nodes {
		n.kill()
	}
	w.run(time.Second)
	for _, n := range w.nodes {
		n.disk, n.checkpoint = memfs.New(), []store.Position{{Producer: last.Producer, Seq: last.Seq, Hash: last.Hash}}
		n.start()
	}
	w.ready(w.nodes...)
	w.spread(w.confirm(primary.offer(w.body(100), last.Seq+1)), primary.publish(100))
	primary.kill()
	w.confirm(standby.submit(chain.Request{Producer: primary.key, Body: w.body(100)}))
}
