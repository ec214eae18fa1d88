package larkcast_test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

// awaitNote waits until a node's status has a note, or no longer has it.
func awaitNote(t *testing.T, m *nodetest.Member, code string, present bool) {
	t.Helper()
	for ctx := nodetest.Context(t); ; time.Sleep(10 * time.Millisecond) {
		status, err := m.Status()
		if must(t, err); hasNote(&status, code) == present {
			return
		}
		if ctx.Err() != nil {
			t.Fatalf("the notes are %v", status.Notes)
		}
	}
}

func TestTheStatusNamesWhatKeepsANodeOut(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 4)
		first, stray, twin, validator := net.Members[0].Start(), net.Members[1], net.Members[2], net.Members[3]

		validator.Config.Bootstrap, validator.Config.Sentries = []string{}, []string{first.Config.Listen}
		awaitNote(t, validator.Start(), "sentry_refuses", true)

		key, err := os.ReadFile(filepath.Join(first.Config.DataDir, "node.key"))
		must(t, err)
		must(t, os.WriteFile(filepath.Join(twin.Config.DataDir, "node.key"), key, 0o600))
		awaitNote(t, twin.Start(), "duplicate_key", true)

		name := net.Network.Name
		net.Network.Name = "another"
		net.Write()
		awaitNote(t, stray.Start(), "wrong_network", true)
		wantError(t, first.Reload(), larkcast.ErrInvalid)
		awaitNote(t, first, "network_file", true)

		net.Network.Name = name
		net.Write()
		must(t, first.Reload())
		awaitNote(t, first, "network_file", false)
	})
}

func TestAValidatorBehindSentriesPublishesVotesAndIsListedByThemAlone(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 6)
		sentries, others, validator := net.Members[:2], net.Members[2:5], net.Members[5]
		key, err := larkcast.Init(validator.Config.DataDir)
		must(t, err)
		validator.Config.Bootstrap = []string{}
		for _, sentry := range sentries {
			sentry.Config.PrivatePeers = []larkcast.Key{key}
			validator.Config.Sentries = append(validator.Config.Sentries, sentry.Start().Config.Listen)
		}
		for _, m := range net.Members[2:] {
			m.Start()
		}
		for _, m := range net.Members {
			must(t, m.WaitReady(nodetest.Context(t)))
		}

		for _, pair := range [][2]*nodetest.Member{{validator, others[0]}, {others[1], validator}} {
			from, to, body := pair[0], pair[1], nodetest.Random(200_000)
			// A vote can reach its voter's own streams last, so the validator's is read before the next vote is cast.
			streams := []*larkcast.VoteStream{to.Votes(), validator.Votes()}
			must(t, from.Vote(body[:50]))
			for _, stream := range streams {
				if got := nextVote(t, stream); got != string(body[:50]) {
					t.Errorf("got the vote %q", got)
				}
				stream.Close()
			}
			id := from.MustPublish(body)
			for _, m := range net.Members { // one that still lacked it could be too far behind to vote next
				nodetest.Until(t, "the block", func() bool {
					got, err := m.Fetch(id)
					return err == nil && bytes.Equal(got.Body, body) && m.Ready() == nil
				})
			}
		}

		for _, m := range net.Members {
			peers, err := m.Peers()
			must(t, err)
			var roles, want []string
			for _, p := range peers {
				if p.Key == key || m == validator {
					roles = append(roles, p.Role)
				}
			}
			if slices.Contains(sentries, m) {
				want = []string{"private"}
			} else if m == validator {
				want = []string{"sentry", "sentry"}
			}
			if !slices.Equal(roles, want) {
				t.Errorf("the roles are %v, want %v", roles, want)
			}
		}
	})
}

// Bootstrap nodes that start together all dial each other, so none is a stranger whose call could prove another's reach.
func TestABootstrapNodeIsReachableWithoutAStranger(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		members := nodetest.New(t, 3).Members
		var all []string
		for _, m := range members {
			m.Config.Listen = nodetest.Address(t)
			all = append(all, m.Config.Listen)
		}
		for _, m := range members {
			m.Config.Bootstrap = all
			m.Deaf.Store(true)
			m.Start()
		}
		status := func(m *nodetest.Member) larkcast.Status {
			s, err := m.Status()
			nodetest.Must(t, err)
			return s
		}
		for _, m := range members {
			nodetest.Until(t, "a node has dialed", func() bool { return status(m).Traffic.SentBytes["control"] > 0 })
		}
		for _, m := range members {
			m.Deaf.Store(false)
		}
		for _, m := range members {
			nodetest.Until(t, "a node is reachable", func() bool { return status(m).Peers.Reach == "reachable" })
		}
	})
}

// Healthy peers soon give up on a node that they do not hear. One that hears nobody keeps calling all its contacts.
func TestANodeThatHearsOnlyAPeerWhichCannotHearItIsCutOff(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		members := nodetest.Running(t, 6)
		mute, deaf := members[4], members[5]
		time.Sleep(3 * time.Second) // all meet and remember each other
		mute.Muted.Store(true)
		deaf.Deaf.Store(true)
		for cut := time.Now(); mute.Ready() == nil; time.Sleep(100 * time.Millisecond) {
			if time.Since(cut) > 45*time.Second {
				t.Fatal("it is still ready, though no peer has answered it for 45 s")
			}
		}
		mute.Muted.Store(false)
		must(t, mute.WaitReady(nodetest.Context(t)))
	})
}
