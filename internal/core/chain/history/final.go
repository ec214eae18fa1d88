package history

import (
	"maps"
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/heads"
	"github.com/larkcast/larkcast/internal/core/chain/local"
	"github.com/larkcast/larkcast/internal/core/chain/logs"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// finality is the state of the polls that make ends final. Without those, whoever has a removed key could publish
// with it on any later day, by starting more nodes than there are. Time alone must not do it: the node may be cut off.
type finality struct {
	open []*logs.Log // the closed histories whose ends are not final
	next env.Time    // when to look whether any is due
	// asking is when the poll under way began, or zero, and asked when the last complete one did.
	asking, asked env.Time
}

// expiry returns when the blocks have gone that were made by a time.
func (es *Endings) expiry(made env.Time) env.Time {
	return made + es.node.Store.Window() + es.node.Store.Grace()
}

// finalFrom returns the earliest time at which an end may become final.
func (es *Endings) finalFrom(l *logs.Log) env.Time {
	switch closed := es.closures.Of(l); {
	case l.Unlisted || !l.Closed():
		return env.Never
	case closed.ceiling == 0:
		return es.expiry(es.met)
	default:
		return es.expiry(max(closed.deadline-es.node.Store.Window()+closed.unnoticed, closed.recalled))
	}
}

func (es *Endings) keepOpen(l *logs.Log) {
	if closed := es.closures.Of(l); !closed.open {
		closed.open, es.finality.open = true, append(es.finality.open, l)
	}
}

func (es *Endings) makeFinal(l *logs.Log) {
	closed := es.closures.Of(l)
	if closed.ceiling == 0 { // the store keeps only ends that have one
		closed.deadline, closed.ceiling = es.met+es.node.Store.Window(), 1
	}
	if closed.final = true; l.Through > closed.end {
		closed.end, closed.endTip = l.Through, 0
	}
}

// anyDue reports whether some end waits for a poll. It may be that of a key which has no log.
func (es *Endings) anyDue(now env.Time) bool {
	for _, r := range es.removed {
		if es.expiry(r.at) <= now {
			return true
		}
	}
	return len(es.node.Network.Former) > 0 && es.finality.asked < es.expiry(es.met) && es.expiry(es.met) <= now ||
		slices.ContainsFunc(es.finality.open, func(l *logs.Log) bool { return !es.closures.Of(l).final && es.finalFrom(l) <= now })
}

// ReviewFinal makes the ends final that are due, once most contacts have answered and most have no more.
// inTouch says that the node is ready, and not on the small side of a partition.
func (es *Endings) ReviewFinal(inTouch bool) {
	f, now := &es.finality, es.node.Now()
	if !inTouch {
		f.asking = 0
		return
	}
	if f.asking == 0 && now >= f.next {
		if f.next = now + local.StaleAfter; es.anyDue(now) {
			f.asking = now
		}
	}
	if f.asking == 0 {
		return
	}
	if !es.heads.Sweep(es.node.Contacts(), f.asking) {
		es.node.ReviewWithin(local.ReviewEvery)
		return
	}
	if local.OverHalf(es.heads.Count((*heads.Row).Vouches), len(es.node.Contacts())) {
		f.asked = f.asking
		es.closeDue()
	}
	f.asking = 0
}

func (es *Endings) closeDue() {
	f, respondents := &es.finality, es.heads.Respondents()
	maps.DeleteFunc(es.removed, func(_ wire.Producer, r removal) bool { return es.expiry(r.at) <= f.asked })
	f.open = slices.DeleteFunc(f.open, func(l *logs.Log) bool {
		closed := es.closures.Of(l)
		if most := es.heads.Median(l, respondents); !closed.final && es.finalFrom(l) <= f.asked && (most == nil || most.Through <= es.LastTaken(l) || l.Retired != nil) {
			es.makeFinal(l)
			es.Save(l)
		}
		closed.open = l.Closed() && !closed.final
		return !closed.open
	})
}

// Exact reports whether no peer's word moves the end of a history.
func (es *Endings) Exact(l *logs.Log) bool {
	return l.Retired != nil || l.Former && es.closures.Of(l).final
}
