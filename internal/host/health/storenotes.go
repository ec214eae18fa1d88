package health

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/host/datadir"
	"github.com/larkcast/larkcast/internal/proto/block"
)

// folderNotes names the files that the node goes on without.
func (n Node) folderNotes() []Note {
	unread := n.Store.Stats().Unread
	if len(unread) == 0 {
		return n.Damage
	}
	return append(slices.Clip(n.Damage), Note{"damaged_file", fmt.Sprintf(
		"In %s, %s or the .idx file of that name cannot be read. The node leaves them alone and keeps trying. If they are lost "+
			"for good, remove both, or run `larkcast force-ready`: the numbers of blocks that only they held may then be signed again.",
		filepath.Join(n.DataDir, datadir.StoreDir), strings.Join(unread, ", "))})
}

// limitNotes names the producers whose blocks wait, and the consumers that keep blocks past retention.
func limitNotes(limited []chain.Limited, laggards []string) (notes []Note) {
	const maxNamed = 8
	note := func(limit chain.Limit, code, format string) {
		var keys []string
		for _, l := range limited {
			if l.Limit == limit && len(keys) < maxNamed {
				keys = append(keys, l.Producer.String())
			}
		}
		if keys != nil {
			notes = append(notes, Note{code, fmt.Sprintf(format, strings.Join(keys, ", "))})
		}
	}
	note(chain.OverRate, "producer_over_rate", "Blocks of %s come faster than the network file allows, and wait. Other producers are not affected.")
	remedy := "Make room, or raise the limit. Removing a key frees no room until its blocks expire."
	if len(laggards) > 0 {
		remedy = "Make room, or acknowledge the blocks of these consumers or delete them: " + strings.Join(laggards, ", ") + "."
	}
	note(chain.OverShare, "producer_over_share", "Blocks of %s fill their producer's share of the disk, so no more of them are saved. "+remedy)
	return notes
}

// roomNotes names the first of the old blocks that streams wait for, and that the disk has no room for.
func roomNotes(awaited []*block.Header) []Note {
	if len(awaited) == 0 {
		return nil
	}
	return []Note{{"stream_needs_room", fmt.Sprintf("A stream has asked for block %d of %s, which is older than this node's history, and the disk has no room for it. "+
		"Such blocks free their room five minutes after they came. Make room, or raise the limit.", awaited[0].Seq, awaited[0].Producer)}}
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
func (n Node) positionNotes(ready bool) (notes []Note) {
	if at := n.Unreached; at != nil && ready {
		notes = append(notes, Note{"position_ahead", fmt.Sprintf("A stream waits after block %d of %s, which this node has never seen, "+
			"and delivers none of that producer's blocks up to it. Its cursor or position may be of another network.", at.Seq, at.Producer)})
	}
	if held := n.HeldBack; held != nil && ready {
		notes = append(notes, Note{"blocks_held_back", fmt.Sprintf("A stream holds back blocks %d to %d of %s. Its reader has passed those numbers, and this node lacks the headers "+
			"that show whether it took these versions. If the key has forked they may be news: read them by number, and compare their hashes.", held.First, held.Last, held.Producer)})
	}
	if p := n.Presumed; p != nil {
		notes = append(notes, Note{"old_position", fmt.Sprintf("A stream has resumed from a place of a release without siblings, and passes over blocks %d to %d of %s. "+
			"If its reader was ever told of a conflict of that key, it may lack them: resume it once with the lineage unknown. Otherwise nothing is missing.", p.First, p.Last, p.Producer)})
	}
	if astray := n.Store.Stats().Astray; len(astray) > 0 {
		notes = append(notes, Note{"consumer_astray", fmt.Sprintf("These consumers stand at a block that this node has never seen, perhaps of another network: %s. "+
			"That releases no more of its producer's blocks. Acknowledge one that the node has delivered, or delete the consumer.", strings.Join(astray, ", "))})
	}
	return notes
}
