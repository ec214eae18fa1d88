package topics

import (
	"maps"
	"time"

	"github.com/larkcast/larkcast/internal/proto/ident"
)

// A link is mute once an offer has gone reportWithin without a report, or its peer says that its judge fails.
// It then holds its place only until another peer is found, and its peer is passed over for shunFor.
const reportWithin, shunFor = 2 * time.Second, 20 * time.Second

// reports is how the ends of a link show each other that they pass messages on. Offers cannot, since none go back to a message's source.
type reports struct {
	untold  time.Time // since when this node has had something to report
	awaited time.Time // since when the peer has owed a report
	made    bool      // by this node, ever
	mute    bool
}

// begin sets a time, unless it is set.
func begin(since *time.Time, now time.Time) {
	if since.IsZero() {
		*since = now
	}
}

func lasted(since time.Time, d time.Duration) bool { return !since.IsZero() && time.Since(since) >= d }

// report has every neighbour told whether the node passes messages on.
func (t *Topic) report(failing bool, now time.Time) {
	t.judging.failing = failing
	for _, l := range t.neighbours.links {
		if begin(&l.reports.untold, now); t.reportDue(l) {
			signal(l.wake)
		}
	}
}

// reportDue is true once a report has found no write for longestTurn. A new neighbour is told at once of a failure, or that
// its message was rejected, so that it moves on.
func (t *Topic) reportDue(l *link) bool {
	return lasted(l.reports.untold, longestTurn) || (t.judging.failing || l.refused) && !l.reports.made
}

// appendReport piggybacks a report on a write. One that is due goes alone.
func (t *Topic) appendReport(b []byte, l *link) []byte {
	if !t.reportDue(l) && (l.reports.untold.IsZero() || len(b) == 0) {
		return b
	}
	passing := !t.judging.failing && !l.reports.untold.IsZero()
	l.reports.untold, l.reports.made = time.Time{}, true
	if !passing {
		return frame{kind: kindFailing}.appendTo(b)
	}
	return frame{kind: kindPassing}.appendTo(b)
}

func (t *Topic) onReport(l *link, k kind) {
	if k == kindPassing {
		l.reports.awaited, l.reports.mute = time.Time{}, false
		delete(t.neighbours.shunned, l.conn.Peer())
	} else if !t.judging.failing { // or the failing nodes would take all places at the sound ones
		t.markMute(l)
	}
}

func (t *Topic) markMute(l *link) {
	if l.dialed && !l.reports.mute {
		l.reports.mute = true
		t.neighbours.shunned[l.conn.Peer()] = time.Now()
		signal(t.neighbours.lost)
	}
}

func (t *Topic) chaseReports() {
	for _, l := range t.neighbours.links {
		if t.reportDue(l) || l.receipts.due() {
			signal(l.wake)
		}
		if lasted(l.reports.awaited, reportWithin) {
			t.markMute(l)
		}
	}
	maps.DeleteFunc(t.neighbours.shunned, func(_ ident.Key, since time.Time) bool { return lasted(since, shunFor) })
}

func (t *Topic) worthDialing(peer ident.Key) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.neighbours.worthDialing(peer)
}

// worthDialing is false for a neighbour. A peer that was mute lately may fill an empty place, but displaces nobody.
func (n *neighbours) worthDialing(peer ident.Key) bool {
	if _, shunned := n.shunned[peer]; shunned && len(n.where(func(l *link) bool { return l.dialed })) == wantDialed {
		return false
	}
	return len(n.where(func(l *link) bool { return l.conn.Peer() == peer })) == 0
}
