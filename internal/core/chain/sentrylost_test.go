package chain_test

import (
	"errors"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
)

// A sibling fills the number on the validator and on its sentry, so neither has a hole.
func TestAPendingVersionIsNotLostWhileAPeerOfTheSentryHoldsIt(t *testing.T) {
	t.Parallel()
	for _, held := range []bool{true, false} {
		w := sharedSentryWorld(t, 1, 0)
		validator, sentry, holder := w.nodes[0], w.nodes[1], w.nodes[4]
		w.walled = w.parted
		w.isolate(validator.index)
		body, other := w.body(5000), w.body(100)
		p := validator.answer(body, 0)
		sibling := w.sign(0, 1, ident.Hash{}, other)
		for _, n := range w.nodes {
			n.push(sibling, other)
		}
		w.spread(sibling)
		validator.disk.Flip("0000000000000001.seg", 3000)
		if holder.alter, validator.alter = mute, mute; held {
			holder.push(p.Header, body)
		}
		w.isolate()
		if _, err := validator.Store.Read(p.Header); err == nil {
			t.Fatal("the damage was not found")
		}
		w.run(4 * time.Second)
		if _, named := errors.AsType[*chain.LostError](p.Err); named == held || sentry.holds(p.Header) {
			t.Fatalf("a peer of the sentry has it: %v, and its wait ended with %v", held, p.Err)
		}
		if holder.alter = nil; held {
			w.until(time.Minute, "it is confirmed", func() bool { return p.Confirmed })
		}
	}
}

var validatorRestarts = map[string]func(validator, sentry *node){
	"the key has its disk": func(validator, _ *node) { validator.restart(nil) },
	"it has a new one":     func(validator, _ *node) { validator.restart(memfs.New()) },
	"and that checkpoint":  func(validator, sentry *node) { validator.restartAt(memfs.New(), sentry.checkpoint...) },
}

func TestABlockIsLostThoughItsOnlySentrysCheckpointLiesAboveIt(t *testing.T) {
	t.Parallel()
	for name, restart := range validatorRestarts {
		t.Run(name, func(t *testing.T) {
			w := sharedSentryWorld(t, 1, 0)
			validator, sentry := w.nodes[0], w.nodes[1]
			first, body := validator.publish(100), w.body(100)
			w.spread(first)
			validator.kill()
			third := w.sign(0, 3, w.sign(0, 2, first.Hash, w.body(100)).Hash, body)
			sentry.push(third, body)
			w.spread(third)
			sentry.restartAt(memfs.New(), positionOf(third))
			w.ready(sentry)
			restart(validator, sentry)
			w.mendsBlock2(validator)
		})
	}
}

// loseAfterASentrysCheckpoint has a sentry begin above block 2 while all others hold it. Then their disks lose it.
func loseAfterASentrysCheckpoint(t *testing.T) (w *world, validator, sentry *node) {
	w = sharedSentryWorld(t, 1, 0)
	validator, sentry = w.nodes[0], w.nodes[1]
	first, second, third := validator.publish(100), validator.publish(5000), validator.publish(100)
	w.spread(first, second, third)
	sentry.restartAt(memfs.New(), positionOf(third))
	w.ready(sentry)
	if w.run(20 * time.Second); sentry.holds(second) {
		t.Fatal("the checkpoint has not spared the sentry the block")
	}
	for _, n := range append([]*node{validator}, w.nodes[2:]...) {
		n.disk.Flip("0000000000000001.seg", 3000)
		if _, err := n.Store.Read(second); err == nil {
			t.Fatal("the damage was not found")
		}
	}
	return w, validator, sentry
}

func TestABlockThatIsLostAfterItsSentrysCheckpointIsNamed(t *testing.T) {
	t.Parallel()
	w, validator, _ := loseAfterASentrysCheckpoint(t)
	w.mendsBlock2(validator)
}

// The sentry's store bears its checkpoint out, and has nothing else. Only its peers can tell that they wait below it.
func TestASentryThatHoldsOnlyItsCheckpointsBlockSkipsNoLostBlock(t *testing.T) {
	t.Parallel()
	for name, restart := range validatorRestarts {
		t.Run(name, func(t *testing.T) {
			w := sharedSentryWorld(t, 1, 0)
			validator, sentry := w.nodes[0], w.nodes[1]
			first, body := validator.publish(5000), w.body(100)
			w.spread(first)
			validator.kill()
			third := w.sign(0, 3, w.sign(0, 2, first.Hash, w.body(100)).Hash, body)
			sentry.push(third, body)
			w.spread(third)
			w.walled = w.parted
			w.isolate(sentry.index)
			sentry.disk.Flip("0000000000000001.seg", 3000)
			if _, err := sentry.Store.Read(first); err == nil {
				t.Fatal("the damage was not found")
			}
			w.run(2 * time.Second)
			sentry.restartAt(sentry.disk, positionOf(third))
			w.isolate()
			w.ready(sentry)
			if base := sentry.Store.Base(third.Producer); base > 2 {
				t.Errorf("the sentry begins at %d, and its peers wait for block 2", base)
			}
			restart(validator, sentry)
			w.mendsBlock2(validator)
		})
	}
}
