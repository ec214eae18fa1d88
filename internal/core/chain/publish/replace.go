package publish

import (
	"fmt"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// errVersions refuses a replacement that could keep a confirmed version from some node.
var errVersions = fmt.Errorf("%w, in as many versions as nodes take (%d)", ErrOtherBytes, store.MaxVersions)

// repeats reports whether a draft stands for a known header that has its number, bytes and label. If that block has been
// replaced, its bytes may replace it in their turn, and a late retry does not bring it back from being lost.
func (ks *Keys) repeats(d *draft, h *block.Header) bool {
	signsAgain := d.Replace && !h.Replaces
	exists := ks.node.Store.Has(h) || ks.wants.Find(h.Ref()) != nil
	return !ks.logs.Replaced(h) || exists && !signsAgain
}
