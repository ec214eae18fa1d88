package cometbft_test

import (
	"bufio"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/cometbft"
	"github.com/larkcast/larkcast/cometbft/internal/testnet"
)

func TestStateSyncReachesItsServersThroughASentry(t *testing.T) {
	c := planChain(t, 3, testnet.Plan{Validators: 1})
	sentry, hidden := c.nodes[1], c.nodes[2]
	sentry.PrivatePeers, hidden.Sentries = []larkcast.Key{hidden.Key}, []string{sentry.Listen}
	c.start(0, 1)
	trusted := c.await(1, 1, nil)
	c.await(1, 13, nil)
	s := hidden.Comet.StateSync
	s.Enable, s.TrustHeight, s.TrustHash, s.DiscoveryTime = true, trusted.Height, trusted.Hash, 5*time.Second
	s.RPCServers = []string{c.nodes[0].Key.String(), sentry.Key.String()}
	c.start(2)
	c.await(2, 1, nil)
}

func TestTheLightServiceConnectsNoStranger(t *testing.T) {
	e := embed(t, 1, 2)
	e.run()
	stream, err := e.plain(1).Dial(e.ctx, e.nodes[0].Key, cometbft.LightService)
	must(t, err)
	defer stream.Close()
	_, err = fmt.Fprintf(stream, "CONNECT %v HTTP/1.1\r\nHost: %[1]v\r\n\r\n", e.nodes[1].Key)
	must(t, err)
	response, err := http.ReadResponse(bufio.NewReader(stream), nil)
	must(t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusForbidden {
		t.Errorf("the answer is %s", response.Status)
	}
}
