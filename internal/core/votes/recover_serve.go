package votes

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// server answers the polls and wants of peers.
type server struct {
	env      *env.Env
	out      *sender
	voterSet *voterSet
	window   *window
	outbox   *outbox
	// reporter knows the periods for which the node can vouch.
	reporter *reporter

	askers peer.Slot[asker]
	bytes  env.Bucket // served to all peers
	scans  env.Bucket // votes looked at for them
}

// asker is what one peer has used of its limits.
type asker struct{ requests, bytes env.Bucket }

func newServer(out *sender, r *voterSet, w *window, o *outbox, reporter *reporter) *server {
	return &server{env: out.env, out: out, voterSet: r, window: w, outbox: o, reporter: reporter}
}

// admit charges a peer for one request, or returns nil if it is over its limit.
func (s *server) admit(p *peer.Peer) *asker {
	a := s.askers.Of(p)
	if !a.requests.Take(s.env.Now(), 1, requestsPerSecond, requestsPerSecond) {
		s.env.Count("drop_vote_request_limit")
		return nil
	}
	return a
}

// afford charges the bytes of an answer to a peer's share and to the node's. Own votes that are in arrears come first.
func (s *server) afford(a *asker, bytes int) bool {
	share := serveShare * min(1, s.outbox.goodput.limit()/s.out.up())
	switch arrears := s.outbox.inArrears(); {
	case !arrears && !s.out.spendWhole(&a.bytes, share, 2*bytes): // a peer is charged double, which halves both its rate and its burst
	case arrears || !s.out.spendWhole(&s.bytes, share, bytes):
		s.outbox.relay.noteFull()
	default:
		return true
	}
	s.env.Count("drop_vote_request_limit")
	return false
}

// answerPoll sends the tally of the slots before end, and reports whether the poll was within its limits and came to a holder.
func (s *server) answerPoll(from *peer.Peer, poll *wire.VoteTally, end uint64) bool {
	a := s.admit(from)
	if a == nil {
		return false
	}
	if s.window.narrow() {
		s.outbox.relay.interest.remind(from)
		return false
	}
	tally := s.window.answer(poll, end)
	if tally.Generation = uint8(s.window.freeGeneration(0)); poll.Groups != wire.AllGroups {
		tally.Load = s.outbox.relay.load.tell()
	}
	if s.outbox.upstream.private(from) { // it can ask nobody else. Among all nodes, a generation that is passed on would go round for good
		tally.Generation = uint8(s.window.ownGeneration())
		s.reporter.vouched(tally)
	}
	tally.Ration, tally.Full = s.outbox.relay.load.rationing.report(), s.outbox.relay.full()
	for _, asked := range poll.Voters[:min(len(poll.Voters), askedVoters)] {
		tally.Voters = append(tally.Voters, wire.Listing{Voter: asked.Voter, Listed: s.voterSet.lists(asked.Voter)})
	}
	if s.afford(a, uplink.WireSize(tally)) {
		s.out.send(from, rankControl, tally)
	}
	return true
}

// answerCensus sends a page of the census.
func (s *server) answerCensus(from *peer.Peer, want *wire.VoteCensusWant) {
	a := s.admit(from)
	if a == nil {
		return
	}
	page := s.window.censusOf(want.Period).page(want)
	if s.afford(a, uplink.WireSize(page)) {
		s.out.send(from, rankControl, page)
	}
}

// answerAccount sends the node's accounts of some groups.
func (s *server) answerAccount(from *peer.Peer, want *wire.VoteAccountWant, as *accounts) {
	a := s.admit(from)
	if a == nil {
		return
	}
	if s.window.narrow() {
		s.outbox.relay.interest.remind(from)
	}
	if m := as.answer(want); want.Groups != wire.NoGroups && s.afford(a, uplink.WireSize(m)) {
		s.out.send(from, rankControl, m)
	}
}

// answerWant sends one run of the wanted votes, as many as the limits allow. If that is none it says so.
func (s *server) answerWant(from *peer.Peer, w *wire.VoteWant, in *intake) {
	if s.admit(from) != nil {
		in.whenVerified(w, func(w *wire.VoteWant) { s.sendWanted(from, w) })
	}
}

func (s *server) sendWanted(from *peer.Peer, w *wire.VoteWant) {
	if from.Gone {
		return
	}
	a := s.askers.Of(from)
	wanted := s.wanted(from, w)
	if !s.window.narrow() { // whose wants have no filters
		s.outbox.relay.repairs.lacked(from, wanted)
	}
	packs, served := pack(wanted), 0
	for i, votes := range packs {
		if !s.afford(a, wireSize(votes)) {
			packs = packs[:i]
			break
		}
		served += len(votes)
	}
	if served == 0 && s.window.narrow() { // an empty answer would be held against a relay
		s.outbox.relay.interest.remind(from)
		return
	}
	if served == 0 {
		s.out.send(from, rankControl, &wire.VoteBatch{Answer: true})
		return
	}
	s.env.Add("votes_served", served)
	s.outbox.relay.downlinks.answer(from, run(packs, true))
}

