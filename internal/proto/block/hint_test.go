package block

import (
	"errors"
	"testing"

	"github.com/larkcast/larkcast/internal/proto/ident"
)

func TestAHintCannotPassForABlock(t *testing.T) {
	hint := NewHint(ident.Key{1}, 1, "", 0, MinHint, 3)
	twin := *hint
	twin.Version = V2
	if !hint.IsHint() || hint.WellFormed() || twin.IsHint() || !twin.WellFormed() || hint.Ref() == twin.Ref() {
		t.Error("a hint is not told from the block with the same fields")
	}
	if _, err := ParseSigned(hint.Signed("test")); !errors.Is(err, ErrNoHeader) {
		t.Errorf("its signed bytes are taken for a header's: %v", err)
	}
	if NewHint(ident.Key{1}, 1, "", MaxSize-MinHint+1, MinHint, 3).IsHint() {
		t.Error("a hint may end beyond the largest block")
	}
}
