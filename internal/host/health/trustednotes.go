package health

import (
	"fmt"

	"github.com/larkcast/larkcast/internal/core/mesh/overlay"
)

// trustedNotes names the trusted nodes that the node has to do without. One listed node that is down needs no note, since another takes its place.
func trustedNotes(nodes []overlay.TrustedStatus) (notes []Note) {
	listed, failed := 0, 0
	for _, t := range nodes {
		if !t.Own {
			if listed++; t.State.Failed() {
				failed++
			}
		}
		switch {
		case t.State == overlay.TrustedWrongKey:
			notes = append(notes, Note{"trusted_wrong_key", fmt.Sprintf("The trusted node %s should be at %v, but a node with another key answers there, "+
				"and is not trusted. Compare the entry with what `larkcast init` prints on that node.", t.Key, t.Addrs)})
		case t.Own && t.State.Failed():
			notes = append(notes, Note{"trusted_unreachable", fmt.Sprintf("The trusted peer %s does not answer at %v.", t.Key, t.Addrs)})
		}
	}
	if listed > 0 && failed == listed {
		notes = append(notes, Note{"trusted_unreachable", fmt.Sprintf("None of the %d trusted nodes that this one could call answers. "+
			"It goes on with its other peers, and a party that has all of those could withhold blocks from it.", listed)})
	}
	return notes
}