func (s *server) wanted(by *peer.Peer, w *wire.VoteWant) (votes []*wire.Vote) {
	unlisted, refused := slices.Sorted(slices.Values(w.Unlisted)), false
	for i := range w.Filters {
		f := &w.Filters[i]
		slot := s.window.slot(f.Slot)
		if slot == nil {
			continue
		}
		// Other nodes can serve the rest. But a vote that a peer still lacks after its window may have no holder with a free uplink.
		pressed, held := s.outbox.pressed() && f.Slot >= s.window.oldest() || s.window.narrow(), slot.all()
		if pressed {
			held = slices.Values(slot.stranded)
		}
		if pressed && len(slot.stranded) == 0 {
			refused = !s.window.narrow()
			continue
		}
		if s.out.waits(answerSlack) || !s.scans.Take(s.env.Now(), float64(slot.count), scansPerSecond, scansPerSecond/4) {
			refused = true
			break
		}
		if s.window.narrow() {
			slot.collectedBy(by)
		}
		for vote := range held {
			if !lacks(f, w.Salt, vote) || !w.Groups.Takes(vote) || vote.Rank > w.MaxRank || slot.marks[vote].withheld {
				continue
			}
			_, useless := slices.BinarySearch(unlisted, tagOf(&vote.Voter))
			if !useless {
				votes = append(votes, vote)
			}
		}
	}
	if refused {
		s.outbox.relay.noteFull()
		s.env.Count("drop_vote_request_limit")
	}
	return votes
}

// firstHeld returns the first slot with votes from one on, or end if there is none before that.
func (w *window) firstHeld(first, end uint64) uint64 {
	for first < end && w.slot(first) == nil {
		first++
	}
	return min(first, end)
}

// tally sums up the slots from first up to, but without, end.
func (w *window) tally(first, end uint64) *wire.VoteTally {
	t := &wire.VoteTally{First: first, Slots: make([]wire.SlotSum, end-first)}
	for i := range t.Slots {
		if s := w.slot(first + uint64(i)); s != nil {
			t.Slots[i] = s.sum
		}
	}
	return t
}

// firstUntold returns the first slot of the window before the start that peers still keep, until one has shown what it had there.
func (w *window) firstUntold() uint64 {
	if first := max(before(w.heldStart(), Window)>>slotBits, w.oldestKept()); !w.answered && first < w.heldStart()>>slotBits {
		return first
	}
	return math.MaxUint64
}

// poll returns the tally that asks for a peer's. It begins with the owed and untold slots, even if they are empty, so that the answer does too.
// Such an answer has little room for the past, so every other poll leaves them out, unless the node is behind or lacking. Those show the unshown and the forwarded periods in turn.
func (w *window) poll(turn int, end uint64, lacking bool) *wire.VoteTally {
	from, other := min(w.withOwed(w.oldestTallied()), w.firstUntold()), turn%2 == 0
	if w.narrow() {
		return w.narrowPoll(turn, min(from, end))
	}
	if other && !lacking && w.joined && from > w.start()>>slotBits && !w.filling() {
		from = w.oldestTallied()
	}
	if from == w.oldestTallied() {
		from = w.firstHeld(from, end)
	}
	t := w.tally(min(from, end), end)
	if !other || !w.showRecalled(t, turn/2) {
		first, to := w.periods()
		w.withPast(t, max(first, to-min(to, pollPeriods)), to, false)
	}
	t.Poll, t.Quiet = true, 0 // a poll has no such field
	return t
}

// showRecalled puts the unshown or forwarded period whose turn it is in a poll, and reports whether it did. One in which
// the node did not take every vote waits until no peer would take the poll to vouch for it.
func (w *window) showRecalled(poll *wire.VoteTally, turn int) bool {
	periods := slices.Concat(w.unshown, w.forwarded.order)
	if len(periods) == 0 {
		return false
	}
	period := periods[turn%len(periods)]
	switch first, end := w.periods(); {
	case w.forwarded.censuses[period] != nil:
		w.forwarded.show(poll, period)
	case period >= first && !w.narrow():
		to := min(end, period+pollPeriods)
		w.withPast(poll, max(first, to-min(to, pollPeriods)), to, false)
	case !w.recent(period) && cmp.Or(w.census.sheets[period], &sheet{}).stranded:
		w.withPast(poll, period, period+1, false)
	default:
		return false
	}
	return true
}

