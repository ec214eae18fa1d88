package cometbft

import (
	"maps"
	"testing"

	blocksyncpb "github.com/cometbft/cometbft/proto/tendermint/blocksync"
)

func TestARequestThatNamesValidatorsIsStillARequestForTheHeight(t *testing.T) {
	for _, named := range []addresses{{}, {{1}: true}, {{1}: true, {2}: true}} {
		request, _ := marshal(&blocksyncpb.StatusRequest{})
		request = append(encodeUnheard(named), request...)
		var m blocksyncpb.Message
		if err := m.Unmarshal(request); err != nil || m.GetStatusRequest() == nil || !maps.Equal(decodeUnheard(request), named) {
			t.Errorf("%x gives %v and %v, and names %v", request, m, err, decodeUnheard(request))
		}
	}
}

func FuzzUnheard(f *testing.F) {
	whole := encodeUnheard(addresses{{1}: true})
	for _, seed := range []string{string(whole), string(whole[:10]), unheardField, unheardField + "\x01a", unheardField + "\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, request []byte) {
		if named := decodeUnheard(request); len(encodeUnheard(named)) > len(request) {
			t.Errorf("%x names %v", request, named)
		}
	})
}
