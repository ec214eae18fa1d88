package catchup

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// One party can be both peers that give a block's age. So the trusted nodes with which a session is kept are asked too.
// The lowest age counts, so one honest answer is enough, and a false one can only make a block be kept longer.

// A trusted node is asked no further about a check after idleAgeLists that brought nothing, or mostAgeLists in all.
const idleAgeLists, mostAgeLists = 4, log.MaxEntries / log.EntriesPerDatagram

// ageLists is the questions of one check to one trusted node.
type ageLists struct {
	sent, idle int
	from       uint64 // the first number of the latest
	due        env.Time
}

// awaitsKept reports whether the node has only just started or woken, and has yet to open those sessions.
func (ws *Wants) awaitsKept() bool {
	young := ws.node.Now()-ws.node.Awake() < log.AnswerWait
	return young && len(ws.node.Trust.Kept()) < min(log.Seconded, len(ws.node.DialedTrusted()))
}

// endDoubt lets a block be saved. To wait for those sessions would delay every start while the trusted nodes are down,
// so a great age that they could not be asked about expires nothing.
func (ws *Wants) endDoubt(w *Want) { w.doubt, w.unchecked = nil, ws.awaitsKept() }

// datedByKept reports whether each of those nodes has given a block's age.
func (ws *Wants) datedByKept(w *Want) bool {
	return !slices.ContainsFunc(ws.node.Trust.Kept(), func(p *peer.Peer) bool { return !slices.Contains(w.datedBy, p.Key) })
}

// askKeptForAges sends the Lists that are due, and reports whether a check still waits for one of those nodes.
func (ws *Wants) askKeptForAges(l *log.Log, c *ageCheck) (waits bool) {
	now := ws.node.Now()
	for _, p := range ws.node.Trust.Kept() {
		i := slices.IndexFunc(c.wants, func(w *Want) bool { return !slices.Contains(w.datedBy, p.Key) })
		if i < 0 {
			continue
		}
		if c.kept == nil {
			c.kept = map[ident.Key]ageLists{}
		}
		lists, from := c.kept[p.Key], c.wants[i].Header.Seq
		if now < lists.due {
			waits = true
			continue
		}
		if lists.idle += log.One(from == lists.from); lists.idle < idleAgeLists && lists.sent < mostAgeLists {
			lists.sent, lists.from, lists.due, waits = lists.sent+1, from, now+p.Timeout(), true
			ws.heads.RequestHeaders(l, p, 0, []wire.Span{{First: from, Last: c.wants[len(c.wants)-1].Header.Seq}}, false)
		}
		c.kept[p.Key] = lists
	}
	return waits
}