// strand notes an own vote that was not seen to get out in its window. No relay takes it any more, so the node shows it in its polls,
// and peers fetch it or count it.
func (w *window) strand(v *wire.Vote) {
	if s := w.slotOf(v); s != nil && s.find(v) != nil {
		s.stranded = append(s.stranded, v)
		w.owe(s.index, s.index)
		w.recall(periodOf(s.index))
	} else {
		w.abandon(periodOf(v.Time >> slotBits))
	}
}

// firstStranded returns the first slot that has stranded votes, or zero.
func (w *window) firstStranded() uint64 {
	first, end := w.owed()
	for index := first; index < end; index++ {
		if s := w.slot(index); s != nil && len(s.stranded) > 0 {
			return index
		}
	}
	return 0
}

// abandon notes that stranded votes of a period can no longer be fetched.
func (w *window) abandon(period uint64) {
	w.census.sheet(period).stranded, w.forwarded.sheet(period).stranded = true, true
	w.recall(period)
}

// recall has the node show a period in its polls.
func (w *window) recall(period uint64) {
	if place, found := slices.BinarySearch(w.unshown, period); !found {
		w.unshown = slices.Insert(w.unshown, place, period)
		w.unshown = w.unshown[max(0, len(w.unshown)-pagePeriods):]
	}
}

// answer returns the tally that answers a poll. It also has a page of the node's past. With hearsay,
// that takes in the votes which the node knows of and never had.
func (w *window) answer(poll *wire.VoteTally, end uint64) *wire.VoteTally {
	first := min(max(poll.First, w.oldestKept()), w.oldestTallied())
	if owed, _ := w.owed(); w.owes(owed) && !w.owesReaders(owed) { // nobody polls a narrow node, and no holder may be left with counts of that time
		first = min(first, owed)
	}
	first = w.firstHeld(first, end)
	if poll.Groups != wire.AllGroups {
		return w.tallyOf(poll.Groups, first, end)
	}
	t := w.tally(first, end)
	firstPeriod, endPeriod := w.periods()
	if poll.Hearsay {
		firstPeriod = w.firstKnown()
	}
	from, to := drawPage(w.env, firstPeriod, endPeriod)
	if len(t.Slots) > slotsBesidePage {
		from = max(from, to-min(to, pollPeriods))
	}
	return w.withPast(t, from, to, poll.Hearsay)
}

// withPast adds to a tally the periods from one up to, but without, another.
func (w *window) withPast(t *wire.VoteTally, from, to uint64, hearsay bool) *wire.VoteTally {
	for period := from; period < to; period++ {
		votes, s := w.had.counts[period], cmp.Or(w.census.sheets[period], &sheet{})
		if hearsay {
			// A counted vote may have been had since. Hearsay comes back, so any excess over known would be counted again in each round.
			votes = max(votes, min(votes+uint32(s.counted), w.known.counts[period]), w.heard.counts[period])
		}
		if votes == 0 && s.digest == 0 && len(t.Periods) == 0 {
			t.Quiet++
		} else {
			t.Periods = append(t.Periods, votes)
		}
	}
	t.FirstPeriod = from + uint64(t.Quiet)
	t.Digests = w.census.digests(t.FirstPeriod, len(t.Periods))
	for i := range t.Digests {
		if w.forwarded.censuses[t.FirstPeriod+uint64(i)] != nil { // only a poll can show that it does not vouch for the period
			t.Digests[i] = 0
		}
	}
	return t
}

// told notes a peer's tally.
func (w *window) told(from *peer.Peer, tally *wire.VoteTally) {
	for i, sum := range tally.Slots {
		s := w.slot(tally.First + uint64(i))
		if s != nil {
			s.told(from, sum)
		}
	}
}

// tallyOf sums up some groups in the slots from first up to, but without, end.
func (w *window) tallyOf(groups wire.Groups, first, end uint64) *wire.VoteTally {
	if groups == wire.NoGroups {
		first = end
	}
	t, members := &wire.VoteTally{First: first, Slots: make([]wire.SlotSum, end-first), Groups: groups}, slices.Collect(groups.All())
	for i := range t.Slots {
		if s := w.slot(first + uint64(i)); s != nil {
			t.Slots[i] = s.sums().of(members)
		}
	}
	return t
}

