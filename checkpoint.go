package larkcast

import (
	"fmt"
	"strings"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// overdue is the age at which a stream should have seen its node reach its positions.
const overdue = stream.Patience

// checkpoint returns the positions of [Config.Checkpoint], or nil if there is none.
func (c *Config) checkpoint() []store.Position {
	if c.Checkpoint == "" {
		return nil
	}
	cursor, _ := c.Checkpoint.parse() // settled has checked it
	return cursor.Positions()
}

// checkpointNotes says where history does not begin at the checkpoint, and why.
func checkpointNotes(s *chain.Status) []Note {
	if s.Proposed == 0 {
		return nil
	}
	var text strings.Builder
	for _, p := range s.Proposals {
		fmt.Fprintf(&text, "The checkpoint is at block %d of %s, and the node %s. ", p.Seq, p.Producer, p.Standing)
	}
	if more := s.Proposed - len(s.Proposals); more > 0 {
		fmt.Fprintf(&text, "%d more of its positions are not in force either. ", more)
	}
	text.WriteString("History does not begin there. If the checkpoint is too old, or of another network or fork, restart without it.")
	return []Note{{"checkpoint_unproven", text.String()}}
}

// positionNotes names the streams and consumers that stand at blocks which the node does not know.
// It names a consumer on an unready node too, since its blocks may be what keeps the disk full.
func (n *Node) positionNotes(ready bool) (notes []Note) {
	for stream := range n.waiting.Range {
		if at, found := stream.(*BlockStream).unreached(); found && ready {
			notes = append(notes, Note{"position_ahead", fmt.Sprintf("A stream waits after block %d of %s, which this node has never seen, "+
				"and delivers none of that producer's blocks up to it. Its cursor or position may be of another network.", at.Seq, at.Producer)})
			break
		}
	}
	if astray := n.store.Stats().Astray; len(astray) > 0 {
		notes = append(notes, Note{"consumer_astray", fmt.Sprintf("These consumers stand at a block that this node has never seen, perhaps of another network: %s. "+
			"That releases no more of its producer's blocks. Acknowledge one that the node has delivered, or delete the consumer.", strings.Join(astray, ", "))})
	}
	return notes
}

// unreached returns a position from which the stream was opened, if the node should have come to it by now and has not.
// It runs on the owner.
func (s *BlockStream) unreached() (store.Position, bool) {
	if time.Since(s.opened) >= overdue {
		for _, at := range s.ahead {
			if s.node.network.IsProducer(at.Producer) && s.node.store.Ahead(at) {
				return at, true
			}
		}
	}
	return store.Position{}, false
}
