package votes

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// keptRows bounds the census to about 15 MB: over an hour of 1,000 voters. Older periods are compared by their totals alone.
	keptRows = 1 << 20
	// pageRows is how many voters fit in one message.
	pageRows = 160
	// keptDigests is how many different accounts of a period a node remembers having read. More asks again less often.
	keptDigests = 4
	// sheetRanges is the size of a sheet's directory. More shortens each search, and lengthens each insertion.
	sheetRanges = 256
)

// census counts each voter's votes by period. Totals cannot show what a node has missed if it also had votes that
// its peer lacked, as on the two sides of a partition. But one voter is on one side, so its counts can. The zero value is empty.
//
// Invariant: a node passes on the greatest count that it has had or been told of, and reads every sheet that differs from its own.
// So all come to agree on the voter's own count, however few had the votes.
type census struct {
	sheets map[uint64]*sheet // by period
	// order is the periods in the order in which they were begun. The first so many of them are erased.
	order  []uint64
	erased int
	rows   int
	// latest is the sheet of the last period in order, to which nearly every vote belongs.
	latest       *sheet
	latestPeriod uint64
}

// sheet is the census of one period.
type sheet struct {
	rows []row // sorted by voter
	// places is the directory of the rows, once there are sheetRanges of them.
	places directory
	// last is where the latest search ended. A vote's row is looked up twice in a row.
	last int
	// digest is the sum of the voters' tags over the votes that were cast.
	digest uint32
	// witnessed is the digest that a holder of that time last gave in an account, to this node or to one whose counts it forwards.
	// accounted says that it was to this node. The digest does not, since that of a time without votes is zero.
	witnessed uint32
	accounted bool
	// read is the digests of the peers' sheets that were last compared with this one.
	read [keptDigests]uint32
	// missed is the votes that peers' sheets have shown to be lost. counted is the losses that are counted, however they were found.
	missed, counted int
	// lacking is the sum of the rows'.
	lacking int
	// countedIn has a bit for each slot in which those may be.
	countedIn uint32
	// droppedLate is how many of those have since come, too late.
	droppedLate int
	// reported is the losses that readers are told of, less the votes that came after all. overReported is those that came after the report.
	reported, overReported int
	// compared says that some peer's sheet is known to show no more losses than are counted.
	compared bool
	// offset is that of the wall clock when the node last passed through the period, or zero. repassed says that it was set back since
	// an earlier pass, and unheard that no peer answered in some of the period, and for over a Window.
	offset            int64
	repassed, unheard bool
	// cutOff says that the node was cut off from the holders in some of the period, so no peer in reach could vouch for it.
	cutOff bool
	// unlisted is how many rows were begun for voters that the node did not list.
	unlisted int
	// unconfirmed are the voters of votes that the application did not accept, and that no peer's tally has shown.
	// doubted says that the period has been reported as Unknown for that.
	unconfirmed []uint32
	doubted     bool
	// stranded says that some voter has not seen all of its votes get out.
	stranded bool
	// erased says that the rows were dropped to save memory.
	erased bool
}

// row is one voter's votes in a period.
type row struct {
	voter uint32
	// cast is the most that one node is known to have accepted. known is those that came here or are known to be lost.
	// It takes in dropped votes, which may be forged or copies, and so is never passed on.
	cast, known uint16
	// urgent is how many of those that this node accepted were.
	urgent uint16
	// lacking is how many of cast this node has not accepted.
	lacking uint16
}

// tagOf returns the short name that a voter has in a census.
func tagOf(voter *ident.Key) uint32 { return binary.BigEndian.Uint32(voter[:]) }

// sheet returns a period's sheet, which it begins if there is none.
func (c *census) sheet(period uint64) *sheet {
	if c.latest != nil && period == c.latestPeriod {
		return c.latest
	}
	s := c.sheets[period]
	if s != nil {
		return s
	}
	if c.sheets == nil {
		c.sheets = map[uint64]*sheet{}
	}
	if len(c.order) > keptPeriods+pagePeriods {
		if c.erased == 0 {
			c.eraseOldest()
		}
		delete(c.sheets, c.order[0])
		c.order = c.order[1:]
		c.erased--
	}
	s = new(sheet)
	c.sheets[period], c.latest, c.latestPeriod = s, s, period
	c.order = append(c.order, period)
	return s
}

func (c *census) eraseOldest() {
	s := c.sheets[c.order[c.erased]]
	c.rows -= len(s.rows)
	*s = sheet{erased: true, witnessed: s.agreed(), accounted: s.accounted, cutOff: s.cutOff, compared: s.compared, offset: s.offset, reported: s.reported, lacking: s.lacking}
	c.erased++
}

