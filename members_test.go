package larkcast_test

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/host/datadir"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
	"github.com/larkcast/larkcast/internal/proto/network"
)

func newKeys(count int) (keys []larkcast.Key) {
	for range count {
		public, _, _ := ed25519.GenerateKey(nil)
		keys = append(keys, larkcast.Key(public))
	}
	return keys
}

func TestMembersOutliveAReloadAndARestartUntilTheyAreReset(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m, ctx := nodetest.Running(t, 1)[0], nodetest.Context(t)
		own, other := []larkcast.Key{m.Key()}, newKeys(1)
		m.MustPublish([]byte("one"))

		must(t, m.SetMembers(larkcast.Members{Producers: append(other, other...), Voters: own}))
		for _, step := range []func() error{
			func() error { return nil },
			func() error { return m.Reload() },
			func() error { must(t, m.Close()); return m.Start().WaitReady(ctx) },
		} {
			must(t, step())
			if got, want := m.Members(), (larkcast.Members{Producers: other, Voters: own, Former: own}); !reflect.DeepEqual(got, want) {
				t.Fatalf("got %v, want %v", got, want)
			}
			_, err := m.Publish(ctx, larkcast.NextSeq, []byte("two"))
			wantError(t, err, larkcast.ErrNotListed)
			must(t, m.Vote([]byte("aye")))
		}

		must(t, m.ResetMembers())
		must(t, m.Close())
		must(t, m.Start().WaitReady(ctx))
		if id := m.MustPublish([]byte("two")); id.Seq != 2 {
			t.Fatalf("the producer came back at %d", id.Seq)
		}
	})
}

func TestMembersThatAreRefusedChangeNothing(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m := nodetest.Running(t, 1)[0]
		before := m.Members()
		for _, bad := range []larkcast.Members{
			{},
			{Producers: newKeys(2), Voters: []larkcast.Key{{}}},
			{Producers: make([]larkcast.Key, larkcast.MaxMembers+1)},
		} {
			wantError(t, m.SetMembers(bad), larkcast.ErrInvalid)
		}
		path := filepath.Join(m.Config.DataDir, datadir.MembersFile)
		must(t, os.Mkdir(path, 0o700)) // so that the write fails
		if err := m.SetMembers(larkcast.Members{Producers: newKeys(1)}); err == nil || !reflect.DeepEqual(m.Members(), before) {
			t.Fatalf("after %v the members are %v", err, m.Members())
		}

		must(t, m.Close())
		must(t, os.Remove(path))
		for _, text := range []string{`{"network": "test", "producers": ["fa`, `{"network": "other"}`} {
			must(t, os.WriteFile(path, []byte(text), 0o600))
			if _, err := larkcast.StartOn(t.Context(), nodetest.Machine(t), m.Config); err == nil || !strings.Contains(err.Error(), path) {
				t.Errorf("with the members %s the start gave %v", text, err)
			}
		}
	})
}

// BenchmarkSetMembers replaces one key of each list.
func BenchmarkSetMembers(b *testing.B) {
	for _, size := range []int{100, 100_000} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			m, keys := nodetest.Running(b, 1)[0], newKeys(size)
			must(b, m.SetMembers(larkcast.Members{Producers: keys, Voters: keys}))
			for b.Loop() {
				keys = append(keys[1:], newKeys(1)...)
				must(b, m.SetMembers(larkcast.Members{Producers: keys, Voters: keys}))
			}
		})
	}
}

func TestABlockThatOnlyItsRemovedProducerHoldsIsNamed(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 2)
		net.Network.Confirmations = 0
		net.Write()
		producer, other := net.StartAll()[0], net.Members[1]
		must(t, other.SetMembers(larkcast.Members{Producers: []larkcast.Key{other.Key()}}))
		id := producer.MustPublish([]byte("too late"))

		awaitNote(t, other, "block_excluded", true)
		_, err := other.Fetch(id)
		wantError(t, err, larkcast.ErrNotListed)
		_, err = other.Fetch(larkcast.BlockID{Producer: id.Producer, Seq: 2})
		wantError(t, err, larkcast.ErrNotFound)
	})
}

func TestARemovedKeysFirstBlockIsTakenAfterARestart(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 6)
		net.Network.Confirmations = 1
		net.Write()
		all := net.StartAll()
		producer, replica, others := all[0], all[1], all[2:]
		for _, m := range others {
			must(t, m.SetMembers(larkcast.Members{Producers: []larkcast.Key{others[0].Key()}}))
			must(t, m.Close())
		}
		id := producer.MustPublish([]byte("first"))
		must(t, errors.Join(producer.Close(), replica.Close()))
		for _, m := range others {
			m.Start()
		}
		for _, m := range others {
			must(t, m.WaitReady(nodetest.Context(t)))
		}

		replica.Start()
		stream, err := others[0].Follow("")
		must(t, err)
		for {
			event, err := stream.Next(nodetest.Context(t))
			must(t, err)
			if event.Block.BlockID == id {
				return
			}
		}
	})
}

func TestMembersThatAreSetWhileAKeyIsRetiredListItOnceItIsNot(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 1)
		m, retired := net.StartAll()[0], newKeys(1)[0]
		net.Network.Retired = []network.Retired{{Key: retired, Seq: 1, Hash: larkcast.Hash{1}}}
		net.Write()
		must(t, m.Reload())
		must(t, m.SetMembers(larkcast.Members{Producers: []larkcast.Key{m.Key(), retired}}))
		if slices.Contains(m.Members().Producers, retired) {
			t.Error("a retired key is a producer")
		}
		net.Network.Retired = nil
		net.Write()
		must(t, m.Reload())
		if !slices.Contains(m.Members().Producers, retired) {
			t.Error("the key is no producer, though it was set as one")
		}
	})
}
