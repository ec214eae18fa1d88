package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	pubsub "github.com/libp2p/go-libp2p-pubsub"

	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/clock"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

const knownLinks = "../../scenarios/known-links.toml"

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func await(ctx context.Context, t *testing.T, what string, done func() bool) {
	t.Helper()
	for !done() {
		if !clock.Sleep(ctx, 5*time.Millisecond) {
			t.Fatal("gave up waiting for", what)
		}
	}
}

func freeAddresses(t *testing.T, count int) (all []netip.AddrPort) {
	for range count {
		all = append(all, netip.MustParseAddrPort(nodetest.Address(t)))
	}
	return all
}

func TestGossipsubOnLoopbackSatisfiesTheChecker(t *testing.T) {
	for _, changes := range []string{"plain,piece_kb=8,topics=2,parity=0.5,batch=4,quiet=true,flow=0.9", "plain,piece_kb=0"} {
		t.Run(changes, func(t *testing.T) {
			ctx, stop := context.WithTimeout(t.Context(), time.Minute)
			defer stop()
			command := compareCommand{Slow: 1, Cores: 2, Scenario: knownLinks, Nodes: 6, Set: []string{
				"warmup=0s", "duration=3ms", "blocks.interval=1ms", "blocks.size=50000", "blocks.producers=1", "drain=1m",
			}}
			s, p, err := command.plan()
			if err != nil {
				t.Fatal(err)
			}
			// Flooding needs no mesh, so the test need not wait for one.
			tuning, addresses := must(parseSettings(changes+",flood=true")), freeAddresses(t, len(p.Nodes))
			r := &record.Record{Mode: record.Real, Strategy: gossipName, Scenario: s, Hosts: []record.Host{{}}}
			members, nodes, started := make([]*member, len(p.Nodes)), make([]node, len(p.Nodes)), make(chan error)
			common := clock.New(time.Now())
			for i := range members {
				members[i] = &member{
					setup: setup{contender{gossipName, &tuning}, s, i, addresses, t.TempDir()},
					plan:  p, clock: common, recorder: record.NewRecorder(i, p.Schedule()),
				}
				go func() {
					var err error
					nodes[i], err = startGossip(ctx, members[i])
					started <- err
				}()
			}
			for range members {
				err = errors.Join(err, <-started)
			}
			if err != nil {
				t.Fatal(err)
			}
			producer := p.Slots[0].Producer
			for _, topic := range nodes[producer].(*gossipNode).topics {
				await(ctx, t, "subscriptions", func() bool { return len(topic.ListPeers()) == len(nodes)-1 })
			}
			for slot := range p.Slots {
				members[producer].offer(ctx, nodes[producer], slot)
			}
			for i, m := range members {
				defer nodes[i].Close()
				await(ctx, t, "deliveries", func() (all bool) {
					m.note(func(r *record.Recorder, _ time.Duration) { all = len(r.Stream) == len(p.Slots) })
					return all
				})
				m.conclude(nodes[i])
				m.note(func(own *record.Recorder, _ time.Duration) {
					own.Ready(0, true)
					n := own.Node
					n.Counters = nil // duplicates are still being counted
					r.Nodes = append(r.Nodes, &n)
				})
			}
			result := must(check.Run(p, r))
			if result.Samples != 15 || result.Missed != 0 || len(result.Broken) != 1 || result.Broken[check.PublishRefused] != 3 {
				t.Errorf("want 15 samples and no fault but the want of confirmations, got %d and %+v", result.Samples, result.Violations)
			}
			var table, data strings.Builder
			if err := errors.Join(sideBySide(&table, 1, row{Result: result}), curves(&data, result)); err != nil ||
				strings.Count(table.String(), "\n") != 3 || strings.Count(data.String(), "\n") != 102 {
				t.Errorf("want one row and 101 percentiles, got %v:\n%s%s", err, &table, &data)
			}
		})
	}
}

func TestSlowNodesDialTheNearestServers(t *testing.T) {
	_, p, err := (&compareCommand{Slow: 1, Cores: 2, Scenario: "../../scenarios/larkspur.toml", Nodes: 60}).plan()
	if err != nil {
		t.Fatal(err)
	}
	s := presets["best"]
	for i, self := range p.Nodes {
		if self.UpMbit >= s.SlowMbit {
			continue
		}
		chosen, rtt := s.dialled(p, i), p.Regions[self.Region].RTTMs
		if len(chosen) != s.Servers {
			t.Fatalf("node %d dials %d nodes, want %d", i, len(chosen), s.Servers)
		}
		farthest := rtt[p.Nodes[chosen[len(chosen)-1]].Region]
		for j, other := range p.Nodes {
			server, dialled := other.UpMbit >= s.SlowMbit, slices.Contains(chosen, j)
			if dialled && !server || !dialled && server && rtt[other.Region] < farthest {
				t.Fatalf("node %d dials %v, which is wrong about node %d", i, chosen, j)
			}
		}
	}
}

