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
	server, stop := context.WithCancel(t.Context())
	defer stop()
	net := nodetest.New(t, 1)
	signer := stoppingSigner{ed25519.NewKeyFromSeed(nodetest.Random(32)), stop, t.Context()}
	key := larkcast.Key(signer.Public().(ed25519.PublicKey))
	net.Members[0].Config.Signers, net.Network.Voters = []crypto.Signer{signer}, []larkcast.Key{key}
	net.Write()
	answer := httptest.NewRecorder()
	request := httptest.NewRequestWithContext(server, http.MethodPost, "/v1/votes?voter="+key.String(), strings.NewReader("aye"))
	net.StartAll()[0].Serve().ServeHTTP(answer, request)
	if answer.Code != http.StatusServiceUnavailable || !strings.Contains(answer.Body.String(), `"stopping"`) {
		t.Errorf("got %d: %s", answer.Code, answer.Body)
	}
}
