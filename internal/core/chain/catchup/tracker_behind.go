package catchup

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/peers"
	"github.com/larkcast/larkcast/internal/core/chain/quorum"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

const (
	// census is how many contacts a ready node asks each second while it may be about to fall behind. Fewer leave
	// a narrow majority to the luck of the draw, and to answers that are seconds old.
	census = 64
	// On a starved node a census may end after LateAfter. Each header then counts as starvedTurns lags older,
	// for the time that it waited to be read and that the next review will.
	starvedTurns = 3
	// activeFor is how long a producer counts as active after its last block.
	activeFor = 10 * time.Minute
)

// activity is a producer and when its latest block was published.
type activity struct {
	log       *log.Log
	published env.Time
}

// noteActive keeps the two producers that published last.
func (tr *Tracker) noteActive(l *log.Log, published env.Time) {
	switch a := &tr.active; {
	case a[0].log == l:
		a[0].published = max(a[0].published, published)
	case a[0].log == nil || published > a[0].published:
		a[0], a[1] = activity{l, published}, a[0]
	case a[1].log == nil || published > a[1].published:
		a[1] = activity{l, published}
	}
}

// oneOfSeveral reports whether another producer is active too.
func (tr *Tracker) oneOfSeveral(producer ident.Key) bool {
	return slices.ContainsFunc(tr.active[:], func(a activity) bool {
		return a.log != nil && a.log.Key != producer && tr.node.Now()-a.published < activeFor
	})
}

// keepsUp reports whether the node is clear of being behind. That takes more than not being found so: peers
// whose answers are late still count, and so do blocks whose headers are yet to be listed. Otherwise one lost
// datagram could make the node ready for a moment.
func (tr *Tracker) keepsUp() bool {
	all, current := tr.possibleLags()
	return !tr.disabling(all) && !tr.disabling(current)
}

// possibleLags returns the lags that may exist by all peers' last answers, and by the current ones.
func (tr *Tracker) possibleLags() (all, current []Lag) {
	now := tr.node.Now()
	all, _ = tr.pursuer.Lags(quorum.OverHalf, (*peers.Row).HasSay, tr.pursuer.MayBeOverdue)
	current, _ = tr.pursuer.Lags(quorum.OverHalf, func(r *peers.Row) bool { return r.Answers(now) }, tr.pursuer.MayBeOverdue)
	return all, current
}

// provenBehind reports whether the current answers show that the node is behind. The operator's word does not change that.
func (tr *Tracker) provenBehind() bool { return tr.disabling(tr.pursuer.CurrentLags()) }

// Trails reports whether the peers' heads show that a running node is too far behind to be ready. It says so before
// it acts on that, since those who ask take their own PollTime.
func (tr *Tracker) Trails() bool { return tr.trails }

// NotSaving reports whether the disk has refused the last blocks, however briefly.
func (tr *Tracker) NotSaving() bool { return tr.saver.Failing() }

// narrowlyClear reports whether a node was behind within LateAfter, and over a third of its peers still say so.
// A narrow majority comes and goes with the peers that are asked. The time limit keeps a minority from holding the node.
func (tr *Tracker) narrowlyClear() bool {
	trailed := tr.trailed
	if trailed == 0 || tr.node.Now()-trailed >= log.LateAfter {
		return false
	}
	likely, _ := tr.pursuer.Lags(quorum.OverAThird, (*peers.Row).HasSay, tr.pursuer.MayBeOverdue)
	return tr.disabling(likely)
}

// disabling reports whether some lags keep the node from being ready.
func (tr *Tracker) disabling(lags []Lag) bool {
	lags = slices.DeleteFunc(slices.Clone(lags), func(found Lag) bool { return found.Greedy })
	return len(lags) > 1 || len(lags) == 1 && (lags[0].Shared || !tr.oneOfSeveral(lags[0].Producer))
}

