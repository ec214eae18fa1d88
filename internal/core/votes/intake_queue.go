package votes

import (
	"math"
	"slices"
	"time"
	"unsafe"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/judge"
	"github.com/larkcast/larkcast/internal/proto/suite"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// The queues, most urgent first.
const (
	hurried  = iota // urgent votes, by express
	upperHop        // votes to hand on, for which whole subtrees wait
	toGather        // votes that this node gathers
	lastHop         // votes to send to a neighbourhood
	toJudge         // votes that come from the background batch
	fetched         // answers in recovery, which have little of the window left
	leaf            // votes for this node alone
	rejudge         // votes of which the application said not yet
	queues
)

// queue is votes that wait for the tick.
type queue struct {
	// entries is a part of array. A storm's backlog comes and goes with each block, and fresh memory is dear in a virtual machine, so that is kept.
	entries, array []entry
	bytes          int      // of the entries' data
	opened         env.Time // when the first came
	flushed        env.Time // when some were last taken out
	// complete says that nothing is gained by waiting for more.
	complete bool
	// awaited says that consensus or a peer waits for one of the votes.
	awaited bool
	// askers answer the wants that wait for these votes.
	askers []func()
}

func (q *queue) push(now env.Time, e entry) {
	if len(q.entries) == 0 {
		q.opened = now
	}
	e.queued, q.awaited = now, q.awaited || urgent(e.vote)
	q.bytes += len(e.vote.Data)
	if len(q.entries) == cap(q.entries) {
		q.makeRoom()
	}
	q.entries = append(q.entries, e)
}

// makeRoom moves the entries to the start of the array, or of a larger one if they take over half of it.
func (q *queue) makeRoom() {
	if 2*len(q.entries) >= len(q.array) {
		q.array = make([]entry, max(2*len(q.array), 1))
	}
	moved := copy(q.array, q.entries)
	clear(q.entries)
	q.entries = q.array[:moved]
}

// waited returns how long the oldest entry has been in the queue.
func (q *queue) waited(now env.Time) time.Duration {
	if len(q.entries) == 0 {
		return 0
	}
	return now - q.entries[0].queued
}

// remove deletes the entries from first up to, but without, end. It moves none of a long rest.
func (q *queue) remove(first, end int) {
	removed := end - first
	copy(q.entries[removed:end], q.entries[:first])
	clear(q.entries[:removed])
	if q.entries = q.entries[removed:]; len(q.entries) == 0 {
		q.entries = q.array[:0]
	}
}

// idSet is different short IDs.
type idSet []uint64

// verification is one job. While it runs, only the worker writes to it.
type verification struct {
	running bool
	entries []entry
	// weight is that of the entries, and unverified that of the votes.
	weight, unverified int
	fresh              set             // the votes that are not in the window yet
	votes              []*wire.Vote    // of the unverified ones
	genuine            []bool          // by entry
	verdicts           []judge.Verdict // by entry
	askers             []func()        // to call when it is done
	// took is how long the last two jobs did. One alone may have been held up by a pause.
	took [2]time.Duration
	// rate is the weight a second that the last job got through.
	rate float64
}

// newVerification needs no secret for its set. A batch is so small that votes which all fell on one place
// would still cost less than their signatures.
func newVerification() verification { return verification{fresh: newSet(0, 0)} }

func (b *verification) add(e entry) {
	b.entries, b.weight = append(b.entries, e), b.weight+e.vote.Weight()
	b.genuine = append(b.genuine, false)
	b.verdicts = append(b.verdicts, judge.Accept)
	if e.stage <= verified {
		b.fresh.insert(e.vote)
	}
	if e.stage == unverified {
		b.votes, b.unverified = append(b.votes, e.vote), b.unverified+e.vote.Weight()
	}
}

// verify sets genuine for the unverified entries. It runs on a worker.
func (b *verification) verify(suite suite.Suite, domain []byte) {
	if len(b.votes) == 0 {
		return
	}
	genuine := suite.VerifyVotes(domain, b.votes)
	for i := range b.entries {
		if b.entries[i].stage == unverified {
			b.genuine[i], genuine = genuine[0], genuine[1:]
		}
	}
}

func awaitsVerdict(e entry) bool { return e.stage == verified || e.stage == deferred }

// judge sets the verdicts of the genuine entries that need one. It runs on a worker.
func (b *verification) judge(ask func([]*wire.Vote) []judge.Verdict) {
	votes, places := make([]*wire.Vote, 0, len(b.entries)), make([]int, 0, len(b.entries))
	for i, e := range b.entries {
		if b.genuine[i] || awaitsVerdict(e) {
			votes, places = append(votes, e.vote), append(places, i)
		}
	}
	for asked := range slices.Chunk(votes, maxBatch) {
		for i, verdict := range ask(asked) {
			b.verdicts[places[i]] = verdict
		}
		places = places[len(asked):]
	}
}

func (b *verification) reset() {
	clear(b.entries)
	clear(b.votes)
	b.fresh.clear()
	b.entries, b.votes, b.genuine, b.verdicts = b.entries[:0], b.votes[:0], b.genuine[:0], b.verdicts[:0]
	b.running, b.weight, b.unverified = false, 0, 0
}

// batchFor returns the batch that takes a queue's votes now. Those that other nodes wait for never go to the background.
func (in *intake) batchFor(which int) *verification {
	if (which == fetched || which == leaf) && in.load.starved() && !in.backgroundStalled() {
		return &in.background
	}
	return &in.batch
}

// due returns when a queue is to be flushed.
func (in *intake) due(which int) env.Time {
	q, now := &in.queues[which], in.env.Now()
	if len(q.entries) == 0 || in.batchFor(which).running {
		return env.Never
	}
	tick, starved := in.load.tick()+in.load.stretch(), in.load.starved()
	resume := in.load.yielder.resume(starved)
	switch {
	case which == hurried:
		return in.relay.express.pacer.Due()
	case which == toJudge:
		return now
	case which == fetched && q.complete && in.window.filling(): // a pause would fill the queue, and stop the fetching
		return now
	case (which >= fetched || starved && which == lastHop) && now < resume:
		return resume
	case which == rejudge && len(q.entries) > maxQueued: // so many take turns, and cost no more
		return q.flushed + judgeAgain*maxBatch/maxQueued
	case which == rejudge:
		return q.entries[0].queued + judgeAgain
	case which == leaf && in.fillsBatch() && now < q.flushed+batchWait:
		return q.flushed + batchWait
	case which == leaf && len(q.entries) < maxBatch && q.waited(now) < in.load.fillTime():
		return q.entries[0].queued + in.load.fillTime()
	case q.complete || len(q.entries) >= fullBatch:
		return now
	case which <= lastHop && (which < lastHop || !starved) && len(q.entries)*in.window.meanSize() >= fullRun:
		return now
	case which == toGather:
		return q.flushed + in.load.gatherTick() + in.load.stretch()
	case which == leaf, which == fetched:
		return q.opened + tick
	case which == lastHop:
		return q.flushed + tick
	default:
		return q.flushed + tick/hopsPerTick
	}
}

// room returns the weight up to which a queue's votes are added to their batch.
func (in *intake) room(which int) int {
	b := in.batchFor(which)
	if which != leaf || len(b.entries) > 0 {
		return maxBatch
	}
	return int(min(max(b.rate*longestJob.Seconds(), maxBatch), largestBatch))
}

// fillsBatch reports whether the votes for this node alone wait for a full batch. A strained node has its own pace.
// Relays end their ticks early in a storm, and a batch for each of their runs would take a seventh more CPU.
func (in *intake) fillsBatch() bool {
	q := &in.queues[leaf]
	return in.load.meanRate >= stormRate && !in.load.strained() && len(q.entries) < maxBatch && !q.awaited
}

// whenVerified calls serve once the votes that a want may be for have ceased to wait for a full batch. An empty answer would be held against a relay.
func (in *intake) whenVerified(want *wire.VoteWant, serve func(*wire.VoteWant)) {
	q := &in.queues[leaf]
	waits := func(f wire.SlotFilter) bool {
		return slices.ContainsFunc(q.entries, func(e entry) bool { return e.vote.Time>>slotBits == f.Slot })
	}
	// Under lag the batch may have to wait for a block, and askers allow for a backlog.
	prompt := in.load.stretch() == 0 && len(q.entries) <= maxBatch && len(q.askers) < requestsPerSecond
	if !prompt || !in.fillsBatch() && len(q.askers) == 0 || !slices.ContainsFunc(want.Filters, waits) {
		serve(want)
		return
	}
	kept := *want // its bytes are the parser's
	kept.Filters = slices.Clone(want.Filters)
	for i := range kept.Filters {
		kept.Filters[i].Bits = slices.Clone(kept.Filters[i].Bits)
	}
	q.askers, q.awaited, q.complete = append(q.askers, func() { serve(&kept) }), true, true
	in.schedule()
}

// mostOfATick reports whether a queue holds half of a tick's votes, or enough for a batch.
func (in *intake) mostOfATick(q *queue) bool {
	votes := len(q.entries)
	return float64(votes) >= in.load.rate*in.load.tick().Seconds()/2 || votes >= enoughVotes
}

// behind reports whether so many votes wait for the node's processor that it has no time for others.
func (in *intake) behind() bool {
	most := behindVotes
	if in.window.filling() { // a whole window comes at once, and what is not fetched now will be gone
		most = maxQueued / 2
	}
	return len(in.queues[fetched].entries)+len(in.queues[leaf].entries) > most
}

// waiting returns the votes of the slots before end that have come, and are yet to be verified, by slot and short ID.
func (in *intake) waiting(end uint64) map[uint64]idSet { return in.queued(end, true) }

// uncounted is waiting, without the votes that are counted as dropped.
func (in *intake) uncounted(end uint64) map[uint64]idSet { return in.queued(end, false) }

func (in *intake) queued(end uint64, withCounted bool) map[uint64]idSet {
	var slots map[uint64]idSet
	note := func(entries []entry) {
		for i := range entries {
			e := &entries[i]
			if e.stage > verified || e.counted && !withCounted || !in.window.groups.Takes(e.vote) {
				continue
			}
			index := e.vote.Time >> slotBits
			if index >= end || in.window.find(e.vote) != nil {
				continue
			}
			if slots == nil {
				slots = map[uint64]idSet{}
			}
			slots[index] = append(slots[index], e.vote.ShortID())
		}
	}
	note(in.batch.entries)
	note(in.background.entries)
	for which := range rejudge {
		note(in.queues[which].entries)
	}
	for index, ids := range slots {
		slices.Sort(ids)
		slots[index] = slices.Compact(ids)
	}
	return slots
}

func (in *intake) schedule() {
	in.load.backlog, in.load.behind = 0, in.behind()
	if in.env.Lag() > 0 {
		in.load.backlog = max(0, in.queues[leaf].waited(in.env.Now())-in.load.tick())
	}
	next := env.Never
	for which := range queues {
		next = min(next, in.due(which))
	}
	if next == env.Never {
		in.timer.Stop()
	} else {
		// A block may end sooner than votes would wait for it.
		in.timer.Reset(min(max(0, next-in.env.Now()), 2*maxTick))
	}
}

// flush moves the queues that are due to their batches, and starts those.
func (in *intake) flush() {
	for which := range queues {
		if in.due(which) <= in.env.Now() {
			q := &in.queues[which]
			in.drain(q, in.batchFor(which), in.room(which))
			in.batch.askers, q.askers = append(in.batch.askers, q.askers...), nil
		}
	}
	in.startBackground()
	in.startBatch()
	in.schedule()
}

// startBatch has a worker verify and judge the batch, unless it needs neither.
func (in *intake) startBatch() {
	b := &in.batch
	if b.running {
		return
	}
	suite, domain, judge := in.suite, in.voterSet.domain, in.judge
	if len(b.votes) == 0 && (judge == nil || !slices.ContainsFunc(b.entries, awaitsVerdict)) {
		in.finish()
		return
	}
	b.running = true
	in.env.Start(env.Job{Work: env.VerifyVotes, Units: b.unverified, Done: in.timed(b, in.finish), Run: func() {
		b.verify(suite, domain)
		if judge != nil {
			b.judge(judge)
		}
	}})
}

// timed returns what ends a batch's job that starts now.
func (in *intake) timed(b *verification, done func()) func() {
	began := in.env.Now()
	return func() {
		b.took = [2]time.Duration{in.env.Now() - began, b.took[0]}
		b.rate = float64(b.weight) / max(b.took[0], time.Millisecond).Seconds()
		done()
	}
}

// drain moves a queue's entries to a batch, as far as they fit and still need it. Of several copies of
// a vote only one goes in. The others wait, and need no verification if that one was genuine.
func (in *intake) drain(q *queue, b *verification, room int) {
	now, wall := in.env.Now(), in.window.now()
	looked, copies, takes := 0, 0, time.Duration(0)
	if len(q.entries) > behindVotes {
		in.backlogAt = now
	}
	if len(q.entries) > maxBatch { // a vote that would expire in the batch takes the place of one that would not
		takes = min(b.took[0], b.took[1])
	}
	in.voterSet.prefetchLimits(q.entries[:min(len(q.entries), room)])
	for ; looked < len(q.entries) && b.weight < room; looked++ {
		e := q.entries[looked]
		if e.stage <= verified && b.fresh.find(e.vote) != nil {
			q.entries[copies] = e
			copies++
			continue
		}
		q.bytes -= len(e.vote.Data)
		if e.stage > verified || in.stillWanted(&e, wall, takes) {
			b.add(e)
		}
	}
	q.remove(copies, looked)
	q.flushed, q.awaited = now, q.awaited && len(q.entries) > 0
	q.complete = b.weight >= room && len(q.entries) > 0
	if len(q.entries) > 0 && !q.complete {
		q.opened = now
	}
}

// stillWanted looks again at an entry that is not in the window, before a job that takes some time verifies or judges it.
func (in *intake) stillWanted(e *entry, wall uint64, takes time.Duration) bool {
	var cause env.Counter
	switch known := in.window.find(e.vote); {
	case known != nil:
		return in.repeated(e, known)
	case in.banned(e.from, &e.vote.Voter):
		cause = "drop_vote_banned_sender"
	case !in.mayAdd(e, wall, takes):
		cause = "drop_vote_no_time"
	default:
		cause = in.charge(e, wall, true)
	}
	if cause != "" {
		in.drop(e, cause, wall)
	}
	return cause == ""
}

// finish acts on the batch, and sends on what is to be sent.
func (in *intake) finish() {
	b, wall, start := &in.batch, in.window.now(), in.window.start()
	in.voterSet.prefetchLimits(b.entries)
	for i := range b.entries {
		in.settle(&b.entries[i], b.genuine[i], b.verdicts[i], wall, start)
	}
	askers := b.askers
	b.askers = nil
	b.reset()
	in.load.measure()
	in.relay.flush()
	for _, serve := range askers {
		serve()
	}
	in.schedule()
}

// backgroundStalled reports whether votes are owed the usual priority: a machine that is never idle must not starve them.
// Every pause ends with a low rate. Where blocks outlast their pause, that would set the votes against them. So there
// a batch must really have stalled, and blocks must be in time again.
func (in *intake) backgroundStalled() bool {
	y := &in.load.yielder
	return in.load.rate < stormRate && (in.env.Now() >= y.overrunEnds || in.background.took[0] > minResume && !y.blocksSlow())
}

// startBackground has the signatures of the background batch verified at low priority. All else is left to an
// ordinary batch: the application's judge may take locks, and is never called from two threads at once.
func (in *intake) startBackground() {
	b := &in.background
	if b.running || len(b.entries) == 0 {
		return
	}
	b.running = true
	suite, domain := in.suite, in.voterSet.domain
	in.env.Start(env.Job{Work: env.VerifyBackground, Units: b.unverified, Done: in.timed(b, in.finishBackground), Run: func() {
		b.verify(suite, domain)
	}})
}

// finishBackground queues the genuine votes of the background batch to be judged.
func (in *intake) finishBackground() {
	b := &in.background
	for i, e := range b.entries {
		if e.stage == unverified {
			if !b.genuine[i] {
				in.failed(&e)
				continue
			}
			e.stage = verified
		}
		in.queues[toJudge].push(in.env.Now(), e)
	}
	b.reset()
	in.schedule()
}

// Receiving a vote costs more than verifying and delivering it, so a node that a storm has left behind soon catches up afterwards.
// A vote that came in time therefore waits for the processor for as long as its copies can be recognised. See journal/votes-backlog.md.
//
// Invariant: a vote that is not delivered by the end of the grace is counted as dropped, even if it still waits. So the counts
// are as prompt as on any node, and a kill takes no more votes uncounted. If it is delivered after all, it counts as regained.

const (
	// A vote may be queuedGrace past the window when it is verified, and settledGrace when it is delivered. Without that
	// difference, a node whose backlog is that long would verify each batch in vain.
	queuedGrace, settledGrace = settledGrace - time.Second, retention - Window - time.Second
	// Up to maxBacklogged votes wait for this node alone, with up to maxBackloggedBytes of data: 5,000 small ones a second, for all that time.
	maxBacklogged, maxBackloggedBytes = 96 << 10, 40 << 20
)

// mayAdd reports whether a vote that has waited can still enter the window, after a job that takes some time.
func (in *intake) mayAdd(e *entry, wall uint64, takes time.Duration) bool {
	if takes > settledGrace-queuedGrace && e.vote.Time < before(wall, max(Window+settledGrace-takes, Window)) {
		return false
	}
	if e.stage == unverified {
		return in.window.open(e.vote, wall, queuedGrace)
	}
	return in.window.open(e.vote, wall, settledGrace)
}

// hasTimeForMore reports whether a vote that is fetched would take no other's place. A node that is behind must be starved:
// only then does recovery wait until the push has surely failed.
func (in *intake) hasTimeForMore() bool {
	return !in.behind() || in.load.starved() && len(in.queues[fetched].entries) <= behindVotes && in.queues[leaf].waited(in.env.Now()) < queuedGrace
}

// countLosses counts the votes that have not been delivered by the end of the grace.
func (in *intake) countLosses() {
	wall := in.window.now()
	end := before(wall, Window+grace) >> slotBits
	for which := range rejudge {
		for i := range in.queues[which].entries {
			e := &in.queues[which].entries[i]
			sought := which == fetched && in.window.overdue(e.vote, wall) // the counts of its slot have found it
			if !e.counted && e.stage <= verified && e.vote.Time>>slotBits < end && in.window.find(e.vote) == nil && !sought {
				in.drop(e, "drop_vote_no_time", wall)
			}
		}
	}
	in.losses.expire(in.uncounted, in.firstQueued())
	in.shrink()
}

// shrink gives back the memory of a backlog, once there has been none for a Window.
func (in *intake) shrink() {
	if in.env.Now() < in.backlogAt+Window {
		return
	}
	for which := range queues {
		if q := &in.queues[which]; len(q.array) > behindVotes && len(q.entries) <= maxBatch {
			q.array = slices.Clip(append([]entry(nil), q.entries...))
			q.entries = q.array
		}
	}
	for _, b := range []*verification{&in.batch, &in.background} {
		if !b.running && cap(b.entries) > behindVotes {
			*b = verification{fresh: newSet(0, 0), took: b.took, rate: b.rate}
		}
	}
}

// firstQueued returns the first slot that has a vote which may yet enter the window, counted or not.
func (in *intake) firstQueued() uint64 {
	first, kept := uint64(math.MaxUint64), in.window.oldestKept()
	note := func(entries []entry) {
		for i := range entries {
			if e := &entries[i]; e.stage <= verified {
				first = min(first, max(e.vote.Time>>slotBits, kept))
			}
		}
	}
	note(in.batch.entries)
	note(in.background.entries)
	for which := range rejudge {
		note(in.queues[which].entries)
	}
	return first
}

// drop counts an entry's vote as dropped, unless it has been.
func (in *intake) drop(e *entry, cause env.Counter, wall uint64) {
	if !e.counted {
		e.counted = true
		in.losses.onDropped(e.vote, cause, wall)
	}
}

const (
	// Votes are allocated slabVotes at a time, and their data slabBytes at a time.
	// Larger slabs save no time, and keep more votes that have expired.
	slabVotes, slabBytes = 128, 16 << 10
	// maxDebt is room for a few batches of votes that wait to be verified.
	maxDebt = 1 << 20
	// Each byte of a genuine vote makes up for one part in keptPerWasted of a byte that was wasted.
	// Fewer parts end the single allocations sooner after a flood, and let forgeries take more memory.
	keptPerWasted = 4
)

// memory gives the votes that come off the wire a place, with no allocation for each.
//
// A slab lasts as long as any of its votes, so the forgeries and repeats in it stay in memory too. They are
// counted as a debt that only genuine votes pay off, and beyond maxDebt each vote is allocated singly. So over
// any period slabs waste at most maxDebt, and one part in keptPerWasted of the genuine votes' size.
//
// Slabs are never used again, so the uplink and the application's readers may hold a vote as long as they like.
type memory struct {
	// votes and data are the rest of the present slabs.
	votes []wire.Vote
	data  []byte
	// debt is the bytes in slabs that have not proved to be genuine votes, less what has been paid off.
	debt int
}

func footprint(vote *wire.Vote) int { return int(unsafe.Sizeof(*vote)) + len(vote.Data) }

// place returns a lasting copy of a vote, and whether that is in a slab.
func (m *memory) place(vote *wire.Vote) (copied *wire.Vote, inSlab bool) {
	if m.debt > maxDebt || vote.Large() {
		single := *vote
		single.Data = slices.Clone(vote.Data)
		return &single, false
	}
	m.debt += footprint(vote)
	size := len(vote.Data)
	if len(m.votes) == 0 {
		m.votes = make([]wire.Vote, slabVotes)
	}
	if len(m.data) < size {
		m.data = make([]byte, slabBytes)
	}
	copied = &m.votes[0]
	*copied = *vote
	copied.Data = m.data[:size:size]
	copy(copied.Data, vote.Data)
	m.votes, m.data = m.votes[1:], m.data[size:]
	return copied, true
}

// kept notes that an entry's vote has entered the window.
func (m *memory) kept(e *entry) {
	paid := footprint(e.vote) / keptPerWasted
	if e.inSlab {
		paid += footprint(e.vote)
	}
	m.debt = max(0, m.debt-paid)
}
