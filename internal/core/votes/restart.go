package votes

import (
	"cmp"
	"time"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

// A node that starts has its link and its processors full of handshakes and old blocks, for a time that it does not control.
// So the votes from a quickRestart before its start are owed to it, like those for which it has no CPU, and those that it finds itself
// to lack once their window is over. They do not expire with the window.
//
// Invariant: a node asks for an owed vote, and takes it, for as long as its peers keep it. See journal/votes-restart.md.

// join extends the owed votes up to now while the links are jammed or the node is short of CPU, as when a whole machine starts or returns from a partition.
// It is owed those that were in the window when that began.
func (w *window) join(ready, jammed bool) {
	ran, lag := w.env.Now()-w.started, w.env.Lag()
	wasJoined := w.joined
	if w.joined = !jammed && (lag < busyLag || lag < rejoinLag && ready && wasJoined); w.joined {
		return
	}
	if first, end := w.owed(); wasJoined && first >= end {
		w.owedFrom = max(w.owedFrom, ran-Window-lag)
	} else if wasJoined { // what is still owed stays so
		w.owedFrom = max(w.owedFrom, ran-retention)
	}
	w.owedUntil = min(ran, w.owedFrom+longestJoin)
}

// owe adds the slots from first to last to the owed ones, as far as they are from after the start and peers may still keep them.
func (w *window) owe(first, last uint64) {
	start := w.start()
	if first = max(first, start>>slotBits+1, w.oldestKept()); first > last {
		return
	}
	from, until := time.Duration(first<<slotBits-start)*time.Microsecond, time.Duration(last<<slotBits-start)*time.Microsecond
	if first, end := w.owed(); first < end {
		from, until = min(from, w.owedFrom), max(until, w.owedUntil)
	}
	w.owedFrom, w.owedUntil = from, until
}

// owed returns the slots from first up to, but without, end that are owed and may still be kept. Later there are none.
func (w *window) owed() (first, end uint64) {
	start, kept := w.start(), max(w.oldestKept(), min(w.evicted+1, w.oldest()))
	return max(before(start+micros(w.owedFrom+quickRestart), quickRestart)>>slotBits, kept), (start+micros(w.owedUntil))>>slotBits + 1
}

// owes reports whether a slot is among the owed ones.
func (w *window) owes(index uint64) bool {
	first, end := w.owed()
	return first <= index && index < end
}

// overdue reports whether a vote is past the window, and is owed.
func (w *window) overdue(v *wire.Vote, now uint64) bool {
	return v.Time < before(now, Window) && w.owes(v.Time>>slotBits)
}

// withOwed returns a slot, or the first owed one if that is earlier.
func (w *window) withOwed(index uint64) uint64 {
	if first, end := w.owed(); first < end {
		return min(index, first)
	}
	return index
}

// seek has the node ask for what it lacks of some slots for as long as peers keep them. Its polls then show those slots,
// so that peers which lack votes there seek them too. A node that has no room would only take it from newer votes.
func (r *recovery) seek(first, last uint64) {
	if r.window.joined && !r.load.shedding() && r.hasRoom() {
		r.window.owe(first, last)
	}
}

// seekShown seeks the slots before the usual ones in which a tally shows more votes than the node has.
func (r *recovery) seekShown(tally *wire.VoteTally) {
	w := r.window
	end := w.oldestTallied()
	if w.narrow() { // it counts no losses by slot, which would have it seek them
		end = w.oldest()
	}
	for index := max(tally.First, w.oldestKept()); index < end && index-tally.First < uint64(len(tally.Slots)); index++ {
		if _, had := w.taken(cmp.Or(w.slot(index), &slot{})); int(tally.Slots[index-tally.First].Count) > had && !w.owes(index) && r.sameTime(tally) {
			r.seek(index, index)
		}
	}
}

// followsBlocks reports whether a slot that peers will keep for a while is left to a later tally. The votes from before the start,
// and those that a node has gone on without, are wanted later than the missed blocks. They then come a few at a time, since all at once would overflow the link beside a push.
func (r *recovery) followsBlocks(index uint64) bool {
	w := r.window
	old := index < w.start()>>slotBits || index < w.oldestTallied() && w.joined
	return old && (r.pace.Pressed() || !w.filling() && r.pace.Backlog() > fetchOverlap/4)
}

// straggles reports whether an owed slot that is past the window lacks only its last few votes. They are asked of every peer.
func (r *recovery) straggles(short shortfall) bool {
	return 0 < short.lacking && short.lacking <= stragglers && short.index < r.window.oldest() && r.window.owes(short.index)
}

// hasten brings the next poll forward if votes from before the start are asked for past the window. They may have few tries left.
func (r *recovery) hasten(short shortfall) {
	if short.lacking > 0 && short.index < min(r.window.oldest(), r.window.start()>>slotBits) && !r.load.starved() {
		r.timer.Within(max(r.polled+minPoll-r.env.Now(), 0))
	}
}

// firstPostponed returns the first slot that a peer will keep for over lastTries more, if votes go on as in its tally.
// A starved node needs all of the time.
func (r *recovery) firstPostponed(tally *wire.VoteTally) uint64 {
	w := r.window
	if r.load.starved() {
		return w.now() >> slotBits
	}
	held := float64(min(heldSeconds*w.most, maxHeldBytes/w.meanSize()) / 2)
	kept := time.Duration(min(retention.Seconds(), held/rateOf(tally.Slots)) * float64(time.Second))
	return before(w.now(), max(kept-lastTries, 0))>>slotBits + 1
}

// rateOf returns the votes a second that consecutive slots show.
func rateOf(slots []wire.SlotSum) (votes float64) {
	for _, sum := range slots {
		votes += float64(sum.Count)
	}
	return votes / (time.Duration(max(len(slots), 1)<<slotBits) * time.Microsecond).Seconds()
}
