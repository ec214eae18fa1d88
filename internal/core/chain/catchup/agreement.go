package catchup

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/peers"
	"github.com/larkcast/larkcast/internal/core/chain/quorum"
	"github.com/larkcast/larkcast/internal/core/chain/trust"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// keysEvery is how often a running node asks the trusted nodes with which it keeps sessions.
const keysEvery = 5 * time.Second

// askAllPause is the pause between the rounds in which all trusted nodes are asked because of the same one's sum.
var askAllPause = env.Backoff{First: log.TickEvery, Last: 5 * time.Minute}

// Agreement is what most of the trusted nodes say of the keys that have left. That counts as if it stood in the lists.
//
// An initial sync asks them all. A running node asks only those that it keeps sessions with, which tell it a sum of what they take
// to be agreed. If that is not its own, it asks all again.
//
// Invariants:
//   - A fact is adopted once most of the listed nodes say it, and dropped once so many deny it that most cannot say it.
//   - Silence changes nothing, and what was adopted outlives a restart.
type Agreement struct {
	ground
	// changed is called after a change of Network.
	changed func()

	lists     *network.Network // as the node was given them
	statement statement
	views     []*view // in the order of the list

	facts map[fact]bool
	sum   uint64
	held  map[ident.Key][]network.Retired // the facts that are held, the highest first
	// tallied is false while a view or the lists have changed since the facts were counted, and open has the facts that the others may yet carry.
	tallied   bool
	talliedAt env.Time
	open      bool

	// An initial sync waits for the agreement from waitingSince on, or that is Never. It gives up AnswerWait after patientFrom, or after most have last been heard.
	starting                  bool
	waitingSince, patientFrom env.Time
	relisted                  bool // during that wait
	// No block is saved in that wait, until AnswerWait after heardAt, when a peer was first heard in it. An initial sync may never get a quorum.
	heardAt env.Time
	holding bool
	suspend int // the number of the last that was seen

	// Peers are asked for quotes in turn. Those count from the end of that hold.
	quotesAsked env.Time
	quotesTurn  int
	quotesCount bool
}

// fact is one thing that is said of a key. With nothing but the key, it says that the key has left.
type fact struct {
	network.Retired
	// held says that a branch ends there on the speaker's disk. Otherwise its lists say so.
	held bool
}

// view is what one trusted node says.
type view struct {
	key     ident.Key
	query   wire.KeysQuery // for what has changed since
	states  map[ident.Key]said
	whole   bool // the last page has come
	fresh   bool // and in the present initial sync, if there is one
	inquiry *trust.Inquiry
	asked   env.Time
	paged   env.Time // when its latest page came
	pages   int      // since the last whole answer
	due     bool
	// Its sum makes the node ask all again only from quietUntil on.
	pause      time.Duration
	quietUntil env.Time

	seals        seals
	sealsInquiry *trust.Inquiry
}

type said struct {
	facts  []fact
	sealAt env.Time
}

// newAgreement returns what an earlier run has adopted.
func newAgreement(g ground, changed func()) *Agreement {
	ag := &Agreement{ground: g, changed: changed, facts: map[fact]bool{}, waitingSince: env.Never}
	if len(g.node.Trust.Listed()) > 0 {
		for _, r := range g.node.Store.Agreed() {
			ag.facts[fact{Retired: r}] = true
		}
	}
	g.node.Trust.Serve(wire.WordKeys, ag.serve)
	g.node.Trust.Serve(wire.WordSeals, ag.serveSeals)
	ag.SetLists(g.node.Network)
	ag.index()
	return ag
}

// SetLists takes the node's own lists. It follows trust.Nodes.SetNetwork.
func (ag *Agreement) SetLists(n *network.Network) {
	ag.lists, ag.statement.keys, ag.tallied = n, nil, false
	old := ag.views
	ag.views = nil
	for _, key := range ag.node.Trust.Listed() {
		if i := slices.IndexFunc(old, func(v *view) bool { return v.key == key }); i >= 0 {
			ag.views = append(ag.views, old[i])
		} else {
			ag.views = append(ag.views, &view{key: key, due: true})
		}
	}
	if len(ag.views) == 0 && len(ag.facts) > 0 {
		clear(ag.facts)
		ag.index()
	}
}

// Network returns the node's lists with what is agreed. Only a seal takes a key from the node's own producers.
func (ag *Agreement) Network() *network.Network {
	if len(ag.facts) == 0 {
		return ag.lists
	}
	m := network.Members{Producers: ag.lists.Producers}
	for f := range ag.facts {
		switch {
		case f.held, !f.Sealed && ag.lists.IsProducer(f.Key):
		case f.Retired == network.Retired{Key: f.Key}:
			m.Former = append(m.Former, f.Key)
		default:
			m.Retired = append(m.Retired, f.Retired)
		}
	}
	n := ag.lists.With(m)
	n.Voters = ag.lists.Voters
	return n
}

