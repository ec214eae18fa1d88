package larkcast_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

// sealsOf returns the entries that seal a key where a node's status says that it ends.
func sealsOf(t *testing.T, m *nodetest.Member, key larkcast.Key) (entries []larkcast.Retired) {
	status, err := m.Status()
	must(t, err)
	for _, end := range status.Ends {
		if end.Sealed = true; end.Key == key {
			entries = append(entries, end)
		}
	}
	return entries
}

// withSentry hides the last of some members behind the one before it.
func withSentry(t *testing.T, members []*nodetest.Member) {
	sentry, hidden := members[len(members)-2], members[len(members)-1]
	key, err := larkcast.Init(hidden.Config.DataDir)
	must(t, err)
	sentry.Config.PrivatePeers = []larkcast.Key{key}
	hidden.Config.Sentries, hidden.Config.Bootstrap = []string{sentry.Config.Listen}, []string{}
}

// The thief and an accomplice never take the seal. The key stays among the producers that the chain sets.
func TestAChainSealsAStolenKeyThroughTheMembers(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 5)
		net.Network.Confirmations = 1
		net.Write()
		withSentry(t, net.Members)
		net.StartAll()
		thief, honest := net.Members[0], net.Members[2:]
		last := thief.MustPublish([]byte("mine"))
		time.Sleep(2 * time.Second)
		members := honest[0].Members()
		members.Retired = sealsOf(t, honest[0], last.Producer)
		for _, m := range honest {
			must(t, m.SetMembers(members))
			must(t, m.SetMembers(larkcast.Members{Producers: members.Producers, Voters: members.Voters}))
		}
		must(t, honest[0].Close())
		stolen := thief.MustPublish([]byte("stolen"))
		honest[0].Start()
		time.Sleep(30 * time.Second)
		for i, m := range honest {
			_, err := m.Fetch(last)
			must(t, err)
			if _, err := m.Fetch(stolen); err == nil || slices.Contains(m.Members().Producers, last.Producer) {
				t.Errorf("node %d has taken the thief's block, or lists his key", i)
			}
		}
		awaitNote(t, honest[0], "block_excluded", true)

		members.Retired = []larkcast.Retired{}
		for _, m := range honest {
			must(t, m.SetMembers(members))
		}
		time.Sleep(10 * time.Second)
		for _, m := range honest {
			_, err := m.Fetch(stolen)
			must(t, err)
		}
	})
}

func TestAJoinerIsToldOfADeletedKeyAndTakesItsBlocksOnceTheFileNamesIt(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 3)
		net.Network.Confirmations = 1
		net.Write()
		producer, replica, joiner := net.Members[0].Start(), net.Members[1].Start(), net.Members[2]
		must(t, producer.WaitReady(nodetest.Context(t)))
		last := producer.MustPublish([]byte("one"))
		net.Network.Producers = newKeys(1)
		net.Write()
		must(t, producer.Reload())
		must(t, replica.Reload())
		must(t, joiner.Start().WaitReady(nodetest.Context(t)))
		status, err := joiner.Status()
		if must(t, err); !hasNote(&status, "former_unlisted") {
			t.Errorf("the joiner is ready with the notes %v", status.Notes)
		}
		net.Network.Former = []larkcast.Key{last.Producer}
		net.Write()
		must(t, joiner.Reload())
		time.Sleep(5 * time.Second)
		_, err = joiner.Fetch(last)
		must(t, err)
		awaitNote(t, joiner, "former_unlisted", false)
	})
}

func TestTheStatusGivesTheEndOfEachBranch(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		f := nodetest.NewFork(t)
		f.Heal()
		ends := sealsOf(t, f.Reader, f.Key)
		if len(ends) != 2 || ends[0].Lineage == ends[1].Lineage || !slices.ContainsFunc(ends, func(r larkcast.Retired) bool { return r.Hash == f.Other.Hash }) {
			t.Fatalf("the ends are %v", ends)
		}
		f.Net.Network.Producers, f.Net.Network.Retired = []larkcast.Key{f.Reader.Key()}, ends
		f.Net.Write()
		must(t, f.Reader.Reload())
		awaitNote(t, f.Reader, "network_file", false)
		f.Net.Network.Retired[0].Lineage++
		f.Net.Write()
		must(t, f.Reader.Reload())
		awaitNote(t, f.Reader, "network_file", true)
	})
}

func TestMembersThatAreSentBackDoNotTakeOverTheFilesRetiredKeys(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 1)
		key := newKeys(1)[0]
		net.Network.Retired = []larkcast.Retired{{Key: key, Seq: 1, Hash: larkcast.Hash{1}}}
		net.Write()
		m := net.StartAll()[0]
		must(t, m.SetMembers(m.Members()))
		net.Network.Retired = nil
		net.Write()
		if must(t, m.Reload()); m.Members().Retired != nil {
			t.Errorf("the members still retire %v", m.Members().Retired)
		}
	})
}

