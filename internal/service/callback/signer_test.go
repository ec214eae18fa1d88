package callback

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"net/http"
	"slices"
	"sync"
	"testing"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/listing"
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