// Overruled returns some of the node's own producers that are sealed by agreement.
func (ag *Agreement) Overruled() (keys []ident.Key) {
	for _, r := range ag.node.Network.Retired {
		if len(keys) < log.MaxNamed && ag.lists.IsProducer(r.Key) && !slices.Contains(keys, r.Key) {
			keys = append(keys, r.Key)
		}
	}
	return keys
}

// Awaited reports whether an initial sync has yet to hear enough of the trusted nodes.
func (ag *Agreement) Awaited() bool { return ag.waitingSince != env.Never }

// holdsBlocks reports whether the trusted nodes may be about to seal any key. That begins with an initial sync or a sleep, and not only at the next review.
func (ag *Agreement) holdsBlocks() bool {
	return len(ag.views) > 0 && (ag.slept() || ag.node.Sync.Starting() && (!ag.starting || ag.holding))
}

func (ag *Agreement) slept() bool { return ag.node.Env.LastSuspend().Number != ag.suspend }

// Review asks the trusted nodes that are due, and counts their answers. It reports whether the initial sync has to begin again.
func (ag *Agreement) Review() (startAgain bool) {
	now, starting := ag.node.Now(), ag.node.Sync.Starting()
	if starting && (!ag.starting || ag.slept()) && len(ag.views) > 0 {
		ag.waitingSince, ag.patientFrom, ag.relisted = now, env.Never, false
		ag.heardAt, ag.holding, ag.quotesCount = env.Never, true, false
		for _, v := range ag.views {
			v.inquiry.Cancel()
			v.fresh, v.due = false, true
		}
	}
	ag.starting, ag.suspend = starting, ag.node.Env.LastSuspend().Number
	for _, v := range ag.views {
		if !v.inquiry.Open() && (v.due || ag.Awaited() && !v.fresh && now-v.asked >= log.TickEvery || now-v.asked >= keysEvery && ag.polls(v)) {
			ag.ask(v)
		}
	}
	if !ag.tallied && len(ag.views) > 0 && (ag.Awaited() || now-ag.talliedAt >= log.TickEvery) {
		ag.tally()
	}
	return ag.Awaited() && ag.reviewWait()
}

// polls reports whether a trusted node is asked as a matter of routine.
func (ag *Agreement) polls(v *view) bool {
	if ag.node.Trust.SelfListed() || ag.node.Table.BehindSentries() {
		return true
	}
	for _, p := range ag.node.Trust.Kept() {
		if p.Key == v.key {
			return true
		}
	}
	return false
}

// reviewWait ends an initial sync's wait once the rest can change nothing, or most have been silent for long.
func (ag *Agreement) reviewWait() (startAgain bool) {
	now, most := ag.node.Now(), ag.node.Trust.Majority()
	if ag.node.Sync.Informed() {
		ag.patientFrom = min(ag.patientFrom, now)
	}
	if ag.heardAt == env.Never && ag.heads.Count(func(r *peers.Row) bool { return r.Peer.Heard > ag.waitingSince }) > 0 {
		ag.heardAt = now
	}
	if ag.holding && now-ag.heardAt >= log.AnswerWait {
		ag.quotesCount = true
		ag.tally() // while a seal still drops the blocks that wait
		ag.holding = false
	}
	ag.askQuotes()
	var paged []env.Time
	for _, v := range ag.views {
		paged = append(paged, v.paged)
	}
	mostPaged, anyListed := quorum.Highest(paged, most)
	unheard := log.Count(ag.views, func(v *view) bool { return !v.fresh })
	if ag.starting && anyListed && (unheard >= most || ag.open) && now-max(ag.patientFrom, mostPaged) < log.AnswerWait {
		return false
	}
	// The answers that the initial sync has had so far leave out the added keys, and it has long given up on those that it put off.
	again := ag.relisted || now-ag.waitingSince > log.TickEvery && slices.ContainsFunc(ag.heads.Claimed(), (*log.Log).Closed)
	ag.waitingSince, ag.holding = env.Never, false
	return again && ag.starting
}

func (ag *Agreement) ask(v *view) {
	v.asked, v.due = ag.node.Now(), false
	if v.key == ag.node.Self {
		for ag.take(v, ag.page(v.query)) {
		}
		return
	}
	v.inquiry = ag.node.Trust.Ask(trust.Question{
		Kind: wire.WordKeys, Query: wire.Marshal(&v.query), To: []ident.Key{v.key}, For: log.AnswerWait,
		Answer: func(word trust.Word) {
			var w wire.KeysWord
			switch err := wire.Unmarshal(word.Payload, &w); {
			case err != nil:
				ag.node.Env.Count("drop_word_malformed")
			case ag.take(v, &w):
				ag.ask(v)
			default:
				ag.compare(v, w.Agreed)
				ag.renewSeals(v, w.SealsDate)
			}
		},
	})
}

