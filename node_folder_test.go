package larkcast_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/host/datadir"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

// Each file is lost or spoilt in a folder that a release wrote and that this one has then run in.
func TestALostOrDamagedFileStopsTheStartOrIsNoted(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		remove := os.Remove
		empty := func(path string) error { return os.Truncate(path, 0) }
		misspell := func(path string) error {
			text, err := os.ReadFile(path)
			return errors.Join(err, os.WriteFile(path, []byte(strings.Replace(string(text), "voters", "voterr", 1)), 0o600))
		}
		emptyWithoutStore := func(path string) error {
			return errors.Join(empty(path), os.RemoveAll(filepath.Join(filepath.Dir(path), datadir.StoreDir)))
		}
		for _, c := range []struct {
			file    string
			damage  func(path string) error
			refused bool
		}{
			{"node.key", remove, true},
			{"members", misspell, true},
			{"members", remove, true},
			{"network", empty, true},
			{"network", remove, false},
			{"acquaintances", func(path string) error { return os.WriteFile(path, []byte("noise"), 0o600) }, false},
			{"rates", func(path string) error { return os.WriteFile(path, []byte("noise"), 0o600) }, false},
			{"peers", empty, false},
			{"peers", remove, false},
			{"peers", emptyWithoutStore, false},
			{"store/consumers.log", remove, true},
			{"store/heads.log", remove, false},
			{"store/format", remove, false},
		} {
			m := secondRelease(t)
			must(t, m.Start().Close())
			must(t, c.damage(filepath.Join(m.Config.DataDir, c.file)))
			node, err := m.TryStart()
			if err != nil {
				if !c.refused || !strings.Contains(err.Error(), filepath.Base(c.file)) || !strings.Contains(err.Error(), ", or ") {
					t.Errorf("%s: %v", c.file, err)
				}
				continue
			}
			status, err := node.Status()
			must(t, errors.Join(err, node.Close()))
			names := func(n larkcast.Note) bool { return n.Code == "damaged_file" && strings.Contains(n.Text, c.file) }
			if c.refused || !slices.ContainsFunc(status.Notes, names) {
				t.Errorf("%s: the node started, with the notes %v", c.file, status.Notes)
			}
		}
	})
}

// A wiped bootstrap node's answer would be a quorum for a node that never had peers.
func TestANodeWhoseMemoriesOfPeersAreDamagedStartsAndWaitsForReadyPeers(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		members := nodetest.Running(t, 4)
		seed, producer := members[0], members[1]
		producer.MustPublish([]byte("one"))
		for _, m := range members {
			must(t, m.Close())
		}
		for _, m := range []*nodetest.Member{seed, producer} {
			must(t, os.RemoveAll(filepath.Join(m.Config.DataDir, datadir.StoreDir)))
		}
		must(t, os.RemoveAll(filepath.Join(seed.Config.DataDir, datadir.PeersFile)))
		must(t, os.WriteFile(filepath.Join(producer.Config.DataDir, datadir.PeersFile), []byte("noise"), 0o600))

		seed.Start()
		producer.Start()
		must(t, seed.WaitReady(nodetest.Context(t)))
		must(t, producer.Close()) // What it has met so far must not become its memory.
		producer.Start()
		awaitNote(t, producer, "damaged_file", true)
		ctx, cancel := context.WithTimeout(t.Context(), 6*time.Second)
		defer cancel()
		if producer.WaitReady(ctx) == nil {
			t.Fatal("it was ready on one wiped node's answer")
		}

		for _, m := range members[2:] {
			m.Start()
		}
		must(t, producer.WaitReady(nodetest.Context(t)))
		if id := producer.MustPublish([]byte("two")); id.Seq != 2 {
			t.Errorf("it signed number %d", id.Seq)
		}
		must(t, producer.Close())
		if peers, err := datadir.Peers(producer.Config.DataDir); err != nil || len(peers) == 0 {
			t.Errorf("its peers file has %v: %v", peers, err)
		}
	})
}

func TestAStoreOfAnotherNetworkIsRefused(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 1)
		m := net.StartAll()[0]
		m.MustPublish([]byte("one"))
		must(t, m.Close())
		net.Network.Name = "other"
		net.Write()
		must(t, os.WriteFile(filepath.Join(m.Config.DataDir, datadir.NetworkFile), []byte("other"), 0o600))
		node, err := m.TryStart()
		if err == nil {
			t.Fatal("it started", node.Close())
		}
		if !strings.Contains(err.Error(), "another network") {
			t.Error(err)
		}
	})
}

func TestANodeThatRemembersNoPeerCallsThoseThatItHasMet(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 2)
		members := net.StartAll()
		net.Network.Bootstrap = nil
		net.Write()
		for _, m := range members {
			must(t, m.Close())
			must(t, os.RemoveAll(filepath.Join(m.Config.DataDir, datadir.StoreDir)))
			must(t, datadir.SavePeers(m.Config.DataDir, nil))
			m.Config.Bootstrap = nil
		}
		must(t, os.RemoveAll(filepath.Join(members[1].Config.DataDir, datadir.AddressBookFile)))
		members[1].Start()
		must(t, members[0].Start().WaitReady(nodetest.Context(t)))
	})
}

// 73d3b33 wrote no file "network".
func TestOldFolder_WithoutANetworkFileIsNotCalledDamaged(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "it has the note")
	nodetest.Virtual(t, func(t *testing.T) {
		m := secondRelease(t)
		must(t, os.RemoveAll(filepath.Join(m.Config.DataDir, "network")))
		if note := noteOn(t, m.Start(), "damaged_file", "network"); note != "" {
			t.Errorf("it has the note %q", note)
		}
	})
}
