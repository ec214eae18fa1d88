package votes

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/judge"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// caller casts votes, and records what it is told of them.
type caller struct {
	accepted       int
	held, doubtful []string
}

func (c *caller) cast(n *node, data string) {
	n.do(func() {
		n.AwaitCredit(MaxWait, Terms{}, func() {
			vote, err := n.Draft(n.self, []byte(data), Terms{})
			if err != nil {
				return
			}
			vote.Sig = n.w.suite.Sign(n.key, vote.AppendSigned(nil, n.voterSet.domain))
			if n.Cast(vote, Terms{}) != nil {
				return
			}
			c.accepted++
			n.AwaitReceipt(vote, func(held bool) {
				if held {
					c.held = append(c.held, data)
				} else {
					c.doubtful = append(c.doubtful, data)
				}
			})
		})
	})
}

func (c *caller) castFor(n *node, rate int, d time.Duration) {
	for range int(float64(rate) * d.Seconds()) {
		c.cast(n, n.w.ballot(128))
		n.w.run(time.Second / time.Duration(rate))
	}
}

func TestEveryVoteOnASoundNetworkGetsItsReceipt(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for name, c := range map[string]struct {
		nodes, depth, rate, sentries int
	}{
		"two nodes":                {nodes: 2, rate: 10},
		"a neighbourhood":          {nodes: 8, rate: 150},
		"cells":                    {nodes: 40, depth: 2, rate: 20},
		"gathered":                 {nodes: 40, depth: 2, rate: 1000},
		"loud":                     {nodes: 4, rate: 5000},
		"behind sentries":          {nodes: 6, rate: 100, sentries: 2},
		"loud behind sentries":     {nodes: 6, rate: 2000, sentries: 2},
		"behind sentries in cells": {nodes: 40, depth: 2, rate: 1000, sentries: 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, c.nodes, c.depth, func(w *world) { w.Loss = 0.01 })
			if c.sentries > 0 {
				w.nodes[0].hideBehind(w.nodes[1 : 1+c.sentries])
			}
			var calls caller
			calls.castFor(w.nodes[0], c.rate, 4*time.Second)
			w.run(2 * time.Second)
			if len(calls.held) != 4*c.rate || len(w.nodes[0].relay.outbox.receipts.order) > 0 {
				t.Errorf("%d of %d votes have receipts", len(calls.held), 4*c.rate)
			}
		})
	}
}

// The voter's link fails, and then it dies for good. No survivor can know of the votes that it took in between.
func TestAVoteWithAReceiptOutlivesItsVoter(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 0)
	voter := w.nodes[0]
	var calls caller
	calls.castFor(voter, 20, time.Second)
	w.part(w.nodes[:1])
	calls.castFor(voter, 20, time.Second/2)
	voter.Paused = true
	w.run(Window)
	w.expect(w.nodes[1:], calls.held, 1)
	if calls.accepted != 30 || len(calls.held) < 15 {
		t.Errorf("%d of %d votes have receipts", len(calls.held), calls.accepted)
	}
}

func TestAVoteThatAFallenUplinkLosesGetsNoReceipt(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 0)
	voter := w.nodes[0]
	var calls caller
	calls.castFor(voter, 2000, time.Second)
	voter.filter = func(m wire.Message) wire.Message {
		if w.rand.IntN(20) > 0 {
			return nil
		}
		return m
	}
	calls.castFor(voter, 2000, time.Second)
	w.run(2 * Window)
	for _, data := range calls.held {
		holders := 0
		for _, n := range w.nodes[1:] {
			holders += n.got[data]
		}
		if holders == 0 {
			t.Fatal("a vote has a receipt, and no peer has it")
		}
	}
	if len(calls.doubtful) == 0 || len(calls.held)+len(calls.doubtful) != calls.accepted {
		t.Errorf("of %d votes, %d have receipts and %d were reported to have none", calls.accepted, len(calls.held), len(calls.doubtful))
	}
}

func TestAVoteThatPeersAckAndThenRejectGetsNoReceipt(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 0, func(w *world) {
		for _, n := range w.nodes {
			n.judge = func(v *wire.Vote) judge.Verdict {
				if string(v.Data) == "junk" {
					return judge.Reject
				}
				return judge.Accept
			}
		}
	})
	var calls caller
	calls.cast(w.nodes[0], "junk")
	calls.cast(w.nodes[0], "aye")
	w.run(2 * Window)
	if strings.Join(calls.held, ",") != "aye" || strings.Join(calls.doubtful, ",") != "junk" {
		t.Errorf("%q have receipts, and %q have none", calls.held, calls.doubtful)
	}
}

func TestASentryGivesAReceiptOnlyOnceAContactHoldsTheVote(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 0)
	validator, sentry := w.nodes[0], w.nodes[1]
	validator.hideBehind(w.nodes[1:2])
	var sound, cut caller
	sound.castFor(validator, 20, time.Second)
	w.run(time.Second)
	sentry.cutUpstream(validator)
	sentry.unready = false // its chain has yet to notice
	cut.castFor(validator, 20, time.Second)
	w.run(Window + time.Second)
	if len(sound.held) != 20 || len(cut.doubtful) != 20 {
		t.Errorf("of 20 votes each, %d got receipts before the cut, and %d were denied one after it", len(sound.held), len(cut.doubtful))
	}
}