func TestMembersSentBackLeaveASealToTheFile(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 1)
		net.Network.Retired = []larkcast.Retired{{Key: newKeys(1)[0], Seq: 8, Hash: larkcast.Hash{1}, Lineage: 1, Sealed: true}}
		net.Write()
		m := net.StartAll()[0]
		must(t, m.SetMembers(m.Members()))
		net.Network.Retired[0].Seq = 5
		net.Write()
		if must(t, m.Reload()); !slices.Equal(m.Members().Retired, net.Network.Retired) {
			t.Errorf("once the file is mended, the members retire %v", m.Members().Retired)
		}
	})
}

func TestRetiringAtTheStatusEndsRaisesNoNote(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 1)
		m := net.StartAll()[0]
		m.MustPublish([]byte("one"))
		m.MustPublish([]byte("two"))
		_, err := m.PublishDraft(nodetest.Context(t), larkcast.Draft{Seq: 2, Body: []byte("another two"), Replace: true})
		must(t, err)
		m.MustPublish([]byte("three"))
		ends := sealsOf(t, m, m.Key())
		for _, entries := range [][]larkcast.Retired{ends, ends[1:]} {
			net.Network.Producers, net.Network.Retired = newKeys(1), entries
			net.Write()
			must(t, m.Reload())
			status, err := m.Status()
			if must(t, err); hasNote(&status, "network_file") != (len(entries) == 1) {
				t.Errorf("with %d entries the notes are %v", len(entries), status.Notes)
			}
		}
	})
}

func TestAnIncompleteRetiredMemberIsRefused(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m := nodetest.Running(t, 1)[0]
		key, hash := newKeys(1)[0], larkcast.Hash{1}
		for want, entries := range map[string][]larkcast.Retired{
			"seq is 0":                   {{Key: key}},
			"seq is 9223372036854775808": {{Key: key, Seq: 1 << 63, Hash: hash}},
			"hash is missing":            {{Key: key, Seq: 1}},
			"lineage is missing":         {{Key: key, Seq: 1, Hash: hash, Sealed: true}},
			"retired twice":              {{Key: key, Seq: 1, Hash: hash}, {Key: key, Seq: 2, Hash: hash}},
			"seal all or none":           {{Key: key, Seq: 1, Hash: hash, Lineage: 1}, {Key: key, Seq: 2, Hash: hash, Lineage: 2, Sealed: true}},
			"small order":                {{Sealed: true}},
		} {
			members := m.Members()
			members.Retired = entries
			err := m.SetMembers(members)
			if wantError(t, err, larkcast.ErrInvalid); !strings.Contains(err.Error(), want) || m.Members().Retired != nil {
				t.Errorf("got %v, want %q", err, want)
			}
		}
	})
}

func TestMostTrustedNodesTellOfADeletedKeyAndSealAStolenOne(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 7)
		thief, deleted, trusted, sentry, hidden := net.Members[0], net.Members[1], net.Members[2:5], net.Members[5], net.Members[6]
		net.Network.Confirmations = 1
		net.Trust(trusted...)
		withSentry(t, net.Members)
		for _, m := range net.Members[:5] {
			m.Start()
		}
		must(t, thief.WaitReady(nodetest.Context(t)))
		must(t, deleted.WaitReady(nodetest.Context(t)))
		mine, left := thief.MustPublish([]byte("mine")), deleted.MustPublish([]byte("left"))
		net.Network.Producers = []larkcast.Key{mine.Producer}
		net.Write()
		for _, m := range net.Members[:5] {
			must(t, m.Reload())
		}
		sentry.Start()
		must(t, hidden.Start().WaitReady(nodetest.Context(t)))
		_, err := hidden.Fetch(left)
		must(t, err)

		for _, m := range trusted[:2] {
			members := m.Members()
			members.Retired = sealsOf(t, m, mine.Producer)
			must(t, m.SetMembers(members))
		}
		time.Sleep(15 * time.Second)
		for _, m := range []*nodetest.Member{thief, trusted[2], sentry, hidden} {
			awaitNote(t, m, "producer_sealed", true)
		}
		_, err = thief.Publish(nodetest.Context(t), 0, []byte("stolen"))
		wantError(t, err, larkcast.ErrNotListed)
	})
}

func TestSealEndsAKeysVotes(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "is still a voter")
	nodetest.Virtual(t, func(t *testing.T) {
		m, stolen := nodetest.Running(t, 1)[0], newKeys(1)
		must(t, m.SetMembers(larkcast.Members{Producers: newKeys(1), Voters: stolen, Retired: []larkcast.Retired{{Key: stolen[0], Sealed: true}}}))
		if len(m.Members().Voters) > 0 {
			t.Error("the sealed key is still a voter")
		}
	})
}
