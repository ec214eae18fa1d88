package providers

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh"
	"github.com/larkcast/larkcast/internal/core/mesh/meshtest"
	"github.com/larkcast/larkcast/internal/core/mesh/overlay"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

type node struct {
	*meshtest.Node
	directory *Directory
}

func grow(w *meshtest.Network, count int) (nodes []*node) {
	for range count {
		n := &node{}
		w.Add(func(m *meshtest.Node) {
			n.Node, n.directory = m, New(Config{Env: m.Env, Self: m.Key, Overlay: m.Overlay, Uplink: m.Uplink, Asker: m.Asker})
			m.Register(mesh.Service{
				Families: []wire.Family{wire.FamilyStreams},
				Handle:   func(from *peer.Peer, m wire.Message, _ time.Duration) { n.directory.Handle(from, m) },
			})
		})
		nodes = append(nodes, n)
		w.Run(50 * time.Millisecond)
	}
	return nodes
}

func (n *node) offer(services ...string) { n.Do(func() { n.directory.Offer(services) }) }

func (n *node) wantFound(t *testing.T, w *meshtest.Network, service string, want ...ident.Key) {
	t.Helper()
	var found [][]ident.Key
	n.Do(func() {
		if err := n.directory.Find(service, func(keys []ident.Key) { found = append(found, keys) }); err != nil {
			t.Fatal(err)
		}
	})
	if w.Run(time.Second); len(found) != 1 || !slices.Equal(found[0], want) {
		t.Errorf("the search for %s gave %v, want %v", service, found, want)
	}
}

// A search asks 32 of the 59 others at most, so several find the provider without asking it.
func TestAProviderIsFoundThroughOthersAsTheNetworkGrows(t *testing.T) {
	w := meshtest.New()
	provider := grow(w, 1)[0]
	provider.offer("snapshots")
	others := grow(w, 59)
	w.Run(10 * time.Second)
	for _, n := range others[50:] {
		n.wantFound(t, w, "snapshots", provider.Key)
	}
	others[0].wantFound(t, w, "other")
	provider.wantFound(t, w, "snapshots")
}

func TestTheHoldersOfAPopularServiceGetNoMoreCallersThanOthers(t *testing.T) {
	w := meshtest.New()
	nodes := grow(w, 60)
	for _, n := range nodes {
		n.offer("popular")
	}
	w.Run(5 * time.Second)
	first := map[ident.Key]int{}
	for _, n := range nodes {
		n.Do(func() {
			_ = n.directory.Find("popular", func(keys []ident.Key) {
				for _, key := range keys[:10] {
					first[key]++
				}
			})
		})
	}
	w.Run(time.Second)
	distance := func(n *node) uint64 { return n.Key.ID().Top() ^ hash("popular") }
	slices.SortFunc(nodes, func(a, b *node) int { return cmp.Compare(distance(a), distance(b)) })
	callers := 0
	for _, n := range nodes[:holders] {
		callers += first[n.Key]
	}
	if callers < 7*holders || callers > 14*holders {
		t.Errorf("the holders came first %d times, and their share is %d", callers, 10*holders)
	}
}

func TestRecordsOutlastTheRestartOfAllTheirHolders(t *testing.T) {
	for _, apart := range []time.Duration{0, time.Second, 10 * time.Second} {
		w := meshtest.New()
		nodes := grow(w, 40)
		distance := func(n *node) uint64 { return n.Key.ID().Top() ^ hash("rare") }
		slices.SortFunc(nodes, func(a, b *node) int { return cmp.Compare(distance(a), distance(b)) })
		nodes[39].offer("rare")
		w.Run(260 * time.Second) // its next renewal is over three minutes away
		for _, n := range nodes[:holders] {
			n.Restart()
			w.Run(apart)
		}
		w.Run(10 * time.Second)
		if !slices.ContainsFunc(nodes[:holders], func(n *node) bool { return n.directory.records.all.Len() > 0 }) {
			t.Errorf("after restarts %v apart, no holder has the record", apart)
		}
	}
}

func TestTheProvidersOfAPopularServiceLeaveItsHoldersAlone(t *testing.T) {
	w := meshtest.New()
	nodes := grow(w, 2)
	nodes[1].offer("popular")
	w.Run(260 * time.Second)
	for i := range serviceRecords {
		nodes[0].directory.records.add(record{hash("popular"), ident.Key{byte(i)}, overlay.Origin(i), nodes[0].Env.Now()})
	}
	w.Run(time.Minute)
	before := nodes[0].directory.answers
	if w.Run(time.Minute); nodes[0].directory.answers != before {
		t.Error("the holder is still asked")
	}
}

