package httpapi

import (
	"fmt"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/larkcast/larkcast"
)

const (
	// maxUnknown is how many positions the open streams may have together, beyond one for each producer that the
	// node knows. A stream keeps about 700 bytes for each.
	maxUnknown = 50_000
	// freePositions of each stream are not counted, so that large places never shut out ordinary ones.
	freePositions = 64
)

// places bounds the memory that clients add by the places from which they follow.
type places struct {
	unknown *semaphore.Weighted
	// expanding is held while a consumer's name is turned into its positions, which are not counted yet.
	expanding sync.Mutex
}

// take admits a stream that begins at so many positions. release must be called when it ends.
func (p *places) take(node *larkcast.Node, positions int) (release func(), err error) {
	unknown := int64(positions - freePositions)
	if unknown > 0 {
		members := node.Members()
		unknown -= int64(len(members.Producers) + len(members.Former) + len(members.Retired))
	}
	switch {
	case unknown <= 0:
		return func() {}, nil
	case unknown > maxUnknown:
		return nil, &Problem{Code: "too_large", Message: fmt.Sprintf(
			"the place has %d more positions than this node has producers, and %d are allowed: set the node's members first", unknown, maxUnknown)}
	case !p.unknown.TryAcquire(unknown):
		return nil, &Problem{Code: "busy", Message: "other streams take the memory for positions of producers that this node does not know"}
	}
	return func() { p.unknown.Release(unknown) }, nil
}