func TestSentriesThatAreCutOffTogetherGiveNoReceipts(t *testing.T) {
	t.Parallel()
	for name, then := range map[string]func(validator *node, sentries []*node){
		"with their contacts": func(*node, []*node) {},
		"with no contact but each other": func(_ *node, sentries []*node) {
			for i, n := range sentries {
				n.Contacts = []*peer.Peer{n.view[sentries[1-i]]}
			}
		},
		"one of which the validator has lost": func(validator *node, sentries []*node) {
			validator.Contacts, sentries[1].Guarded = []*peer.Peer{validator.view[sentries[0]]}, nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 6, 0)
			validator, inside := w.nodes[0], w.nodes[:3]
			validator.hideBehind(inside[1:])
			var sound, cut, healed caller
			sound.castFor(validator, 20, 2*time.Second)
			w.run(time.Second)
			for _, n := range inside {
				n.reaches = func(other *node) bool { return slices.Contains(inside, other) }
			}
			then(validator, inside[1:])
			cut.castFor(validator, 20, time.Second)
			w.run(Window + time.Second)
			inside[1].reaches, inside[1].Contacts = nil, []*peer.Peer{inside[1].view[w.nodes[3]]}
			w.run(2 * time.Second)
			healed.castFor(validator, 20, time.Second)
			w.run(3 * time.Second)
			if len(sound.held) != 40 || len(cut.doubtful) != 20 || len(healed.held) != 20 {
				t.Errorf("%d of 40 got receipts before the cut, %d of 20 were denied one in it, and %d of 20 got one after it", len(sound.held), len(cut.doubtful), len(healed.held))
			}
		})
	}
}

func TestASentryThatARestartedValidatorHasYetToReachGivesNoReceipt(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 0)
	validator, inside := w.nodes[0], w.nodes[:3]
	validator.remembered = []ident.ID{inside[1].id, inside[2].id}
	validator.start()
	validator.hideBehind(inside[1:2])
	for _, n := range inside {
		n.reaches = func(other *node) bool { return slices.Contains(inside, other) }
	}
	var cut caller
	cut.castFor(validator, 20, time.Second)
	if w.run(Window + time.Second); len(cut.doubtful) != 20 {
		t.Errorf("%d votes got receipts and %d were denied one, though only the sentries hold them", len(cut.held), len(cut.doubtful))
	}
}

func TestSentriesThatHaveAlwaysBeenTheWholeNetworkGiveReceipts(t *testing.T) {
	t.Parallel()
	for sentries := 1; sentries <= 2; sentries++ {
		for _, remembersMore := range []bool{false, true} {
			w := newWorld(t, 1+sentries, 0)
			for _, n := range w.nodes[1:] {
				for _, other := range w.nodes[1:] {
					if other != n {
						n.remembered = append(n.remembered, other.id)
					}
				}
				if remembersMore {
					n.remembered = append(n.remembered, ident.ID{1})
				}
				n.start()
			}
			w.nodes[0].hideBehind(w.nodes[1:])
			var calls caller
			calls.castFor(w.nodes[0], 20, time.Second)
			w.run(Window + time.Second)
			if got := map[bool][]string{false: calls.held, true: calls.doubtful}[remembersMore]; len(got) != 20 {
				t.Errorf("%d sentries that remember another node: %v, gave %d receipts and denied %d", sentries, remembersMore, len(calls.held), len(calls.doubtful))
			}
		}
	}
}

func TestASentryThatHasLostItsContactsGivesNoReceipt(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 0)
	validator, sentry := w.nodes[0], w.nodes[1]
	validator.hideBehind(w.nodes[1:2])
	w.vote(w.nodes[:1], 20, time.Second)
	sentry.cutUpstream(validator)
	sentry.Contacts, sentry.unready = nil, false
	var calls caller
	calls.castFor(validator, 20, time.Second)
	calls.castFor(sentry, 20, time.Second)
	w.run(Window + time.Second)
	if len(calls.doubtful) != 40 {
		t.Errorf("of 40 votes, %d got receipts and %d were denied one", len(calls.held), len(calls.doubtful))
	}
}

// After its restart the sentry fetches the votes from their voter, or from its other private peer.
func TestASentryGivesNoReceiptForVotesThatItFetchedFromAPrivatePeer(t *testing.T) {
	t.Parallel()
	for source := range 2 {
		w := newWorld(t, 6, 0)
		hidden, sentry := w.nodes[:2], w.nodes[2]
		guard := func() {
			for _, n := range hidden {
				n.hideBehind(w.nodes[2:3])
			}
			sentry.Guarded = []*peer.Peer{sentry.view[hidden[0]], sentry.view[hidden[1]]}
			sentry.reaches = func(other *node) bool { return slices.Contains(hidden, other) }
		}
		guard()
		hidden[1-source].filter = func(m wire.Message) wire.Message {
			if source == 0 || m.Type() == wire.TypeVoteBatch { // the voter must still ask
				return nil
			}
			return m
		}
		var calls caller
		calls.castFor(hidden[0], 100, 200*time.Millisecond)
		w.run(200 * time.Millisecond)
		sentry.start()
		guard()
		w.run(Window + time.Second)
		if fetched := sentry.Status().Delivered; fetched != 20 || len(calls.doubtful) != 20 {
			t.Errorf("of 20 votes, %d were fetched from node %d, and %d were denied a receipt", fetched, source, len(calls.doubtful))
		}
	}
}

func TestASentryThatTheValidatorHasNeverMetGivesNoReceipt(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 0)
	validator, inside := w.nodes[0], w.nodes[:3]
	validator.hideBehind(inside[1:2])
	validator.unmet = 1
	var sound, cut caller
	sound.castFor(validator, 20, time.Second)
	w.run(time.Second)
	for _, n := range inside {
		n.reaches = func(other *node) bool { return slices.Contains(inside, other) }
	}
	cut.castFor(validator, 20, time.Second)
	if w.run(Window + time.Second); len(sound.held) != 20 || len(cut.doubtful) != 20 {
		t.Errorf("of 20 votes each, %d got receipts before the cut, and %d were denied one in it", len(sound.held), len(cut.doubtful))
	}
}
