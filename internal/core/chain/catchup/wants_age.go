package catchup

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/mesh/ask"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// A header carries no time, so a block's age is the word of peers. It is saved with the block and decides when
// the block expires. So a great age is checked with a second peer before the save, and the lower one counts.

const (
	// minorAge is the greatest age that is taken on one peer's word. A liar can shorten the window by this much.
	// Lower makes a node list headers twice after shorter outages.
	minorAge = time.Minute
	// ageTries is how often other peers are asked. More are safer on a
	// lossy link, and delay catch-up from a sole holder for longer.
	ageTries = 10
	// ageBatching lets the datagrams of one answer arrive, so that one List covers them all.
	ageBatching = 5 * time.Millisecond
)

// ageCheck is some blocks of a producer whose ages only one peer has given, and which one List covers.
// They are fetched meanwhile, and are not saved.
type ageCheck struct {
	source *peer.Peer
	wants  []*Want // by sequence number; none until the check begins
	tries  int
	kept   map[ident.Key]ageLists
}

// noteAge follows a peer's giving the age of an awaited block. first says that the header came with it.
func (ws *Wants) noteAge(w *Want, from *peer.Peer, first bool) {
	trusted := ws.node.Trust.Trusts(from.Key)
	if trusted && !slices.Contains(w.datedBy, from.Key) {
		w.datedBy = append(w.datedBy, from.Key)
	}
	switch {
	case first && w.Noted-w.Born > minorAge:
		w.doubt = &ageCheck{source: from}
		if awaited := ws.backlogs.Of(w.Log); !awaited.agesUnchecked {
			awaited.agesUnchecked = true
			ws.node.Env.After(ageBatching, func() { ws.checkAges(w.Log) })
		}
	case w.doubt != nil && (trusted || ws.heads.Chosen(from)) && from.Key != w.doubt.source.Key:
		if w.seconded = true; ws.datedByKept(w) {
			ws.endDoubt(w)
		}
	}
}

// checkAges groups a producer's new doubts into checks, and begins those.
func (ws *Wants) checkAges(l *log.Log) {
	ws.backlogs.Of(l).agesUnchecked = false
	var c *ageCheck
	for _, w := range ws.Of(l) {
		if w.doubt == nil || len(w.doubt.wants) > 0 {
			continue
		}
		if c == nil || c.source != w.doubt.source || w.Header.Seq >= c.wants[0].Header.Seq+log.MaxEntries {
			c = w.doubt
			ws.askAges(l, c)
		}
		w.doubt, c.wants = c, append(c.wants, w)
	}
}

// askAges asks holders other than a check's source in turn.
func (ws *Wants) askAges(l *log.Log, c *ageCheck) {
	nonce := ws.node.ListNonce()
	ask.InTurn(ws.node.Asker, 0, ask.Turns[*wire.Headers]{
		Delay: log.ListRetry,
		Next:  func() (*peer.Peer, bool) { return ws.nextHolder(l, c) },
		Send: func(to *peer.Peer) {
			c.tries++
			ws.heads.RequestHeaders(l, to, nonce, []wire.Span{{First: c.wants[0].Header.Seq, Last: c.wants[len(c.wants)-1].Header.Seq}}, false)
		},
		Answers: func(m *wire.Headers) bool { return m.Producer == l.Name && m.Nonce == nonce },
	})
}

// nextHolder returns whom to ask about a check's lowest block, and has the blocks saved for which there is nobody to ask.
func (ws *Wants) nextHolder(l *log.Log, c *ageCheck) (holder *peer.Peer, more bool) {
	c.wants = slices.DeleteFunc(c.wants, func(w *Want) bool { return w.doubt == nil || ws.byRef[w.Ref] != w })
	if ws.askKeptForAges(l, c) {
		return nil, true
	}
	c.wants = slices.DeleteFunc(c.wants, func(w *Want) bool {
		if w.seconded {
			ws.endDoubt(w)
		}
		return w.seconded
	})
	for ; len(c.wants) > 0; c.wants = c.wants[1:] {
		holder = ws.heads.OtherHolder(l, c.wants[0].Header.Seq, c.source.Key)
		if c.tries < ageTries && (holder != nil || !ws.heads.KnowsHolders()) {
			break
		}
		ws.endDoubt(c.wants[0])
	}
	if len(c.wants) > 0 && holder == nil {
		c.tries++
		if !ws.node.Sync.Starting() {
			ws.progress.Alarm()
		}
	}
	ws.saver.SaveNext()
	return holder, len(c.wants) > 0
}

// savedAge returns the age that a block is saved with. A second holder may only repeat the first. So unless it is a sentry's, a great age counts
// only as far back as the node's last run, when its peers did not have the block. The rest is kept as downtime, which expires nothing.
func (ws *Wants) savedAge(w *Want) (age, downtime time.Duration) {
	born := w.Born
	if w.Noted-born > minorAge && ws.ranBefore && w.Header.Seq >= w.Log.Base && !ws.node.Table.BehindSentries() {
		born = max(born, ws.node.Started-ws.node.Store.LastStop())
	}
	if w.unchecked && w.Header.Seq >= w.Log.Base {
		born = max(born, w.Noted-minorAge)
	}
	return max(ws.node.Now()-born, time.Nanosecond), w.Downtime + born - w.Born // zero would say that this node has made the block
}
