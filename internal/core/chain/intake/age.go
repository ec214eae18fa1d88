package intake

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/local"
	"github.com/larkcast/larkcast/internal/core/chain/logs"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// A header carries no time, so a block's age is the word of peers. It is saved with the block and decides when
// the block expires. So a great age is checked with a second peer before the save, and the lower one counts.

const (
	// minorAge is the greatest age that is taken on one peer's word. A liar can shorten the window by this much.
	// Lower makes a node list headers twice after shorter outages.
	minorAge = time.Minute
	// ageTries is how many rounds of questions, ListRetry apart, the other peers get. More are safer on a
	// lossy link, and delay catch-up from a sole holder for longer.
	ageTries = 10
	// ageBatching lets the datagrams of one answer arrive, so that one List covers them all.
	ageBatching = 5 * time.Millisecond
)

// ageDoubt is an age that only one peer has given. The block is fetched meanwhile, and is not saved.
type ageDoubt struct {
	source *peer.Peer
	tries  int
	due    env.Time
}

// ageChecks is the producers that have awaited blocks with an ageDoubt.
type ageChecks struct {
	logs  []*logs.Log
	timer *env.Timer
}

// noteAge follows a peer's giving the age of an awaited block. first says that the header came with it.
func (ws *Wants) noteAge(w *Want, from *peer.Peer, first bool) {
	switch {
	case first && w.Noted-w.Born > minorAge:
		w.doubt = &ageDoubt{source: from}
		if !ws.backlogs.Of(w.Log).agesInDoubt {
			ws.backlogs.Of(w.Log).agesInDoubt = true
			ws.ageChecks.logs = append(ws.ageChecks.logs, w.Log)
		}
		ws.ageChecks.timer.Within(ageBatching)
	case w.doubt != nil && ws.heads.Chosen(from) && from.Key != w.doubt.source.Key:
		w.doubt = nil
	}
}

// checkAges asks about the ages in doubt, and has the blocks saved for which there is nobody to ask.
func (ws *Wants) checkAges() {
	ws.ageChecks.logs = slices.DeleteFunc(ws.ageChecks.logs, func(l *logs.Log) bool {
		ws.backlogs.Of(l).agesInDoubt = ws.checkAgesOf(l)
		return !ws.backlogs.Of(l).agesInDoubt
	})
	if len(ws.ageChecks.logs) > 0 {
		ws.ageChecks.timer.Within(local.ReviewEvery)
	}
	ws.saver.SaveNext()
}

// checkAgesOf reports whether some of a producer's ages are still in doubt.
func (ws *Wants) checkAgesOf(l *logs.Log) (inDoubt bool) {
	now := ws.node.Now()
	var due []*Want
	for _, w := range ws.Of(l) {
		if w.doubt != nil && now >= w.doubt.due {
			due = append(due, w)
		}
	}
	for len(due) > 0 {
		first := due[0]
		holder := ws.heads.OtherHolder(l, first.Header.Seq, first.doubt.source.Key)
		if first.doubt.tries >= ageTries || holder == nil && ws.heads.KnowsHolders() {
			first.doubt = nil
			due = due[1:]
			continue
		}
		span := wire.Span{First: first.Header.Seq, Last: first.Header.Seq}
		for len(due) > 0 && due[0].doubt.source == first.doubt.source && due[0].Header.Seq < span.First+local.MaxEntries {
			span.Last = due[0].Header.Seq
			due[0].doubt.tries++
			due[0].doubt.due = now + local.ListRetry
			due = due[1:]
		}
		if holder != nil {
			ws.heads.RequestHeaders(l, holder, 0, []wire.Span{span}, false)
		} else if !ws.readiness.Starting() {
			ws.readiness.Alarm()
		}
	}
	return slices.ContainsFunc(ws.Of(l), func(w *Want) bool { return w.doubt != nil })
}