// search returns the place of a voter's row, or of the next one.
func (s *sheet) search(voter uint32) (place int, found bool) {
	if s.last >= len(s.rows) || s.rows[s.last].voter != voter {
		first, end := s.places.around(voter, len(s.rows))
		s.last = first + sort.Search(end-first, func(i int) bool { return s.rows[first+i].voter >= voter })
	}
	return s.last, s.last < len(s.rows) && s.rows[s.last].voter == voter
}

// row returns a voter's row in a sheet, or nil if that is erased. It is valid until the next call.
func (c *census) row(s *sheet, voter uint32) *row {
	if c.rows >= keptRows {
		c.eraseOldest()
	}
	if s.erased {
		return nil
	}
	place, found := s.search(voter)
	if !found {
		s.rows = slices.Insert(s.rows, place, row{voter: voter})
		c.rows++
		s.places.inserted(voter)
		if len(s.rows) == sheetRanges {
			s.places = newDirectory(sheetRanges, len(s.rows), func(i int) uint32 { return s.rows[i].voter })
		}
	}
	return &s.rows[place]
}

// came notes a vote that is now held, or whose drop has been counted.
func (c *census) came(vote *wire.Vote) {
	r := c.row(c.sheet(periodOf(vote.Time>>slotBits)), tagOf(&vote.Voter))
	if r != nil && r.known < math.MaxUint16 {
		r.known++
	}
}

// cameLate is came for a vote that a peer's sheet may have shown to be lost.
func (c *census) cameLate(vote *wire.Vote) {
	s := c.sheet(periodOf(vote.Time >> slotBits))
	if r := c.row(s, tagOf(&vote.Voter)); r != nil && r.lacking > 0 {
		s.missed = max(s.missed-1, 0)
	} else {
		c.came(vote)
	}
}

// cameUnlisted is came for a voter that is not listed, but may be later. Anyone can invent voters, so a sheet takes only a few.
func (c *census) cameUnlisted(vote *wire.Vote) {
	s := c.sheet(periodOf(vote.Time >> slotBits))
	if _, found := s.search(tagOf(&vote.Voter)); !found {
		if s.unlisted == mostUnlisted {
			return
		}
		s.unlisted++
	}
	c.came(vote)
}

// accepted notes a vote that the application has accepted.
func (c *census) accepted(vote *wire.Vote) {
	s := c.sheet(periodOf(vote.Time >> slotBits))
	r := c.row(s, tagOf(&vote.Voter))
	switch {
	case r == nil:
	case r.lacking > 0: // counted again, it would pass for a loss at every other node
		r.lacking, s.lacking = r.lacking-1, s.lacking-1
	case r.cast < math.MaxUint16:
		r.cast++
		s.digest += r.voter
		if urgent(vote) {
			r.urgent++
		}
	}
}

// merge takes in a peer's count of one voter's votes.
func (c *census) merge(s *sheet, theirs wire.VoterCount) {
	r := c.row(s, theirs.Voter)
	if r == nil || theirs.Count <= r.cast {
		return
	}
	s.digest += uint32(theirs.Count-r.cast) * r.voter
	s.missed += max(int(theirs.Count)-int(r.known), 0)
	r.lacking += theirs.Count - r.cast
	s.lacking += int(theirs.Count - r.cast)
	r.cast, r.known = theirs.Count, max(r.known, theirs.Count)
}

// voters returns how many keys have had a vote accepted in a period.
func (c *census) voters(period uint64) (voters int) {
	for _, r := range cmp.Or(c.sheets[period], &sheet{}).rows {
		if r.cast > 0 {
			voters++
		}
	}
	return voters
}

// digests returns those of some consecutive periods.
func (c *census) digests(first uint64, periods int) (digests []uint32) {
	for period := first; len(digests) < periods; period++ {
		digests = append(digests, cmp.Or(c.sheets[period], &sheet{}).digest)
	}
	return digests
}

// page answers a peer's question.
func (c *census) page(want *wire.VoteCensusWant) *wire.VoteCensus {
	s := cmp.Or(c.sheets[want.Period], &sheet{})
	page := &wire.VoteCensus{Period: want.Period, Digest: s.digest, Stranded: s.stranded, Witnessed: s.witnessed}
	first, _ := s.search(want.From)
	for _, r := range s.rows[first:] {
		if len(page.Voters) == pageRows {
			page.Next = r.voter
			break
		}
		if r.cast > 0 {
			page.Voters = append(page.Voters, wire.VoterCount{Voter: r.voter, Count: r.cast})
		}
	}
	return page
}

