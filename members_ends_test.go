package larkcast_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

// A theft shows by the thief's blocks, so the owner's last block is no longer the end of a branch.
func TestAKeyIsSealedBelowTheBlocksThatItsThiefHasSpread(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 3)
		net.Network.Confirmations = 1
		net.Write()
		thief, replica, joiner := net.Members[0].Start(), net.Members[1].Start(), net.Members[2]
		must(t, thief.WaitReady(nodetest.Context(t)))
		must(t, replica.WaitReady(nodetest.Context(t)))
		mine, stolen := thief.MustPublish([]byte("mine")), thief.MustPublish([]byte("stolen"))
		if _, err := replica.EndsAt(larkcast.BlockID{Producer: mine.Producer, Seq: mine.Seq, Hash: stolen.Hash}); !errors.Is(err, larkcast.ErrNotFound) {
			t.Errorf("another hash gives %v", err)
		}
		ends, err := replica.EndsAt(mine)
		if must(t, err); len(ends) != 1 {
			t.Fatalf("the entries are %v", ends)
		}
		ends[0].Sealed = true
		net.Network.Producers, net.Network.Retired = newKeys(1), ends
		net.Write()
		must(t, replica.Reload())
		must(t, joiner.Start().WaitReady(nodetest.Context(t)))
		_, err = joiner.Fetch(mine)
		must(t, err)
		time.Sleep(30 * time.Second)
		if _, err := joiner.Fetch(stolen); err == nil {
			t.Error("the joiner has taken the thief's block")
		}
	})
}

func TestEndsAtGivesEachBranchOfANumber(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		f := nodetest.NewFork(t)
		f.Heal()
		all, err := f.Reader.EndsAt(larkcast.BlockID{Producer: f.Key, Seq: f.Other.Seq})
		must(t, err)
		one, err := f.Reader.EndsAt(f.Other.BlockID)
		if must(t, err); len(all) != 2 || len(one) != 1 || one[0].Hash != f.Other.Hash || !slices.Contains(all, one[0]) {
			t.Errorf("the number has the entries %v, and one of its blocks %v", all, one)
		}
	})
}

// The advice to mend the entry would cut confirmed blocks off for the nodes that accept them.
func TestARightEndAboveARejectedBlockIsNotCalledWrong(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 3)
		net.Network.Confirmations = 1
		net.Write()
		producer, replica, joiner := net.Members[0].Start(), net.Members[1].Start(), net.Members[2]
		must(t, producer.WaitReady(nodetest.Context(t)))
		for range 3 {
			producer.MustPublish(nodetest.Random(100))
		}
		net.Network.Producers, net.Network.Retired = newKeys(1), sealsOf(t, replica, producer.Key())
		net.Write()
		must(t, producer.Reload())
		must(t, replica.Reload())
		joiner.Config.JudgeBlock = func(b larkcast.Block) larkcast.Verdict {
			if b.Seq > 1 {
				return larkcast.Reject
			}
			return larkcast.Accept
		}
		must(t, joiner.Start().WaitReady(nodetest.Context(t)))
		time.Sleep(10 * time.Second)
		status, err := joiner.Status()
		if must(t, err); hasNote(&status, "network_file") || !slices.Equal(sealsOf(t, joiner, producer.Key()), net.Network.Retired) {
			t.Errorf("the notes are %v, and the ends %v", status.Notes, status.Ends)
		}
		blocks, err := joiner.Follow("")
		must(t, err)
		for i, want := range []larkcast.EventKind{larkcast.EventStart, larkcast.EventBlock, larkcast.EventRejected, larkcast.EventRejected} {
			event, err := blocks.Next(nodetest.Context(t))
			if must(t, err); event.Kind != want || event.Block.Seq != uint64(i) {
				t.Fatalf("event %d is %s of block %d, want %s", i, event.Kind, event.Block.Seq, want)
			}
		}
	})
}

// The operator and the chain each retire a key in their own way. The chain then reads the members, and sets them again.
func TestTheMembersInForceCanBeSetAgain(t *testing.T) {
	t.Parallel()
	key := newKeys(1)[0]
	end := larkcast.Retired{Key: key, Seq: 3, Hash: larkcast.Hash{1}, Lineage: 1}
	sealedEnd := end
	sealedEnd.Sealed = true
	for _, c := range []struct{ inFile, set larkcast.Retired }{
		{larkcast.Retired{Key: key, Sealed: true}, sealedEnd},
		{sealedEnd, larkcast.Retired{Key: key, Sealed: true}},
		{larkcast.Retired{Key: key, Seq: 3, Hash: end.Hash}, end},
	} {
		nodetest.Virtual(t, func(t *testing.T) {
			net := nodetest.New(t, 1)
			net.Network.Retired = []larkcast.Retired{c.inFile}
			net.Write()
			m := net.StartAll()[0]
			members := m.Members()
			members.Retired = []larkcast.Retired{c.set}
			must(t, m.SetMembers(members))
			members = m.Members()
			must(t, m.SetMembers(members))
			must(t, m.Close())
			must(t, m.Start().SetMembers(members))
			if got := m.Members().Retired; len(got) != 2 || !slices.Equal(got, members.Retired) {
				t.Errorf("the entries were %v, and are %v", members.Retired, got)
			}
		})
	}
}