// take enters one page of an answer, and reports whether the next is to be asked for.
func (ag *Agreement) take(v *view, w *wire.KeysWord) (more bool) {
	now := ag.node.Now()
	if w.Run != v.query.Run || v.states == nil {
		v.states, v.whole = map[ident.Key]said{}, false
	}
	for _, s := range w.Keys {
		if delete(v.states, s.Key); !s.Withdrawn && len(v.states) < 2*maxStated {
			v.states[s.Key] = said{factsOf(s), now + time.Duration(s.OpenSeconds)*time.Second}
		}
	}
	v.query, v.paged = wire.KeysQuery{Run: w.Run, After: w.Through}, now
	if w.More {
		v.whole, v.pages = false, v.pages+1
		return v.pages < 2*maxStated // no honest answer is longer
	}
	v.pages = 0
	if len(w.Keys) > 0 || !v.whole || !v.fresh {
		v.whole, v.fresh, ag.tallied = true, true, false
		ag.node.ReviewWithin(log.ReviewSoon)
	}
	return false
}

// factsOf leaves out the ends that no list could have, and repeats.
func factsOf(s wire.KeyState) []fact {
	facts := []fact{{Retired: network.Retired{Key: s.Key}}}
	if s.Sealed {
		facts = append(facts, fact{Retired: network.Retired{Key: s.Key, Sealed: true}})
	}
	for _, end := range s.Ends {
		f := fact{network.Retired{Key: s.Key, Seq: end.Seq, Hash: end.Hash, Lineage: network.Lineage(end.Lineage), Sealed: s.Sealed && end.Listed}, !end.Listed}
		if end.Seq <= log.MaxSeq && f.Check() == nil && !slices.Contains(facts, f) {
			facts = append(facts, f)
		}
	}
	return facts
}

// compare has all trusted nodes asked if one's sum is not this node's. One that keeps differing does that ever more seldom.
func (ag *Agreement) compare(v *view, sum uint64) {
	switch now := ag.node.Now(); {
	case sum == ag.sum:
		v.pause, v.quietUntil = 0, 0
	case now >= v.quietUntil && !ag.Awaited() && !ag.node.Trust.SelfListed():
		v.pause = askAllPause.Next(v.pause)
		v.quietUntil = now + v.pause
		for _, other := range ag.views {
			other.due = other.due || now-other.asked >= log.TickEvery
		}
	}
}

// tally brings the facts up to date with the views.
func (ag *Agreement) tally() {
	ag.tallied, ag.talliedAt, ag.open = true, ag.node.Now(), false
	heard := slices.DeleteFunc(slices.Clone(ag.views), func(v *view) bool { return !v.whole || ag.Awaited() && !v.fresh })
	votes, sealAt := map[fact]int{}, map[ident.Key][]env.Time{}
	for f := range ag.facts {
		votes[f] = 0
	}
	for _, v := range heard {
		for key, s := range v.states {
			sealAt[key] = append(sealAt[key], s.sealAt)
			for _, f := range s.facts {
				votes[f]++
			}
		}
	}
	for _, f := range ag.quotedByMost() {
		votes[f] = len(ag.views)
	}
	changed, relisted := false, false
	for f, count := range votes {
		vote := quorum.Tally{Yes: count, No: max(0, len(heard)-count), Silent: len(ag.views) - max(len(heard), count)}
		stands := vote.Won() || ag.facts[f] && vote.Pending()
		ag.open = ag.open || vote.Pending()
		if stands == ag.facts[f] {
			continue
		}
		if changed, relisted, ag.facts[f] = true, relisted || !f.held, true; !stands {
			delete(ag.facts, f)
		}
	}
	if changed {
		ag.index()
	}
	if before := ag.node.Network; relisted {
		ag.statement.keys = nil
		ag.changed()
		ag.relisted = ag.relisted || !before.SameProducers(ag.node.Network)
	}
	for key, times := range sealAt {
		// Most have sealed the key by then. The margin keeps the trusted nodes from following each other's rounding.
		if at, told := quorum.UpperMedian(times, len(ag.views)); told && at < ag.node.Store.SealTime(key)-keysEvery {
			ag.node.Store.SealBy(key, at)
		}
	}
}

// index follows a change of the facts, and has the store keep those that shape the lists.
func (ag *Agreement) index() {
	var kept []network.Retired
	ag.sum, ag.held = 0, map[ident.Key][]network.Retired{}
	for _, f := range slices.SortedFunc(maps.Keys(ag.facts), func(a, b fact) int {
		return cmp.Or(a.Compare(b.Retired), log.One(a.Sealed)-log.One(b.Sealed))
	}) {
		state := wire.KeyState{Key: f.Key, Sealed: f.Sealed, Ends: []wire.KeyEnd{{Seq: f.Seq, Hash: f.Hash, Lineage: uint64(f.Lineage), Listed: !f.held}}}
		hash := sha256.Sum256(wire.Marshal(&wire.KeysWord{Keys: []wire.KeyState{state}}))
		if ag.sum += binary.BigEndian.Uint64(hash[:]); f.held {
			ag.held[f.Key] = append(ag.held[f.Key], f.Retired)
		} else {
			kept = append(kept, f.Retired)
		}
	}
	ag.node.Store.NoteAgreed(kept)
}