// mayHaveCounted reports whether a vote that comes after its slot was closed can be one of the counted losses.
func (s *sheet) mayHaveCounted(vote *wire.Vote) bool {
	return s.counted > s.droppedLate && s.countedIn&slotBit(vote.Time>>slotBits) != 0
}

// agreed returns the digest that the holders in the node's reach had, or zero. Two sides of a partition that had votes differ in it.
func (s *sheet) agreed() uint32 {
	if !s.accounted && s.compared && !s.erased {
		return s.digest
	}
	return s.witnessed
}

// otherSide reports whether a digest that was witnessed elsewhere shows that those holders had other votes than this node's.
func (s *sheet) otherSide(witnessed uint32) bool {
	return witnessed != 0 && (s.accounted || s.compared || s.witnessed != 0) && witnessed != s.agreed()
}

// slotBit returns a slot's bit among those of its period.
func slotBit(index uint64) uint32 { return 1 << (index % (1 << periodBits)) }

// isNews reports whether a peer's sheet with some digest may show losses that this one does not.
func (s *sheet) isNews(digest uint32) bool {
	return digest != 0 && digest != s.digest && !s.erased && !slices.Contains(s.read[:], digest)
}

// noteRead notes that a peer's sheet has been compared to its end.
func (s *sheet) noteRead(digest uint32) {
	if s.isNews(digest) {
		copy(s.read[1:], s.read[:])
		s.read[0] = digest
	}
}

const (
	// periodBits makes a period 32 slots long: about 4.2 s.
	periodBits   = 5
	periodLength = time.Microsecond << (periodBits + slotBits)
	// A tally has up to pagePeriods of the past, about 4.5 minutes. More finds old losses sooner, for up to 3 bytes each.
	pagePeriods = 64
	// A page fits in a datagram beside slotsBesidePage slots. A longer tally has as few periods as a poll.
	slotsBesidePage = 96
	// A poll has the latest pollPeriods, so that the counts of a node which nobody polls spread too.
	pollPeriods = 4
	// keptPeriods is about 19 hours, and takes under 1 MB. Votes that a node has missed before that are not counted.
	keptPeriods = 1 << 14
)

// past counts votes by period, for long after they are forgotten. A node that was paused or cut off compares
// its past with its peers', and so learns how many votes it has missed. The zero value is empty.
type past struct {
	counts map[uint64]uint32 // by period, without the empty ones
}

func periodOf(slot uint64) uint64 { return slot >> periodBits }

func lastSlotOf(period uint64) uint64 { return (period+1)<<periodBits - 1 }

// timeOfPeriod returns the first vote time of a period.
func timeOfPeriod(period uint64) uint64 { return period << (periodBits + slotBits) }

// add counts votes of a period.
func (p *past) add(period uint64, votes int) {
	if votes <= 0 {
		return
	}
	if p.counts == nil {
		p.counts = map[uint64]uint32{}
	}
	p.counts[period] = uint32(min(uint64(p.counts[period])+uint64(votes), math.MaxUint32))
	if len(p.counts) > keptPeriods+pagePeriods {
		maps.DeleteFunc(p.counts, func(other uint64, _ uint32) bool {
			return other > period+1 || other+keptPeriods < period
		})
	}
}

// drawPage returns some of the periods from first up to, but without, end. Half of the time they are
// the latest, and else they are drawn at random, so that a peer sees them all in the end.
func drawPage(e *env.Env, first, end uint64) (from, to uint64) {
	if first >= end {
		return 0, 0
	}
	older := (end - first - 1) / pagePeriods // pages before the latest
	if older > 0 && e.Rand.IntN(2) == 0 {
		end -= (1 + e.Rand.Uint64N(older)) * pagePeriods
	}
	return end - min(end-first, pagePeriods), end
}

// periods returns the range of the periods that have ended, with their grace, while the node has taken every vote.
func (w *window) periods() (first, end uint64) {
	end = periodOf(before(w.now(), Window+grace) >> slotBits)
	if w.narrow() {
		return end, end
	}
	return max(periodOf(w.heldStart()>>slotBits), end-min(end, keptPeriods)), end
}

// doubtSince marks the periods from a time up to now as cutOff.
func (w *window) doubtSince(since env.Time) {
	for period := periodOf(before(w.now(), w.env.Now()-max(since, w.started)) >> slotBits); period <= periodOf(w.now()>>slotBits); period++ {
		w.census.sheet(period).cutOff = true
	}
}