func TestMistakesAreNamedBeforeAnythingRuns(t *testing.T) {
	for want, c := range map[string]compareCommand{
		"mash":          {Gossipsub: []string{"mash=4"}},
		"mesh must":     {Gossipsub: []string{"best", "mesh=0"}},
		"pace":          {Gossipsub: []string{"pace=nan"}},
		"no node is a":  {Gossipsub: []string{"wide"}},
		"both none":     {Gossipsub: []string{"none"}, Larkcast: []string{"none"}},
		"no events":     {Set: []string{"votes.rate=5"}},
		"is not empty":  {Larkcast: []string{"striped"}, Out: "."},
		"--nodes must ": {Set: []string{"nodes=70000"}},
	} {
		c.Scenario, c.Nodes, c.Slow, c.Cores = knownLinks, 20, 1, 2
		if err := c.Run(t.Context()); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
}

func TestAnyPiecesOfEachStripeGiveTheBlock(t *testing.T) {
	body := plan.Slot{Size: 300*100 - 7}.Body()
	want, all := block.Header{Seq: 1, Hash: sha256.Sum256(body), Size: uint32(len(body)), Beta: 1}, puzzles{}
	messages := must(cut(&want, body, 100, 0.25))
	if len(messages) != 3*(100+25) {
		t.Fatalf("got %d pieces, want three stripes of 125", len(messages))
	}
	for i, message := range messages {
		if i < 300 && i%4 == 0 { // each stripe loses as much data as it has parity
			continue
		}
		h, got, err := all.add(want.Producer, message)
		if last := i == len(messages)-1; err != nil || (h != nil) != last || last && (*h != want || !bytes.Equal(got, body)) {
			t.Fatalf("piece %d gave %v, %d bytes and %v", i, h, len(got), err)
		}
	}
	if h, _, err := all.add(want.Producer, messages[0]); h != nil || err != nil {
		t.Errorf("a spare piece gave %v and %v", h, err)
	}
}

func TestTheLibraryTakesEveryPreset(t *testing.T) {
	_, p, err := (&compareCommand{Slow: 1, Cores: 2, Scenario: knownLinks, Nodes: 6}).plan()
	if err != nil {
		t.Fatal(err)
	}
	for name := range presets {
		s := must(parseSettings(name))
		for _, upMbit := range []float64{0, 10000} {
			h := must(newHost(&member{setup: setup{contender: contender{name, &s}}, plan: p}))
			defer h.Close()
			if _, err := pubsub.NewGossipSub(t.Context(), h, pubsub.WithGossipSubParams(s.router(upMbit))); err != nil {
				t.Errorf("%s at %v Mbit/s: %v", name, upMbit, err)
			}
		}
	}
}

func FuzzPieces(f *testing.F) {
	f.Add([]byte("a block of a few pieces"), uint8(4))
	f.Add(must(cut(&block.Header{Seq: 1, Size: 20}, []byte("too short"), 9, 0))[0], uint8(200))
	f.Fuzz(func(t *testing.T, body []byte, size uint8) {
		if h, got, _ := (puzzles{}).add(ident.Key{}, body); h != nil && len(got) != int(h.Size) {
			t.Fatalf("a message gave %d bytes for a block of %d", len(got), h.Size)
		}
		want, all := block.Header{Seq: 1, Hash: sha256.Sum256(body), Size: uint32(len(body)), Beta: 1}, puzzles{}
		data := divideUp(len(body), int(size)+1)
		if data == 0 || data > stripeData {
			t.Skip("not one stripe")
		}
		messages := must(cut(&want, body, int(size)+1, 0.5))
		enough := len(messages) - data // parity comes first, so it must be decoded
		for i := len(messages) - 1; i >= 0; i-- {
			h, got, err := all.add(want.Producer, messages[i])
			if err != nil || (h != nil) != (i == enough) || i == enough && (*h != want || !bytes.Equal(got, body)) {
				t.Fatalf("piece %d of %d, in reverse, gave %v, %q, %v", i, len(messages), h, got, err)
			}
		}
	})
}
