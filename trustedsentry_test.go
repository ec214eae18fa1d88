package larkcast_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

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
