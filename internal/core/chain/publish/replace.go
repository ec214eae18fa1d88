package publish

import (
	"fmt"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/proto/block"
)

// MaxSigned is how many versions of a number end its replacements. Nodes take more, since the key may be signing on other
// nodes that this one is cut off from.
const MaxSigned = log.SpreadByAll / 3

// errVersions refuses a replacement that could keep a confirmed version from some node.
var errVersions = fmt.Errorf("%w, in as many versions as a node signs (%d)", ErrOtherBytes, MaxSigned)

// errFewPeers refuses one that could do so together with those signed beyond a partition.
var errFewPeers = fmt.Errorf("%w: too few of its peers answer for it to sign yet another version of that number", ErrNotReady)

// mayAddVersion reports whether enough peers have been heard since a draft came. Each side of a partition has its share of the
// further versions that every release takes, so all sides together stay within those. A first replacement needs nobody.
func (ks *Keys) mayAddVersion(l *log.Log, d *draft, seq uint64) bool {
	held := len(ks.node.Store.Headers(l.Key, seq))
	return held <= 1 || float64(held) <= (log.SpreadByAll-1)*ks.shareHeard(d)
}

// repeats reports whether a draft stands for a known header that has its number, bytes and label. If that block has been
// replaced, its bytes may replace it in their turn, and a late retry does not bring it back from being lost.
func (ks *Keys) repeats(d *draft, h *block.Header) bool {
	signsAgain := d.Replace && !h.Replaces
	exists := ks.node.Store.Has(h) || ks.wants.Find(h.Ref()) != nil
	return !ks.logs.Replaced(h) || exists && !signsAgain
}
