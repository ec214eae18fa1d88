package publish

import (
	"fmt"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// MaxSigned is how many versions of a number end its replacements. Nodes take more, since the key may be signing on other
// nodes that this one is cut off from.
const MaxSigned = store.MaxVersions / 3

// errVersions refuses a replacement that could keep a confirmed version from some node.
var errVersions = fmt.Errorf("%w, in as many versions as a node signs (%d)", ErrOtherBytes, MaxSigned)

// repeats reports whether a draft stands for a known header that has its number, bytes and label. If that block has been
// replaced, its bytes may replace it in their turn, and a late retry does not bring it back from being lost.
func (ks *Keys) repeats(d *draft, h *block.Header) bool {
	signsAgain := d.Replace && !h.Replaces
	exists := ks.node.Store.Has(h) || ks.wants.Find(h.Ref()) != nil
	return !ks.logs.Replaced(h) || exists && !signsAgain
}
