package larkcast

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/host/health"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// Fetch reads a block from the node's disk and checks its hash. id.Hash may be zero, unless the
// producer signed several blocks with that number ([ErrConflict]). A block that [Config.JudgeBlock]
// has rejected is read only by its hash. Its body may have to be fetched first: that is [ErrUnavailable], and
// [ErrNotFound] once no peer has offered it for 10 s.
//
// A block that the node lacks is [ErrNotReady] until the node is ready. From then on it is
// [ErrUnavailable] if it is on its way, [ErrExpired] if it is too old, [ErrNotListed] if it lies
// beyond the end of a removed producer's history, and else [ErrNotFound].
//
// For an unknown hash of a number that it holds, the node asks its peers. That is [ErrUnavailable] until they have
// answered, so try again: the result is the block, or [ErrNotFound]. The node then keeps that block even if its judge
// has rejected it, so answer the requests of peers with [Node.OpenHeld].
func (n *Node) Fetch(id BlockID) (Block, error) {
	h, err := n.locate(id, n.find, (*chain.Chain).Lacking)
	if err != nil {
		return Block{}, err
	}
	body, err := n.store.Read(h)
	if err != nil {
		return Block{}, readError(err)
	}
	n.store.Leases.BodyRead(h)
	return blockOf(h, body), nil
}

// Open is [Node.Fetch] in constant memory: the block has no Body, and the reader yields it from the
// disk. It is checked for damage before Open returns. The reader fails if the block is pruned or damaged
// meanwhile, and needs no closing.
func (n *Node) Open(id BlockID) (Block, io.Reader, error) {
	return n.open(n.locate(id, n.find, (*chain.Chain).Lacking))
}

// OpenHeld is [Node.Open] for an ID that a peer has chosen. It never makes the node fetch a block. With a zero hash it
// reads the version that stands here: of those that are not rejected, the last replacement, or else the first that was saved.
func (n *Node) OpenHeld(id BlockID) (Block, io.Reader, error) {
	return n.open(n.locate(id, n.findStanding, (*chain.Chain).Explain))
}

func (n *Node) open(h *block.Header, err error) (Block, io.Reader, error) {
	if err != nil {
		return Block{}, nil, err
	}
	body, err := n.store.NewReader(h)
	if err != nil {
		return Block{}, nil, readError(err)
	}
	return blockOf(h, nil), &bodyReader{body: body, node: n}, nil
}

func readError(err error) error {
	if errors.Is(err, store.ErrDamaged) || errors.Is(err, store.ErrNotFound) || errors.Is(err, store.ErrPassed) {
		return errorOf(ErrUnavailable, "%w: try again shortly", err)
	}
	return err
}

// locate returns the header of a held block, or why there is none.
func (n *Node) locate(id BlockID, find func(BlockID) (*block.Header, error), why func(*chain.Chain, store.Position) chain.Absence) (*block.Header, error) {
	if id.Seq == 0 {
		return nil, errorOf(ErrInvalid, "sequence numbers start at 1")
	} else if n.life.Err() != nil {
		return nil, ErrClosed
	}
	n.bodyTurn()
	h, err := find(id)
	if h == nil && err == nil {
		// The second look is on the owner, so that the block cannot arrive between it and the verdict.
		if closed := n.driver.Do(func() {
			if h, err = find(id); h == nil && err == nil {
				err = n.whyLacking(id, why(n.core.Chain, store.Position(id)))
			}
		}); closed != nil {
			return nil, closed
		}
	}
	return h, err
}

// find returns the header that id picks, or nil if none is held.
func (n *Node) find(id BlockID) (*block.Header, error) {
	if id.Hash != (Hash{}) {
		return n.store.FindBody(id.Producer, id.Seq, id.Hash), nil
	}
	versions := n.store.Headers(id.Producer, id.Seq)
	if len(versions) == 0 {
		return nil, nil
	}
	first := versions[0]
	if versions = slices.DeleteFunc(versions, n.store.Rejected); len(versions) == 0 {
		return nil, errorOf(ErrNotFound, "the application has rejected block %d of %s: read it by its hash, %s", id.Seq, id.Producer, first.Hash)
	}
	for _, other := range versions {
		if other.Hash != versions[0].Hash {
			return nil, errorOf(ErrConflict, "%v: pick one by its hash, such as %s or %s", ErrConflict, versions[0].Hash, other.Hash)
		}
	}
	return versions[0], nil
}

// findStanding is find, but picks among the versions of a number.
func (n *Node) findStanding(id BlockID) (*block.Header, error) {
	if h, err := n.find(id); !errors.Is(err, ErrConflict) {
		return h, err
	}
	for _, h := range append([]*block.Header{n.store.Preferred(id.Producer, id.Seq)}, n.store.Headers(id.Producer, id.Seq)...) {
		if h != nil && !n.store.Rejected(h) {
			return h, nil
		}
	}
	return nil, nil
}

// whyLacking explains a block that is not held. It runs on the owner.
func (n *Node) whyLacking(id BlockID, why chain.Absence) error {
	switch why {
	case chain.NotReady:
		return n.readiness()
	case chain.Surveying:
		return fmt.Errorf("%w: it is asking the trusted nodes for later blocks of this key", ErrNotReady)
	case chain.Fetching, chain.Skipped:
		return ErrUnavailable
	case chain.OtherHash:
		return errorOf(ErrNotFound, "block %d of %s has another hash here, and no peer has supplied a version with this one", id.Seq, id.Producer)
	case chain.Passed:
		return errorOf(ErrNotFound, "the application has rejected block %d of %s, so only its header is here, and no peer has supplied the body", id.Seq, id.Producer)
	case chain.Expired:
		return errorOf(ErrExpired, "%v, which begins at block %d", ErrExpired, n.store.Base(id.Producer))
	case chain.Excluded:
		return errorOf(ErrNotListed, "block %d of %s exists, and this node does not take it, because that key is not a producer here. %s", id.Seq, id.Producer, health.Including)
	case chain.Closed:
		return errorOf(ErrNotFound, "block %d of %s is not here, and that key is not a producer here. Blocks from before its removal may still come", id.Seq, id.Producer)
	default:
		return errorOf(ErrNotFound, "block %d of %s is not here yet", id.Seq, id.Producer)
	}
}
