package health

import (
	"fmt"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/bulk/latency"
	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/core/chain/publish"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
)

const (
	// twinMargin allows for the error in a block's time, since the node may have signed it itself just before its start.
	twinMargin = 2 * time.Second
	// twinMemory is how long the note stays after such a block, which is long enough for its alert.
	twinMemory = 10 * time.Minute
)

// noteTwin takes a live block that came from a peer. If it has this node's key, another node signs with that.
// An old one may be its own, fetched again for a reader.
func (m *Monitor) noteTwin(t latency.Timing) {
	if now := m.env.Now(); t.Header.Producer == m.key && now-t.Took > twinMargin && t.Took < twinMemory {
		m.twinUntil = now + twinMemory
	}
}

func (m *Monitor) twinNotes() []Note {
	if m.env.Now() >= m.twinUntil {
		return nil
	}
	return []Note{{"duplicate_key", "Another node has lately signed a block with this node's key, so a number can be signed twice. Stop one of the two."}}
}

// retiredNotes names the keys that are retired at a hash which is not that of the block held here, or above their last block.
// A node whose application declines a block does not find the last one.
func (n Node) retiredNotes(s *chain.Status) (notes []Note) {
	caughtUp := s.Ready && s.BacklogBlocks == 0
	for _, r := range n.Network.Retired {
		last := n.Store.Latest(r.Key)
		if last == nil {
			continue
		}
		declined := slices.ContainsFunc(s.Declined, func(d chain.Declined) bool { return d.Header.Producer == r.Key })
		if caughtUp && !declined && last.Seq < r.Seq {
			notes = append(notes, Note{"network_file", fmt.Sprintf("The network file or the members retire %s at block %d, but the last block that this node "+
				"has found is %d. If no node that is away has a later one, mend the entry.", r.Key, r.Seq, last.Seq)})
		}
		lacking := n.Store.FindHeader(r.Key, r.Seq, r.Hash) == nil
		if held := n.Store.Preferred(r.Key, r.Seq); held != nil && held.Hash != r.Hash && (lacking || held.Replaces && !n.leadsToAnEnd(held)) {
			notes = append(notes, Note{"network_file", fmt.Sprintf("The network file or the members retire %s at block %d with hash %s, but that block has hash %s here. "+
				"Once the key is sealed, nodes that lack it will not take it. Mend the entry, unless it names the version that was confirmed.", r.Key, r.Seq, r.Hash, held.Hash)})
		} else if !lacking && !slices.ContainsFunc(n.Store.Headers(r.Key, r.Seq), r.Names) {
			notes = append(notes, Note{"network_file", fmt.Sprintf("The network file or the members retire %s at block %d with lineage %s, but that block has lineage %s here. "+
				"Once the key is sealed, nodes that lack it will not take it. Mend the entry.", r.Key, r.Seq, r.Lineage, network.EndAt(n.Store.FindHeader(r.Key, r.Seq, r.Hash)).Lineage)})
		}
	}
	return notes
}

// leadsToAnEnd reports whether a held block is one of its key's named ends, or an ancestor of one.
func (n Node) leadsToAnEnd(h *block.Header) bool {
	return slices.ContainsFunc(n.Store.KeyState(h.Producer).Ends, func(end network.Retired) bool {
		return slices.ContainsFunc(n.Store.Headers(end.Key, end.Seq), func(top *block.Header) bool { return end.Names(top) && n.Store.DescendsFrom(top, h) })
	})
}

// exclusionNote says why the node does not take a block that a peer holds. Under a seal that block may be a thief's,
// so the note does not offer it in place of an end that is missing.
func exclusionNote(e chain.Exclusion) Note {
	h := e.Header
	if end := e.MissingEnd; end != nil {
		return Note{"block_excluded", fmt.Sprintf("The key %s is sealed at block %d, with hash %s, and no peer has shown that block's header or its parent's. So this node cannot tell "+
			"which of the blocks below are its ancestors, and streams get a gap for them. Bring back a node that has that block, or name an earlier one that you know to be the owner's.", h.Producer, end.Seq, end.Hash)}
	}
	taken := fmt.Sprintf("none of its blocks after %d", e.After)
	if e.After == 0 {
		taken = "none of its blocks until an end is named"
	} else if h.Seq <= e.After {
		taken = "only the blocks that lead to one of its known ends"
	}
	return Note{"block_excluded", fmt.Sprintf("A peer holds block %d of %s, with hash %s and lineage %s, and it may have been confirmed. "+
		"That key is no longer a producer here, and the node takes %s. %s", h.Seq, h.Producer, h.Hash, network.EndAt(h).Lineage, taken, Including)}
}