// Alarm has a running node ask more peers, once a tick at most. A new suspicion must be settled within LateAfter,
// so it begins with a census, and twice as often. An unlucky sample would take the time that the census needs.
func (tr *Tracker) Alarm() {
	now := tr.node.Now()
	urgent := !tr.lapsed() && tr.suspected != env.Never && now-tr.suspected < log.PollTime
	pause := log.TickEvery
	if urgent {
		pause /= 2
	}
	if tr.alarmed != 0 && now-tr.alarmed < pause {
		return
	}
	tr.alarmed = now
	switch likely := tr.likelyBehind(quorum.OverAThird); {
	case likely && !tr.likelyBehind(quorum.OverTwoThirds): // a sample could fall on either side of half
		tr.heads.PollMore(max(census, len(tr.node.Contacts())), log.TickEvery/4)
	case likely || urgent:
		tr.heads.PollMore(census, log.TickEvery/4)
	default:
		tr.heads.PollMore(log.Panel, log.TickEvery/2)
	}
	tr.node.ReviewWithin(log.ReviewEvery)
}

// likelyBehind reports whether a ready node may be behind by the answers that it lacks, or that it will have in a moment:
// some peer has long held a block that it lacks, and a share are ahead of it. For an unlisted producer that share
// is enough: the age of its block is unknown, and a sample may miss the first peers that have held it for long.
func (tr *Tracker) likelyBehind(share quorum.Share) bool {
	if tr.lapsed() {
		return false
	}
	var likely []Lag
	if tr.suspected != env.Never {
		ahead := func(l *log.Log, cl *peers.Claim) bool { return cl.Through > l.Through || tr.pursuer.Overdue(l, cl) }
		likely, _ = tr.pursuer.Lags(share, (*peers.Row).HasSay, ahead)
	}
	for _, key := range tr.heads.LikelyUnlisted(share) {
		likely = append(likely, Lag{Producer: key})
	}
	return tr.disabling(likely)
}

// lacksOldBlock reports whether a block on offer is old enough for peers to have held it for SettleTime. That of
// an unlisted producer may be, since its age is unknown. The few that a routine poll asks may be late with it themselves.
func (tr *Tracker) lacksOldBlock() bool {
	now := tr.node.Now()
	return tr.heads.AnyUnlisted() || slices.ContainsFunc(tr.heads.Claimed(), func(l *log.Log) bool {
		return !tr.limiter.Greedy(l) && slices.ContainsFunc(tr.wants.Of(l), func(w *Want) bool { return w.Owed() && now-w.Born >= log.SettleTime })
	})
}

// lagsByAge returns the producers of which the node awaits a block of at least some age.
func (tr *Tracker) lagsByAge(age time.Duration) (found []Lag) {
	for w := range tr.wants.All() {
		old := tr.wants.Lags(w) && tr.node.Now()-w.Born >= age
		if old && !slices.ContainsFunc(found, func(f Lag) bool { return f.Producer == w.Log.Key }) {
			found = append(found, Lag{Producer: w.Log.Key, Greedy: tr.limiter.Greedy(w.Log)})
		}
	}
	return found
}

// starvedLags returns the producers of which a starved node awaits blocks so old that most peers may have held those for long.
// It goes by the age alone, which errs towards being unready.
func (tr *Tracker) starvedLags() []Lag {
	if !tr.node.NeighbourLag.Starved() {
		return nil
	}
	return tr.lagsByAge(log.SettleTime - starvedTurns*tr.node.NeighbourLag.SchedDelay())
}

// starves reports whether those keep the node from being ready.
func (tr *Tracker) starves() bool {
	found := tr.starvedLags()
	// With the longest lag it may not even have read of other producers' blocks, so one is enough.
	unread := tr.node.NeighbourLag.SchedDelay() >= env.MaxLag && slices.ContainsFunc(found, func(f Lag) bool { return !f.Greedy })
	return unread || tr.disabling(found)
}

// lateHeardLags is starvedLags for a node whose answers wait on the way for longer than SettleTime allows for. The blocks' ages have waited as long.
func (tr *Tracker) lateHeardLags() []Lag {
	delay := tr.heads.Delay()
	if delay <= log.TickEvery/2 {
		return nil
	}
	return tr.lagsByAge(log.SettleTime + log.PollTime - delay)
}

