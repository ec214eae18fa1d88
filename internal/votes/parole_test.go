package votes

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/misbehave"
	"github.com/larkcast/larkcast/internal/peer"
	"github.com/larkcast/larkcast/internal/wire"
)

// corrupt has the node alter the votes of others that it sends.
func (n *node) corrupt() {
	filter := misbehave.New(n.self)
	filter.SetCorrupt(true)
	n.filter = func(m wire.Message) wire.Message { return filter.Intercept(nil, m) }
}

func TestVotesPassThroughTheOnlyRelayOnceItStopsCorrupting(t *testing.T) {
	w := newWorld(t, 3, 0)
	voter, relay, n := w.nodes[0], w.nodes[1], w.nodes[2]
	voter.contacts, n.contacts = []*peer.Peer{voter.view[relay]}, []*peer.Peer{n.view[relay]}
	relay.corrupt()
	w.vote(w.nodes[:1], 20, 20*time.Second)
	if !n.view[relay].Shunned(w.clock.Now()) || len(n.got) > 0 {
		t.Fatal("the relay was not found out")
	}
	relay.filter = nil
	cast := w.vote(w.nodes[:1], 20, 2*time.Second)
	w.run(Window)
	w.expect(w.nodes, cast, 1)
}

func TestShunnedPeersTogetherGetFewForgeriesChecked(t *testing.T) {
	w := newWorld(t, 12, 0)
	n, forgers := w.nodes[0], w.nodes[2:]
	w.nodes[1].dead = true
	for _, f := range forgers {
		n.view[f].Forged(w.clock.Now())
		f.filter = func(m wire.Message) wire.Message {
			if _, ok := m.(*wire.VoteTally); ok {
				return &wire.VoteTally{First: uint64(f.wall().Add(-time.Second).UnixMicro()) >> slotBits, Slots: []wire.SlotSum{{Count: 9}}}
			}
			return m
		}
	}
	const tick, lasting = 10 * time.Millisecond, 20 * time.Second
	for range lasting / tick {
		forged := *n.sign("forged", n.wall())
		forged.Voter = w.nodes[1].self
		for _, f := range forgers {
			n.hear(f, batch(&forged))
		}
		w.run(tick)
	}
	most := int((lasting/paroleBar + 1) * (patientWait/tick + 2))
	if got := n.counted("drop_vote_forged"); got == 0 || got > most {
		t.Errorf("%d forgeries were checked, want 1 to %d", got, most)
	}
}