// firstKnown returns the period from which on the node has counts, its own or its peers'.
func (w *window) firstKnown() uint64 {
	first, end := w.periods()
	return max(first-min(first, w.heardBefore), end-min(end, keptPeriods))
}

// hear notes a peer's counts of the past, those from before this node's start too: its own peers may have missed that time with it.
func (w *window) hear(tally *wire.VoteTally) {
	first, end := w.periods()
	from, to := tally.FirstPeriod-uint64(tally.Quiet), tally.FirstPeriod+uint64(len(tally.Periods))
	if known := w.firstKnown(); from < known && known <= min(to, end) {
		w.heardBefore = first - from
	}
	for i, theirs := range tally.Periods {
		if period := tally.FirstPeriod + uint64(i); period < end && end-period <= keptPeriods {
			w.heard.add(period, w.credible(theirs)-int(w.heard.counts[period]))
		}
	}
}

// credible bounds what a peer can make the node count for one period.
func (w *window) credible(votes uint32) int {
	return int(min(uint64(votes), uint64(w.most)*micros(periodLength)/micros(time.Second)))
}

// recentPeriods is how far back the periods of a usual poll reach, if its sender's clock is up to a Window behind.
const recentPeriods = pollPeriods + 2

// recalls reports whether a tally is a poll that shows a period out of turn: one with votes that did not get out, or one beside it.
// Its sender was cut off then, did not run or is narrow, so it does not vouch for the period.
func (w *window) recalls(tally *wire.VoteTally, period uint64) bool {
	return tally.Poll && (!w.recent(period) || tally.Groups != wire.AllGroups)
}

// recent reports whether usual polls may still show a period.
func (w *window) recent(period uint64) bool {
	_, end := w.periods()
	return period >= end-min(end, recentPeriods)
}

// forwarded is the censuses of periods before the node's start that peers' polls have recalled. The node recalls them in its own polls,
// so a voter's count passes through any number of nodes that have restarted since. The zero value is empty.
//
// Invariant: they are kept apart from the node's own census, and add nothing to its losses.
type forwarded struct {
	censuses map[uint64]*census // by period, each with one sheet
	// order is the periods in the order in which they were begun. There are at most pagePeriods.
	order []uint64
}

// sheet returns a period's sheet, which is empty if there is none.
func (f *forwarded) sheet(period uint64) *sheet {
	if c := f.censuses[period]; c != nil {
		return c.sheet(period)
	}
	return &sheet{}
}

// begin returns a period's census. A new one takes the place of the oldest, and starts from the node's own counts.
func (f *forwarded) begin(period uint64, own *census) *census {
	if c := f.censuses[period]; c != nil {
		return c
	}
	if f.censuses == nil {
		f.censuses = map[uint64]*census{}
	}
	if len(f.order) == pagePeriods {
		delete(f.censuses, f.order[0])
		f.order = f.order[1:]
	}
	c := new(census)
	f.censuses[period], f.order = c, append(f.order, period)
	if s := own.sheets[period]; s != nil {
		c.sheet(period).stranded, c.sheet(period).witnessed = s.stranded, s.agreed()
		for _, r := range s.rows {
			c.merge(c.sheet(period), wire.VoterCount{Voter: r.voter, Count: r.cast})
		}
	}
	return c
}

// keep forgets the periods for which wanted is false.
func (f *forwarded) keep(wanted func(period uint64) bool) {
	f.order = slices.DeleteFunc(f.order, func(period uint64) bool { return !wanted(period) })
	maps.DeleteFunc(f.censuses, func(period uint64, _ *census) bool { return !wanted(period) })
}

// show puts up to pollPeriods in a poll, from one on. It stops at an empty one, which a peer would take for a time without votes.
func (f *forwarded) show(poll *wire.VoteTally, first uint64) {
	poll.FirstPeriod, poll.Periods, poll.Digests = first, nil, nil
	for period := first; period < first+pollPeriods && f.sheet(period).digest != 0; period++ {
		s, votes := f.sheet(period), uint64(0)
		for _, r := range s.rows {
			if r.voter != unknownVoter {
				votes += uint64(r.cast)
			}
		}
		poll.Periods, poll.Digests = append(poll.Periods, uint32(min(votes, math.MaxUint32))), append(poll.Digests, s.digest)
	}
}

// censusOf returns the census from which peers are told of a period.
func (w *window) censusOf(period uint64) *census {
	if c := w.forwarded.censuses[period]; c != nil {
		return c
	}
	return &w.census
}
