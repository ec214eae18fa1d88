package larkcast_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

// wantFastUplink checks that a node has left its first guess of 20 Mbit/s.
func wantFastUplink(t *testing.T, m *nodetest.Member) {
	t.Helper()
	if up := statusOf(t, m).Traffic.UpMbit; up < 40 {
		t.Errorf("it takes its uplink for %.0f Mbit/s", up)
	}
}

func TestTCPCallersAloneShowTheUplink(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := autoNet(t, 4)
		for _, m := range net.Members[1:] {
			m.Config.Transport = larkcast.TransportTCP
		}
		hub := net.Members[0]
		hub.Config.UpMbit = 0
		net.StartAll()
		for range 2 {
			hub.MustPublish(nodetest.Random(1_500_000))
		}
		wantFastUplink(t, hub)
	})
}

func TestTCPVotesAloneShowTheUplink(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := autoNet(t, 3)
		voter := net.Members[2]
		voter.Config.Transport, voter.Config.UpMbit = larkcast.TransportTCP, 0
		defer net.StartAll()[0].Votes().Close()
		time.Sleep(3 * time.Second) // for peers to learn of the reader
		for range 20 {
			votes := slices.Collect(slices.Chunk(nodetest.Random(200*larkcast.MaxVoteSize), larkcast.MaxVoteSize))
			_, _ = voter.VoteBatch(votes) // the first may be refused
			time.Sleep(50 * time.Millisecond)
		}
		wantFastUplink(t, voter)
	})
}

// One copy of the blocks takes two thirds of the validator's downlink, and each sentry begins to send a whole one.
func TestTCPFromTwoSentriesFitsASlowDownlink(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := autoNet(t, 4)
		net.Network.Confirmations = 2
		net.Write()
		producer, validator := net.Members[0], net.Members[3]
		for _, sentry := range net.Members[1:3] {
			sentry.Config.PrivatePeers = []larkcast.Key{keyOf(t, validator)}
			validator.Config.Sentries = append(validator.Config.Sentries, sentry.Config.Listen)
		}
		validator.Config.Bootstrap, validator.Config.Transport, validator.CallsDownMbit = []string{}, larkcast.TransportTCP, 7
		net.StartAll()
		var ids []larkcast.BlockID
		for began := time.Now(); len(ids) < 12; time.Sleep(time.Until(began.Add(time.Duration(len(ids)) * 3 * time.Second))) {
			if due := len(ids) - 3; due >= 0 {
				if _, err := validator.Fetch(ids[due]); err != nil {
					t.Fatalf("block %d has not come in 9 s: %v", due+1, err)
				}
			}
			ids = append(ids, producer.MustPublish(nodetest.Random(1_500_000)))
		}
		for _, sentry := range net.Members[1:3] {
			if drops := statusOf(t, sentry).Drops["tcp_queue"]; drops > 0 {
				t.Errorf("a sentry's connection has dropped %d datagrams", drops)
			}
		}
	})
}
