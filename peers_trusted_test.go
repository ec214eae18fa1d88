package larkcast_test

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

func keptBy(t *testing.T, m *nodetest.Member) (kept []larkcast.Key) {
	t.Helper()
	s, err := m.Status()
	must(t, err)
	for _, node := range s.Trusted.Nodes {
		if node.State == "kept" {
			kept = append(kept, node.Key)
		}
	}
	return kept
}

// wantPendingForTrusted publishes a block that must reach a reader, and stay pending for want of trusted nodes.
func wantPendingForTrusted(t *testing.T, producer, reader *nodetest.Member, body string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	_, err := producer.Publish(ctx, larkcast.NextSeq, []byte(body))
	if !errors.Is(err, larkcast.ErrPending) || !strings.Contains(err.Error(), "once 2 of the trusted nodes have saved it") {
		t.Fatalf("the publish gives %v", err)
	}
	awaitNote(t, producer, "few_trusted", true)
	awaitNote(t, producer, "few_peers", false)
	reader.AwaitBlock(body)
}

func awaitConfirmed(t *testing.T, producer *nodetest.Member) {
	t.Helper()
	nodetest.Until(t, "the confirmation", func() bool {
		s, err := producer.Status()
		return err == nil && s.Unconfirmed == 0
	})
	awaitNote(t, producer, "few_trusted", false)
}

func TestANetworkGoesOnWithoutItsTrustedNodesAndSaysSo(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 9)
		producer, reader, trusted := net.Members[1], net.Members[2], net.Members[4:]
		net.Trust(trusted...)
		for _, m := range net.Members {
			m.Config.Bootstrap = []string{} // the list is enough
		}
		net.StartAll()
		producer.MustPublish([]byte("first"))
		if kept := keptBy(t, reader); len(kept) != 2 {
			t.Fatalf("the node keeps %v", kept)
		}
		for _, m := range trusted {
			must(t, m.Close())
		}
		awaitNote(t, reader, "trusted_unreachable", true)
		wantPendingForTrusted(t, producer, reader, "second")

		trusted[0].Start()
		trusted[4].Start()
		awaitConfirmed(t, producer)
		trusted[1].Start()
		awaitNote(t, reader, "trusted_unreachable", false)
		must(t, trusted[1].Close())

		must(t, trusted[0].Close())
		wantPendingForTrusted(t, producer, reader, "third")
		net.Network.TrustedConfirmations = false
		net.Write()
		must(t, producer.Reload())
		awaitConfirmed(t, producer)
	})
}

func TestAValidatorGetsTrustedReceiptsThroughItsSentryAlone(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 7)
		sentry, reader, validator, trusted := net.Members[0], net.Members[1], net.Members[6], net.Members[3:6]
		key, err := larkcast.Init(validator.Config.DataDir)
		must(t, err)
		net.Trust(trusted...)
		sentry.Config.PrivatePeers = []larkcast.Key{key}
		validator.Config.Bootstrap, validator.Config.Sentries = []string{}, []string{sentry.Config.Listen}
		net.StartAll()
		validator.MustPublish([]byte("first"))

		trusted[0].Deaf.Store(true)
		trusted[1].Deaf.Store(true)
		wantPendingForTrusted(t, validator, reader, "second")
		trusted[1].Deaf.Store(false)
		awaitConfirmed(t, validator)
		s, err := validator.Status()
		if err != nil || s.Peers.Connected != 1 || s.Drops["not_sentry"] > 0 || s.Trusted.Listed != 3 || len(s.Trusted.Nodes) > 0 {
			t.Errorf("the validator's status is %+v, %v", s, err)
		}
	})
}

func TestAReloadChangesTheTrustedNodes(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 4)
		members := net.StartAll()
		for _, listed := range members[2:] {
			net.Trust(listed)
			must(t, members[1].Reload())
			must(t, listed.Reload())
			nodetest.Until(t, "the session", func() bool {
				s, err := listed.Status()
				return err == nil && s.Trusted.Self && s.Trusted.Callers > 0 && slices.Equal(keptBy(t, members[1]), []larkcast.Key{listed.Key()})
			})
		}
	})
}

func TestTheOperatorsOwnPeersAreKeptAndShown(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 6)
		node, own := net.Members[5], net.Members[1:4]
		for _, m := range own {
			node.Config.Trust = append(node.Config.Trust, m.Trusted())
		}
		absent, err := larkcast.Init(t.TempDir())
		must(t, err)
		node.Config.Trust = append(node.Config.Trust, absent.String()+"@"+net.Members[4].Config.Listen)
		net.StartAll()
		awaitNote(t, node, "trusted_wrong_key", true)
		nodetest.Until(t, "the sessions", func() bool { return len(keptBy(t, node)) == len(own) })
		must(t, own[0].Close())
		awaitNote(t, node, "trusted_unreachable", true)
		node.MustPublish([]byte("they have no part in confirmations"))

		api := node.Serve()
		get := func(path string) string {
			w := httptest.NewRecorder()
			api.ServeHTTP(w, httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil))
			return w.Body.String()
		}
		var s larkcast.Status
		must(t, json.Unmarshal([]byte(get("/v1/status")), &s))
		if !slices.Contains(s.Trusted.Nodes, larkcast.TrustedNode{Key: own[0].Key(), Own: true, State: "unreachable"}) {
			t.Errorf("the status has %+v", s.Trusted)
		}
		if metrics := get("/metrics"); !strings.Contains(metrics, "larkcast_trusted_nodes 4\n") || !strings.Contains(metrics, "larkcast_trusted_sessions 2\n") {
			t.Errorf("the metrics are %s", metrics)
		}
	})
}

// hiddenValidator starts a network that lists no trusted node, and whose last member is behind the first.
func hiddenValidator(t *testing.T) (net *nodetest.Net, sentry, validator *nodetest.Member) {
	t.Helper()
	net = nodetest.New(t, 5)
	sentry, validator = net.Members[0], net.Members[4]
	key, err := larkcast.Init(validator.Config.DataDir)
	must(t, err)
	sentry.Config.PrivatePeers = []larkcast.Key{key}
	validator.Config.Bootstrap, validator.Config.Sentries = []string{}, []string{sentry.Config.Listen}
	net.StartAll()
	return net, sentry, validator
}

func TestAListedValidatorBehindSentriesSaysThatNobodyCanCallIt(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net, sentry, validator := hiddenValidator(t)
		net.Trust(validator, net.Members[1])
		must(t, validator.Reload())
		awaitNote(t, validator, "trusted_unreachable", true)
		net.Trust(sentry, net.Members[1])
		must(t, validator.Reload())
		awaitNote(t, validator, "trusted_unreachable", false)
	})
}

func TestAValidatorWhoseSentryLacksTheListIsToldWhereToLook(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net, sentry, validator := hiddenValidator(t)
		net.Trust(net.Members[1:4]...)
		must(t, validator.Reload())
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		defer cancel()
		_, err := validator.Publish(ctx, larkcast.NextSeq, []byte("first"))
		if !errors.Is(err, larkcast.ErrPending) || !strings.Contains(err.Error(), "The sentries need") {
			t.Fatalf("the publish gives %v", err)
		}
		must(t, sentry.Reload())
		awaitConfirmed(t, validator)
	})
}