func TestAContactsOwnWordOutranksRecords(t *testing.T) {
	w := meshtest.New()
	n := grow(w, 3)
	n[1].offer("snapshots")
	w.Run(5 * time.Second)
	gone := record{service: hash("snapshots"), key: ident.Key{1}, at: n[2].Env.Now()}
	n[2].directory.records.add(gone)
	n[2].directory.records.add(record{service: gone.service, key: n[1].Key, at: gone.at})
	n[0].wantFound(t, w, "snapshots", n[1].Key, gone.key)
	n[1].offer()
	n[0].wantFound(t, w, "snapshots", gone.key)
}

func TestAFloodOfQuestionsGetsFewAnswers(t *testing.T) {
	w := meshtest.New()
	n := grow(w, 2)
	w.Run(5 * time.Second)
	w.Every(time.Millisecond, func() {
		n[1].Do(func() { n[1].Uplink.Send(n[1].Peer(n[0].Node), wire.Control, &wire.FindProviders{}) })
	})
	w.Run(2 * time.Second)
	if answers := n[1].Env.Counts()["drop_stray_providers"]; answers < peerBurst || answers > peerBurst+2*peerRate {
		t.Errorf("%d questions were answered", answers)
	}
}

// FuzzHandle gives one message to a node that is searching, as an answer too. The search must still end, once.
func FuzzHandle(f *testing.F) {
	for _, m := range []wire.Message{&wire.Provide{}, &wire.Withdraw{}, &wire.FindProviders{}, &wire.Providers{Self: true, Keys: make([]ident.Key, 3)}, &wire.Providers{Keys: make([]ident.Key, 30)}} {
		f.Add(wire.Append(nil, m))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		m, err := new(wire.Parser).Parse(data)
		if err != nil {
			return
		}
		w := meshtest.New()
		n := grow(w, 1)[0]
		w.Add(func(liar *meshtest.Node) {
			liar.Register(mesh.Service{Families: []wire.Family{wire.FamilyStreams}, Handle: func(from *peer.Peer, asked wire.Message, _ time.Duration) {
				question, isQuestion := asked.(*wire.FindProviders)
				if answer, ok := m.(*wire.Providers); ok && isQuestion {
					answer.Nonce = question.Nonce
				}
				if isQuestion {
					liar.Uplink.Send(from, wire.Control, m)
				}
			}})
		})
		w.Run(time.Second)
		var found [][]ident.Key
		n.Do(func() { _ = n.directory.Find("fuzz", func(keys []ident.Key) { found = append(found, keys) }) })
		if w.Run(15 * time.Second); len(found) != 1 || len(found[0]) > wire.MaxProviders+1 || slices.Contains(found[0], n.Key) {
			t.Errorf("the search gave %v", found)
		}
	})
}

func TestAWithdrawnServiceIsNamedNoMore(t *testing.T) {
	w := meshtest.New()
	nodes := grow(w, 60)
	nodes[0].offer("left", "kept")
	w.Run(5 * time.Second)
	nodes[0].offer("kept")
	w.Run(time.Second)
	kept := 0
	for _, n := range nodes {
		if kept += len(n.directory.Known("kept")); len(n.directory.Known("left")) > 0 {
			t.Error("a holder still names it")
		}
	}
	if kept < holders {
		t.Errorf("%d holders name the other service", kept)
	}
}

func TestHundredsOfServicesKeepWithinThePeersAllowances(t *testing.T) {
	for _, size := range []int{4, 60} {
		w := meshtest.New()
		nodes := grow(w, size)
		var services []string
		for i := range 256 {
			services = append(services, fmt.Sprint("s", i))
		}
		w.Run(5 * time.Second)
		nodes[0].offer(services...)
		w.Run(time.Minute)
		nodes[size-1].wantFound(t, w, "s200", nodes[0].Key)
		for _, n := range nodes {
			for name, count := range n.Env.Counts() {
				if name == "drop_overlay_rate" || name == "drop_provider_rate" {
					t.Errorf("one of %d nodes counts %d of %s", size, count, name)
				}
			}
		}
	}
}