// excludedKeys counts the keys whose exclusions the operator has not asked for. A seal at a named end does ask, while it stands
// in the node's own lists or by the trusted nodes' word.
func (n Node) excludedKeys(exclusions []chain.Exclusion) int {
	keys := map[ident.Key]bool{}
	for _, e := range exclusions {
		key := e.Header.Producer
		state := n.Store.KeyState(key)
		stands := state.Agreed || slices.ContainsFunc(n.Network.Retired, func(r network.Retired) bool { return r.Key == key && r.Sealed })
		if named := len(state.Ends) > 0 && state.Ends[0].Seq > 0; !stands || !named || e.MissingEnd != nil {
			keys[key] = true
		}
	}
	return len(keys)
}

// PublishNotes says what keeps this node's blocks from being confirmed.
func (n Node) PublishNotes(s *publish.Status) (notes []Note) {
	table := n.Core.Overlay.Status()
	peers, need := table.Contacts-table.Suspects, n.Network.Confirmations
	switch hidden := n.Core.Overlay.BehindSentries(); {
	case s.Uncorroborated:
		notes = append(notes, Note{"few_peers", fmt.Sprintf("A block is confirmed once %d other nodes have saved it, and this node has only "+
			"one peer's word for that. Let it reach another that saves the block. If it has no other peer, make that one a bootstrap node if you trust it.", need)})
	case hidden && s.ShortOfReceipts:
		notes = append(notes, Note{"few_peers", fmt.Sprintf("A block is confirmed once %d other nodes have saved it, "+
			"and for 10 s the sentries have brought too few receipts.", need)})
	case !hidden && s.Producer && peers < need:
		notes = append(notes, Note{"few_peers", fmt.Sprintf("A block is confirmed once %d other nodes have saved it, and %d are in touch. "+
			"Nodes without UDP need this one's TCP port. If the network has no more, add the line `confirmations = %d` to the network file.", need, peers, peers)})
	}
	if s.TrustedNeeded > 0 {
		notes = append(notes, fewTrustedNote(s.TrustedNeeded, n.Core.Overlay.BehindSentries()))
	}
	for _, held := range s.Held {
		code := "key_held"
		if held.Why == publish.TrustedSilent {
			code = "key_awaits_trusted"
		}
		notes = append(notes, Note{code, fmt.Sprintf("This node does not publish for %s, because %s.", held.Producer, held.Why)})
	}
	for _, lost := range s.Lost {
		notes = append(notes, Note{"lost_block", fmt.Sprintf("Publishing has stopped, because %v. %s.", &lost, Replacing(&lost))})
	}
	for _, h := range s.Objected {
		notes = append(notes, Note{"own_block_rejected", fmt.Sprintf("A peer's application rejects or keeps deferring block %d of %s, with hash %s. "+
			"Replace it, or go on: a later block gets past a rejected one, but waits for a deferred one.", h.Seq, h.Producer, h.Hash)})
	}
	for _, h := range s.Stranded {
		notes = append(notes, Note{"block_stranded", fmt.Sprintf("Block %d of %s, with hash %s, may not spread: its number has left "+
			"retention at most peers. If its bytes matter, publish them with the next number.", h.Seq, h.Producer, h.Hash)})
	}
	for _, w := range s.Withheld {
		cause := "too few peers have answered to tell whether it is lost"
		if w.Holder != (ident.Key{}) {
			cause = fmt.Sprintf("peer %s says that it has the block, but has not sent it", w.Holder)
		}
		notes = append(notes, Note{"block_withheld", fmt.Sprintf("This node lacks its block %d of %s, and %s. It keeps asking. "+
			"If you are sure that no node can supply the block, `larkcast force-ready` declares it lost.", w.Seq, w.Producer, cause)})
	}
	return notes
}

// Replacing tells how to replace a lost block, or to do without one that cannot be replaced.
func Replacing(lost *chain.LostError) string {
	if lost.Skipped {
		return "It lies before this node's history. If no node that is away has it, go on without it: `larkcast force-ready`"
	}
	return fmt.Sprintf("If no node that is away has it, replace it: `larkcast publish --producer %[1]s --seq %[2]d --replace FILE`, "+
		"POST /v1/blocks?producer=%[1]s&seq=%[2]d&replace=true, or Draft.Replace in Go", lost.Producer, lost.Seq)
}
