package health

import (
	"fmt"

	"github.com/larkcast/larkcast/internal/core/mesh/overlay"
)

// trustedNotes names the trusted nodes that the node has to do without. A few listed nodes that are down need no note, since others take their place.
func trustedNotes(s *overlay.Status) (notes []Note) {
	for _, t := range s.Trusted {
		switch {
		case t.State == overlay.TrustedWrongKey:
			notes = append(notes, Note{"trusted_wrong_key", fmt.Sprintf("The trusted node %s should be at %v, but a node with another key answers there, "+
				"and is not trusted. Compare the entry with what `larkcast init` prints on that node.", t.Key, t.Addrs)})
		case t.Own && t.State.Failed():
			notes = append(notes, Note{"trusted_unreachable", fmt.Sprintf("The trusted peer %s does not answer at %v.", t.Key, t.Addrs)})
		}
	}
	if s.MissesMostListed {
		notes = append(notes, Note{"trusted_unreachable", "Most of the trusted nodes that this one could call do not answer. " +
			"It goes on with its other peers, and may hear of no seal. If none answers, a party that has all of those peers could withhold blocks from it."})
	}
	return notes
}

// hiddenTrustedNotes tells a node behind sentries that it is listed. The others only see an address that does not answer.
func hiddenTrustedNotes(s *overlay.Status) []Note {
	if !s.ListedInVain {
		return nil
	}
	return []Note{{"trusted_unreachable", "The network file lists this node as trusted, but it is behind sentries, so no other node can call it. " +
		"List its sentries instead."}}
}

// fewTrustedNote names each cause of missing receipts, since a node that refuses to give one says nothing.
func fewTrustedNote(needed int, hidden bool) Note {
	text := fmt.Sprintf("A block is confirmed once %d of the trusted nodes have saved it, and fewer have said so. It keeps spreading. "+
		"See that they are up and ready, run this release, and list the block's producer. ", needed)
	if hidden {
		text += "The sentries need this release too, and the same trusted nodes in their network file. "
	}
	return Note{"few_trusted", text + "To do without them, add the line `trusted_confirmations = false` to the network file."}
}
