package larkcast_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/host/datadir"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
	"github.com/larkcast/larkcast/internal/proto/network"
)

// getsNote waits a while for a node's status to have a note.
func getsNote(t *testing.T, m *nodetest.Member, code string) bool {
	for patience := time.Now().Add(20 * time.Second); time.Now().Before(patience); time.Sleep(20 * time.Millisecond) {
		status, err := m.Status()
		must(t, err)
		if hasNote(&status, code) {
			return true
		}
	}
	return false
}

func TestAKeyThatIsRetiredAtAWrongHashIsNamedOnOldNodesAndJoiners(t *testing.T) {
	t.Parallel()
	for _, sealed := range []bool{false, true} {
		for later := range 2 {
			t.Run(fmt.Sprint("sealed: ", sealed, ", later blocks: ", later), func(t *testing.T) {
				t.Parallel()
				nodetest.Virtual(t, func(t *testing.T) { retireAtAWrongHash(t, later, sealed) })
			})
		}
	}
}

func retireAtAWrongHash(t *testing.T, later int, sealed bool) {
	net := nodetest.New(t, 3)
	net.Network.Confirmations = 1
	net.Write()
	producer, old, joiner := net.Members[0].Start(), net.Members[1].Start(), net.Members[2]
	must(t, producer.WaitReady(nodetest.Context(t)))
	producer.MustPublish([]byte("one"))
	last := producer.MustPublish([]byte("two"))
	for range later {
		producer.MustPublish([]byte("later"))
	}

	net.Network.Producers = slices.DeleteFunc(slices.Clone(net.Network.Producers), func(k larkcast.Key) bool { return k == last.Producer })
	net.Network.Retired = []network.Retired{{Key: last.Producer, Seq: last.Seq, Hash: larkcast.Hash{1}, Lineage: 1, Sealed: sealed}}
	net.Write()
	must(t, errors.Join(producer.Reload(), old.Reload()))
	must(t, joiner.Start().WaitReady(nodetest.Context(t)))
	if !getsNote(t, old, "network_file") {
		t.Error("a node that holds the block says nothing")
	}
	if !getsNote(t, joiner, map[bool]string{false: "network_file", true: "block_excluded"}[sealed]) {
		t.Error("the joiner says nothing")
	}
	if sealed { // an open key's other versions are taken
		_, err := joiner.Fetch(larkcast.BlockID{Producer: last.Producer, Seq: last.Seq})
		wantError(t, err, larkcast.ErrNotListed)
		_, err = joiner.Fetch(last)
		wantError(t, err, larkcast.ErrUnavailable) // the read has named it
		time.Sleep(5 * time.Second)
	}
	_, err := joiner.Fetch(last)
	must(t, err)
}

func TestAKeyThatIsRetiredAboveItsLastBlockIsNamed(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 3)
		net.Network.Confirmations = 1
		net.Write()
		producer, old, joiner := net.Members[0].Start(), net.Members[1].Start(), net.Members[2]
		must(t, producer.WaitReady(nodetest.Context(t)))
		last := producer.MustPublish([]byte("one"))

		net.Network.Producers = slices.DeleteFunc(slices.Clone(net.Network.Producers), func(k larkcast.Key) bool { return k == last.Producer })
		net.Network.Retired = []network.Retired{{Key: last.Producer, Seq: last.Seq + 9, Hash: last.Hash}}
		net.Write()
		must(t, errors.Join(producer.Reload(), old.Reload()))
		if !getsNote(t, old, "network_file") {
			t.Error("a node that holds the last block says nothing")
		}
		if !getsNote(t, joiner.Start(), "network_file") {
			t.Error("the joiner says nothing")
		}

		net.Network.Retired[0].Seq = last.Seq
		net.Write()
		must(t, old.Reload())
		awaitNote(t, old, "network_file", false)
	})
}

