package larkcast_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/host/datadir"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

func TestABannedPeerStaysOutUntilItsBanEnds(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		members := nodetest.Running(t, 3)
		node, banned := members[0], members[2]
		connected := func() bool {
			peers, err := node.Peers()
			nodetest.Must(t, err)
			return slices.ContainsFunc(peers, func(p larkcast.Peer) bool { return p.Key == banned.Key() })
		}
		nodetest.Until(t, "a session", connected)
		nodetest.Must(t, node.Ban(banned.Key(), time.Hour))
		nodetest.Until(t, "a refused handshake", func() bool {
			if connected() {
				t.Fatal("the banned peer has a session")
			}
			status, _ := node.Status()
			return status.Drops["session_banned"] > 0
		})
		if bans, _ := node.Bans(); len(bans) != 1 || bans[0].Key != banned.Key() || bans[0].SecondsLeft < 3000 {
			t.Fatalf("the bans are %v", bans)
		}
		_, err := banned.SubmitDraft(nodetest.Context(t), larkcast.Draft{Body: []byte("through the third node")})
		nodetest.Must(t, err)
		node.AwaitBlock("through the third node")

		nodetest.Must(t, node.Ban(banned.Key(), time.Millisecond))
		nodetest.Until(t, "a new session", connected)
		if bans, _ := node.Bans(); len(bans) != 0 {
			t.Fatalf("the bans are %v", bans)
		}
	})
}

func TestBansAreBounded(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		node, extra := nodetest.New(t, 1).Members[0], larkcast.Key{31: 1}
		earlier := map[larkcast.Key]time.Time{} // each ban takes two syncs
		for i := 3; i < larkcast.MaxBans; i++ {
			earlier[larkcast.Key{byte(i), byte(i >> 8)}] = time.Now().Add(time.Hour)
		}
		nodetest.Must(t, datadir.SaveBans(node.Config.DataDir, earlier))
		node.Start()
		wantError(t, node.Ban(node.Key(), time.Hour), larkcast.ErrInvalid)
		wantError(t, node.Ban(extra, -1), larkcast.ErrInvalid)
		wantError(t, node.Ban(extra, larkcast.MaxBanTime+1), larkcast.ErrInvalid)
		for i := range 3 {
			nodetest.Must(t, node.Ban(larkcast.Key{byte(i)}, time.Hour))
		}
		wantError(t, node.Ban(extra, time.Hour), larkcast.ErrBusy)
		nodetest.Must(t, node.Ban(larkcast.Key{1}, time.Millisecond))
		nodetest.Until(t, "room", func() bool { return node.Ban(extra, time.Hour) == nil })
		nodetest.Must(t, node.Ban(extra, 0))
		nodetest.Must(t, node.Ban(larkcast.Key{1}, time.Hour))
	})
}

func TestBansOutliveARestartAndStillEnd(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		members := nodetest.Running(t, 3)
		node, banned := members[0], members[2].Key()
		connected := func() bool {
			peers, err := node.Peers()
			must(t, err)
			return slices.ContainsFunc(peers, func(p larkcast.Peer) bool { return p.Key == banned })
		}
		must(t, node.Ban(banned, 3*time.Minute))
		must(t, node.Ban(larkcast.Key{1}, 30*time.Second))
		must(t, node.Ban(larkcast.Key{2}, time.Hour))
		must(t, node.Ban(larkcast.Key{2}, 0))
		must(t, node.Close())
		wantError(t, node.Ban(larkcast.Key{3}, time.Hour), larkcast.ErrClosed)
		time.Sleep(time.Minute)

		node.Start()
		bans, err := node.Bans()
		if err != nil || len(bans) != 1 || bans[0].Key != banned || bans[0].SecondsLeft > 120 || bans[0].SecondsLeft < 110 {
			t.Fatalf("the bans are %v: %v", bans, err)
		}
		for range 100 {
			if time.Sleep(time.Second); connected() {
				t.Fatal("the banned peer has a session")
			}
		}
		time.Sleep(20 * time.Second)
		must(t, members[2].Close())
		members[2].Start()
		nodetest.Until(t, "a session", connected)
	})
}

func TestADamagedFileOfBansLosesOnlyTheDamagedOnes(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		node := nodetest.Running(t, 1)[0]
		id, path := node.MustPublish([]byte("kept")), filepath.Join(node.Config.DataDir, datadir.BansFile)
		must(t, node.Ban(larkcast.Key{1}, time.Hour))
		must(t, node.Ban(larkcast.Key{3}, time.Hour))
		must(t, node.Close())
		text, err := os.ReadFile(path)
		must(t, err)
		text[len(text)-2] ^= 1
		must(t, os.WriteFile(path, text, 0o600))

		node.Start()
		if bans, _ := node.Bans(); len(bans) != 1 || bans[0].Key != (larkcast.Key{1}) || noteOn(t, node, "damaged_file", path) == "" {
			t.Fatalf("the bans are %v, or no note names the file", bans)
		}
		_, err = node.Fetch(id)
		must(t, err)
		must(t, node.Ban(larkcast.Key{2}, time.Hour))
		must(t, node.Close())
		node.Start()
		if bans, _ := node.Bans(); len(bans) != 2 || noteOn(t, node, "damaged_file", path) != "" {
			t.Fatalf("the bans are %v, or the file is still damaged", bans)
		}
	})
}

func TestABanInTheFileIsNotCutInSilence(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		node := nodetest.Running(t, 1)[0]
		path := filepath.Join(node.Config.DataDir, datadir.BansFile)
		must(t, node.Close())
		line := larkcast.Key{1}.String() + " " + time.Now().AddDate(1, 0, 0).Format(time.RFC3339)
		must(t, os.WriteFile(path, []byte(line), 0o600))
		node.Start()
		if bans, _ := node.Bans(); len(bans) != 1 || noteOn(t, node, "damaged_file", "30 days") == "" {
			t.Fatalf("the bans are %v, or no note names the limit", bans)
		}
	})
}

func TestABanThatCannotBeSavedIsInForceAndSaysSo(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		node := nodetest.Running(t, 1)[0]
		path := filepath.Join(node.Config.DataDir, datadir.BansFile)
		must(t, os.MkdirAll(filepath.Join(path, "in the way"), 0o700))
		wantError(t, node.Ban(larkcast.Key{1}, time.Hour), larkcast.ErrUnknownOutcome)
		if bans, _ := node.Bans(); len(bans) != 1 {
			t.Fatalf("the bans are %v", bans)
		}

		must(t, os.RemoveAll(path))
		must(t, node.Ban(larkcast.Key{2}, time.Hour))
		must(t, node.Close())
		node.Start()
		if bans, _ := node.Bans(); len(bans) != 2 {
			t.Fatalf("after the next ban and a restart they are %v", bans)
		}
	})
}
