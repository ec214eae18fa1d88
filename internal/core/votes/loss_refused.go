package votes

import "slices"

// A vote that the application does not accept counts as one that came, since peers with another judge have it in their counts.
// But a census has no sums, so a peer's count may as well be of other votes, which are lost.
//
// Invariant: if peers have accepted more of a voter's votes of a period than the node, and no tally has shown that those are
// the ones which it refused, the period is reported as Unknown.

// noteRefused takes a slot that is being forgotten.
func (l *losses) noteRefused(forgotten *slot) {
	if len(forgotten.holders) > 0 || len(forgotten.marks) == 0 || l.window.narrow() {
		return
	}
	period := periodOf(forgotten.index)
	s := l.window.census.sheet(period)
	for vote, mark := range forgotten.marks {
		voter := tagOf(&vote.Voter)
		if place, found := slices.BinarySearch(s.unconfirmed, voter); mark.withheld && !found && !s.erased {
			s.unconfirmed = slices.Insert(s.unconfirmed, place, voter)
		}
	}
	l.doubtRefused(period, s)
}

// doubtRefused reports a period once, if refused votes may hide a loss in it.
func (l *losses) doubtRefused(period uint64, s *sheet) {
	lacking := func(voter uint32) bool {
		place, found := s.search(voter)
		return found && s.rows[place].lacking > 0
	}
	if !s.doubted && slices.ContainsFunc(s.unconfirmed, lacking) {
		s.doubted = true
		l.reporter.report(Loss{Kind: Unknown, From: timeOfPeriod(period), To: timeOfPeriod(period+1) - 1})
	}
}
