package wire_test

import (
	"testing"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

func TestThisReleaseHasEveryAbilityThatItAsksOfPeers(t *testing.T) {
	if own, oldest := wire.Own(), wire.Oldest(); !own.Covers(&oldest) {
		t.Errorf("it has %x, and asks for %x", own.Append(nil), oldest.Append(nil))
	}
}
