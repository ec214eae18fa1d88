package callback

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"sync"
	"testing"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/listing"
	keysigner "github.com/larkcast/larkcast/internal/proto/signer"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func TestARefusedHeadStartFailsNoHeaderOrVote(t *testing.T) {
	header := new(block.Header)
	refused := [][]byte{listing.Signed(new(wire.Outline), header), block.NewHint(larkcast.Key{}, 1, "", 0, block.MinHint, 3).Signed("net")}
	isRefused := func(message []byte) bool {
		return slices.ContainsFunc(refused, func(other []byte) bool { return bytes.Equal(message, other) })
	}
	signer := serving(t, func(w http.ResponseWriter, r *http.Request) {
		var request signRequest
		_ = json.NewDecoder(r.Body).Decode(&request)
		if slices.ContainsFunc(request.Messages, isRefused) {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		_ = json.NewEncoder(w).Encode(map[string]any{"signatures": slices.Repeat([][]byte{make([]byte, ed25519.SignatureSize)}, len(request.Messages))})
	}).Signer(larkcast.Key{1})
	var callers sync.WaitGroup
	for _, message := range slices.Repeat(append([][]byte{header.Signed("net"), wire.VoteDomain("net")}, refused...), 100) {
		callers.Go(func() {
			if _, err := signer.Sign(nil, message, nil); (err != nil) != isRefused(message) {
				t.Errorf("%.16q: %v", message, err)
			}
		})
	}
	callers.Wait()
}

func TestSigner_TellsARefusalFromAFailure(t *testing.T) {
	for status, refusal := range map[int]bool{403: true, 409: true, 429: false, 500: false} {
		_, err := serving(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) }).Signer(larkcast.Key{1}).Sign(nil, []byte("larkcast block"), nil)
		if err == nil || errors.Is(err, keysigner.ErrRefused) != refusal {
			t.Errorf("the status %d gives %v", status, err)
		}
	}
}