func TestHeadsNameAReplacementAndRetiringAtItsOriginalIsNamed(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 2)
		net.Network.Confirmations = 1
		net.Write()
		producer, peer := net.Members[0].Start(), net.Members[1].Start()
		must(t, producer.WaitReady(nodetest.Context(t)))
		peer.Muted.Store(true)
		original, err := producer.Submit(nodetest.Context(t), 1, []byte("original"))
		must(t, err)
		replacement, err := producer.SubmitDraft(nodetest.Context(t), larkcast.Draft{Seq: 1, Body: []byte("replacement"), Replace: true})
		must(t, err)
		peer.Muted.Store(false)
		must(t, replacement.Wait(nodetest.Context(t)))
		status, err := producer.Status()
		must(t, err)
		if !slices.ContainsFunc(status.Heads, func(h larkcast.Head) bool { return h.Hash == replacement.Hash }) {
			t.Errorf("the heads %+v do not name the replacement", status.Heads)
		}

		net.Network.Producers = slices.DeleteFunc(slices.Clone(net.Network.Producers), func(k larkcast.Key) bool { return k == original.Producer })
		net.Network.Retired = []network.Retired{{Key: original.Producer, Seq: 1, Hash: original.Hash}}
		net.Write()
		must(t, producer.Reload())
		if !getsNote(t, producer, "network_file") {
			t.Error("no note says that the key is retired at a replaced block")
		}
	})
}

func TestAKeyMayBeRetiredAtEitherOfTwoSiblings(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		f := nodetest.NewFork(t)
		f.Heal()
		f.Net.Network.Producers = []larkcast.Key{f.Reader.Key()}
		f.Net.Network.Retired = []network.Retired{{Key: f.Key, Seq: f.Other.Seq, Hash: f.Other.Hash}}
		f.Net.Write()
		must(t, f.Reader.Reload())
		status, err := f.Reader.Status()
		if must(t, err); hasNote(&status, "network_file") {
			t.Errorf("the notes are %v", status.Notes)
		}
	})
}

func TestAKeyThatIsDeletedFromTheFileIsAFormerOne(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 1)
		m := net.StartAll()[0]
		own := []larkcast.Key{m.MustPublish([]byte("one")).Producer}
		net.Network.Producers = newKeys(1)
		net.Write()
		must(t, m.Reload())
		afterReload := m.Members().Former
		must(t, m.Close())
		if afterStart := m.Start().Members().Former; !slices.Equal(afterReload, own) || !slices.Equal(afterStart, own) {
			t.Errorf("the former producers are %v after a reload, and %v after a start", afterReload, afterStart)
		}
	})
}

func TestAKeyThatLeftTheFileWhileTheNodeWasDownIsAFormerOne(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 1)
		m := net.StartAll()[0]
		left := m.Members().Producers // of which the node has no header
		net.Network.Producers = newKeys(1)
		for start := range 2 {
			must(t, m.Close())
			net.Write()
			if m = m.Start(); !slices.Equal(m.Members().Former, left) {
				t.Errorf("the former producers are %v after start %d", m.Members().Former, start+1)
			}
		}
	})
}

func TestADeletedKeyStaysAFormerOne(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 1)
		m := net.StartAll()[0]
		key := m.MustPublish([]byte("one")).Producer
		must(t, m.Close())
		net.Network.Producers = newKeys(1)
		net.Write()
		removed := map[larkcast.Key]int64{key: time.Now().Add(-24 * time.Hour).Unix()}
		must(t, datadir.SaveListed(m.Config.DataDir, datadir.Listed{Network: net.Network.Name, Producers: net.Network.Producers, Dropped: removed}))
		if former := m.Start().Members().Former; !slices.Equal(former, []larkcast.Key{key}) {
			t.Errorf("the former producers are %v", former)
		}
	})
}

func TestAKeyThatIsDeletedDuringAnUpgradeIsAFormerOne(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 1)
		m := net.StartAll()[0]
		own := []larkcast.Key{m.MustPublish([]byte("one")).Producer}
		must(t, m.Close())
		must(t, datadir.SaveListed(m.Config.DataDir, datadir.Listed{})) // earlier releases kept no list
		net.Network.Producers = newKeys(1)
		net.Write()
		if former := m.Start().Members().Former; !slices.Equal(former, own) {
			t.Errorf("the former producers are %v", former)
		}
	})
}

func TestAJoinerThatNeverListedADeletedKeyTakesItsBlocks(t *testing.T) {
	knownbug.Expect(t, "is ready without")
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 3)
		net.Network.Confirmations = 1
		net.Write()
		producer, replica, joiner := net.Members[0].Start(), net.Members[1].Start(), net.Members[2]
		must(t, producer.WaitReady(nodetest.Context(t)))
		producer.MustPublish([]byte("one"))
		net.Network.Producers = newKeys(1)
		net.Write()
		must(t, producer.Reload())
		must(t, replica.Reload())
		must(t, joiner.Start().WaitReady(nodetest.Context(t)))
		status, err := joiner.Status()
		if must(t, err); status.Disk.Blocks == 0 {
			t.Error("the joiner is ready without the confirmed block")
		}
	})
}