// narrowPoll returns a narrow node's poll, from a slot on or earlier. Its slots count only the stranded votes: nobody needs others from it.
func (w *window) narrowPoll(turn int, first uint64) *wire.VoteTally {
	t := &wire.VoteTally{Poll: true, First: first, Groups: w.groups}
	for index := w.oldestKept(); index <= w.now()>>slotBits; index++ {
		if s := w.slot(index); s != nil && len(s.stranded) > 0 {
			t.First = min(t.First, index)
			t.Slots = append(t.Slots, make([]wire.SlotSum, int(index-t.First)-len(t.Slots))...)
			t.Slots = append(t.Slots, wire.SlotSum{Count: uint32(len(s.stranded))})
		}
	}
	w.showRecalled(t, turn)
	return t
}

const (
	// wantRoom is how many bytes of filters and tags fit in a want, and filterOverhead what a filter takes beside its bits.
	wantRoom, filterOverhead = wire.MaxMessage - 11 - wire.MaxGroupsSize, 14
)

// roomBeside returns how many bytes of filters fit in a want that names some unlisted voters.
func roomBeside(unlisted []uint32) int { return wantRoom - 4*len(unlisted) }

// filterSpot returns where a vote's word is in a filter that is not empty, and its bits in that word.
func filterSpot(f *wire.SlotFilter, salt uint32, id uint64) (word []byte, mask uint64) {
	high, low := bits.Mul64(id^uint64(salt), 0x9e3779b97f4a7c15)
	h := high ^ low
	index, _ := bits.Mul64(h, uint64(len(f.Bits)/8))
	return f.Bits[index*8:], 1<<(h&63) | 1<<(h>>6&63) | 1<<(h>>12&63) | 1<<(h>>18&63)
}

// filtersOf returns filters that together hold some short IDs of a slot. Each fits in room bytes.
func filtersOf(index uint64, ids []uint64, salt uint32, room int) []wire.SlotFilter {
	if len(ids) == 0 {
		return []wire.SlotFilter{{Slot: index, Parts: 1}}
	}
	mostWords := (room - filterOverhead) / 8
	words := min((len(ids)*filterBits+63)/64, math.MaxUint8*mostWords)
	parts := (words + mostWords - 1) / mostWords
	filters := make([]wire.SlotFilter, parts)
	for i := range filters {
		filters[i] = wire.SlotFilter{Slot: index, Part: uint8(i), Parts: uint8(parts), Bits: make([]byte, 8*((words+parts-1)/parts))}
	}
	for _, id := range ids {
		word, mask := filterSpot(&filters[id%uint64(parts)], salt, id)
		binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)|mask)
	}
	return filters
}

// lacks reports whether a vote of a filter's slot belongs to its part and is not in it.
func lacks(f *wire.SlotFilter, salt uint32, vote *wire.Vote) bool {
	id := vote.ShortID()
	if id%uint64(f.Parts) != uint64(f.Part) {
		return false
	}
	if len(f.Bits) == 0 {
		return true
	}
	word, mask := filterSpot(f, salt, id)
	return binary.LittleEndian.Uint64(word)&mask != mask
}

// wantsOf packs filters into as few copies of an empty want as hold them.
func wantsOf(filters []wire.SlotFilter, empty wire.VoteWant) (wants []wire.Message) {
	var last *wire.VoteWant
	room := 0
	for _, f := range filters {
		size := filterOverhead + len(f.Bits)
		if size > room {
			last, room = new(empty), roomBeside(empty.Unlisted)
			wants = append(wants, last)
		}
		last.Filters, room = append(last.Filters, f), room-size
	}
	return wants
}

// wantsFor returns wants for some votes that the node holds, and for few others: they name the smallest
// parts of those votes' slots, and filter out what the node has there and is not seeking.
func (w *window) wantsFor(votes []*wire.Vote, sought func(*wire.Vote) bool) []wire.Message {
	const parts, mostFiltered = math.MaxUint8, 64
	want := wire.VoteWant{Salt: w.env.Rand.Uint32()}
	var filters []wire.SlotFilter
	for _, vote := range votes {
		want.MaxRank = max(want.MaxRank, vote.Rank)
		index, part := vote.Time>>slotBits, uint8(vote.ShortID()%parts)
		if slices.ContainsFunc(filters, func(f wire.SlotFilter) bool { return f.Slot == index && f.Part == part }) {
			continue
		}
		var others []uint64
		for other := range cmp.Or(w.slot(index), &slot{}).all() {
			if uint8(other.ShortID()%parts) == part && len(others) < mostFiltered && !sought(other) {
				others = append(others, other.ShortID())
			}
		}
		filter := filtersOf(index, others, want.Salt, wantRoom)[0]
		filter.Part, filter.Parts = part, parts
		filters = append(filters, filter)
	}
	return wantsOf(filters, want)
}
