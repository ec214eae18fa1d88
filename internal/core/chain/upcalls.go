package chain

import (
	"github.com/larkcast/larkcast/internal/core/chain/catchup"
	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/peers"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// upcalls is every call from a part to one that is built after it. Each group implements one interface of the caller.
// No constructor may make such a call, since its target does not exist yet.
type upcalls struct{ c *Chain }

// log.Observer

func (u upcalls) Opened(l *log.Log) {
	u.c.catchup.Wants.RecallPushes(l)
	u.c.catchup.Tracker.RecallActivity(l)
}

func (u upcalls) Refreshing(l *log.Log) { u.c.catchup.Bases.WeighHeld(l) }

// peers.Keys

func (u upcalls) KeyQuery() *wire.KeyQuery     { return u.c.keys.KeyQuery() }
func (u upcalls) OverdueKeys() []wire.Producer { return u.c.keys.OverdueKeys() }

// catchup.Progress

func (u upcalls) Alarm()                               { u.c.catchup.Tracker.Alarm() }
func (u upcalls) CreditBody(w *catchup.Want, size int) { u.c.catchup.Tracker.CreditBody(w, size) }

func (u upcalls) OnJudged(l *log.Log, lister *peer.Peer, got catchup.Listing) {
	u.c.catchup.Pursuer.OnJudged(l, lister, got)
}

func (u upcalls) NoteSaved(l *log.Log, h *block.Header, published env.Time) {
	u.c.catchup.Tracker.NoteSaved(l, h, published)
}

func (u upcalls) StartSuspectsOld(l *log.Log, seq uint64) bool {
	return u.c.catchup.Tracker.StartSuspectsOld(l, seq)
}

// catchup.Receipts

func (u upcalls) AnswerRequests(l *log.Log)   { u.c.receipts.AnswerRequests(l) }
func (u upcalls) ObjectToRequests(l *log.Log) { u.c.receipts.ObjectToRequests(l) }

// catchup.Holds

func (u upcalls) RenewHolds() []store.Hold                         { return u.c.keys.RenewHolds() }
func (u upcalls) Unconfirmed(r peers.Respondents) []store.Position { return u.c.keys.Unconfirmed(r) }
func (u upcalls) NoteDamaged(h *block.Header)                      { u.c.keys.NoteDamaged(h) }

// catchup.Places

func (u upcalls) ForgetPlaces()                      { u.c.keys.ForgetPlaces() }
func (u upcalls) TakePlaces(forced bool)             { u.c.keys.TakePlaces(forced) }
func (u upcalls) HoleWatchdogs() []*catchup.Watchdog { return u.c.keys.HoleWatchdogs() }