// reviewSuspicion reports whether the node suspects that it is behind. answered says that it has a current answer.
//
// Invariant: only an answer clears a suspicion. It outlasts any silence, so the first answers after one settle it at once.
func (tr *Tracker) reviewSuspicion(answered bool) bool {
	if _, accused := tr.pursuer.Lags(quorum.OverHalf, (*peers.Row).HasSay, tr.pursuer.Overdue); accused {
		tr.suspected = min(tr.suspected, tr.node.Now())
	} else if tr.suspected != env.Never && answered && tr.keepsUp() {
		tr.suspected = env.Never
	}
	return tr.suspected != env.Never
}

// polledEnough reports whether a suspicion has had the answers that settle it. Peers that share a lag have used up
// the time for their own polls, so a panel of them will do.
func (tr *Tracker) polledEnough() bool {
	return tr.node.Now()-tr.suspected >= log.PollTime || tr.heads.KnowsHolders() && slices.Contains(tr.pursuer.CurrentLags(), Lag{Shared: true})
}

// lapsed reports whether a running node is unready.
func (tr *Tracker) lapsed() bool { return tr.phase() > log.Ready }

// reviewLapse makes a running node unready while it is behind or cannot save, and ready again afterwards.
func (tr *Tracker) reviewLapse() {
	now := tr.node.Now()
	answered := tr.heads.Count(func(r *peers.Row) bool { return r.Answers(now) }) > 0
	suspected := tr.reviewSuspicion(answered)
	tr.trails = suspected && tr.disabling(tr.pursuer.OwnLags())
	if suspected || tr.lapsed() || tr.lacksOldBlock() {
		tr.Alarm()
	}
	// With no current answer nothing shows as lagging, so silence ends a lapse only if the peers may be down and nothing is amiss.
	current := answered || !tr.hasSeveralPeers() && tr.wants.Len() == 0 && !suspected
	current = current && !tr.listsUnanswered()
	event := log.KeptUp
	switch {
	case tr.saver.Backlogged() && tr.lapsed(), tr.saver.CannotSave():
		event = log.DiskFailed
	case tr.lapsed() && (!current || !tr.keepsUp()):
		event, tr.trailed = log.FellBehind, now
	case tr.lapsed() && tr.narrowlyClear(), tr.starves(), tr.disabling(tr.lateHeardLags()), tr.awaitsOverdue():
		event = log.FellBehind
	case suspected && tr.polledEnough() && tr.provenBehind():
		event = log.FellBehind
	case !answered && tr.disabling(tr.lagsByAge(log.SettleTime+log.PollTime)): // no poll has ended in time, so the age decides
		event = log.FellBehind
	case !answered && suspected && now-tr.suspected >= log.PollTime && tr.disabling(tr.pursuer.UnlistedLags()): // those have no age
		event = log.FellBehind
	}
	if next, _ := tr.phase().Next(event); next != log.Ready {
		tr.noteUnready(reasonFor(next))
		if tr.overdue == nil && next == log.Behind && tr.node.NeighbourLag.Starved() {
			tr.overdue = new(overdueWait)
		}
	} else if tr.lapsed() {
		tr.overdue = nil
		tr.node.Env.Log.Info("the node is ready again")
	}
	tr.sync.Advance(event)
}

// listsUnanswered reports whether the lists have just changed, and no peer has answered since. Earlier answers show no lag on a key that came or went.
func (tr *Tracker) listsUnanswered() bool {
	now := tr.node.Now()
	return tr.listed != 0 && now-tr.listed < log.FreshFor && tr.heads.Count(func(r *peers.Row) bool { return r.Answers(now) && r.AsOf >= tr.listed }) == 0
}

// RecallActivity notes when the latest block of a new log was published.
func (tr *Tracker) RecallActivity(l *log.Log) {
	if latest := tr.node.Store.Latest(l.Key); latest != nil {
		if published, known := tr.node.PublishedHeld(latest); known {
			tr.noteActive(l, published)
		}
	}
}
