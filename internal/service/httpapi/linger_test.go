package httpapi_test

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

// stoppingSigner has the server stop, and then keeps its caller waiting until the test ends.
type stoppingSigner struct {
	ed25519.PrivateKey
	stop func()
	test context.Context
}

func (s stoppingSigner) Sign(io.Reader, []byte, crypto.SignerOpts) ([]byte, error) {
	s.stop()
	<-s.test.Done()
	return nil, s.test.Err()
}

func TestAVoteThatTheServersEndCutsShortIsAnsweredStopping(t *testing.T) {
	nodetest.Virtual(t, func(t *testing.T) {
		server, stop := context.WithCancel(t.Context())
		defer stop()
		network := nodetest.New(t, 1)
		signer := stoppingSigner{ed25519.NewKeyFromSeed(nodetest.Random(32)), stop, t.Context()}
		key := larkcast.Key(signer.Public().(ed25519.PublicKey))
		network.Members[0].Config.Signers, network.Network.Voters = []crypto.Signer{signer}, []larkcast.Key{key}
		network.Write()
		answer := httptest.NewRecorder()
		request := httptest.NewRequestWithContext(server, http.MethodPost, "/v1/votes?voter="+key.String(), strings.NewReader("aye"))
		network.StartAll()[0].Serve().ServeHTTP(answer, request)
		if answer.Code != http.StatusServiceUnavailable || !strings.Contains(answer.Body.String(), `"stopping"`) {
			t.Errorf("got %d: %s", answer.Code, answer.Body)
		}
	})
}

func TestAVoteIsNotCastOnceItsClientHasClosedTheRequest(t *testing.T) {
	nodetest.Virtual(t, func(t *testing.T) {
		network, called := nodetest.New(t, 1), make(chan struct{})
		signer := stoppingSigner{ed25519.NewKeyFromSeed(nodetest.Random(32)), func() { close(called) }, t.Context()}
		key := larkcast.Key(signer.Public().(ed25519.PublicKey))
		network.Members[0].Config.Signers, network.Network.Voters = []crypto.Signer{signer}, []larkcast.Key{key}
		network.Write()
		c := serve(t, network.StartAll()[0])(request("POST /v1/votes?voter="+key.String(), "aye"))
		<-called
		must(t, nodetest.CloseWrite(c))
		answerOn(t, c, http.StatusTooManyRequests)
	})
}

type failingSigner struct {
	ed25519.PrivateKey
	err error
}

func (s failingSigner) Sign(io.Reader, []byte, crypto.SignerOpts) ([]byte, error) { return nil, s.err }

func TestASignersOwnTimeoutIsBlamedOnTheSigner(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		for _, cause := range []error{context.DeadlineExceeded, context.Canceled} {
			network := nodetest.New(t, 1)
			signer := failingSigner{network.ListProducers(1)[0], cause}
			key := larkcast.Key(signer.Public().(ed25519.PublicKey))
			network.Members[0].Config.Signers, network.Network.Voters = []crypto.Signer{signer}, []larkcast.Key{key}
			network.Write()
			c := newCaller(t, network.StartAll()[0])
			c.refused("POST /v1/blocks?producer="+key.String(), "one", 503, "signer_failed")
			c.refused("POST /v1/votes?voter="+key.String(), "aye", 503, "signer_failed")
		}
	})
}

func TestTheLongestWaitIsNoTimeout(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		equal(t, newCaller(t, nodetest.Running(t, 1)[0]).json("POST /v1/blocks?wait=2562047h47m16s", "one", 200)["seq"], 1)
	})
}
