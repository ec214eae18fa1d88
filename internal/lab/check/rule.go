package check

// Rule names one way to break a promise.
type Rule string

// The rules.
const (
	SavedFalse        Rule = "saved_false"        // a node saved bytes that were never published
	SavedLost         Rule = "saved_lost"         // a saved block is gone from a disk that was kept
	ShownUnsaved      Rule = "shown_unsaved"      // the application got a block before its node saved it
	SentUnsaved       Rule = "sent_unsaved"       // a block left before its producer saved it
	WrongAnswer       Rule = "wrong_answer"       // a publish was answered with another block's name
	EarlyConfirmation Rule = "early_confirmation" // too few nodes had the block and its predecessors
	SeqReused         Rule = "seq_reused"         // a producer forgot a number that it could have known
	FalseReceipt      Rule = "false_receipt"      // a node gave a receipt for a block that it had not saved
	SiblingUnnamed    Rule = "sibling_unnamed"    // a confirmation left out another version that its node held
	FalseSibling      Rule = "false_sibling"      // it named one that was none
	LossUnnamed       Rule = "loss_unnamed"       // a block was lost everywhere, and its node never said so
	PublishRefused    Rule = "publish_refused"    // a slot was never confirmed
	ConfirmedLate     Rule = "confirmed_late"     // it was confirmed, but not within 10 s
	FalseLoss         Rule = "false_loss"         // a producer had a block replaced that was in its reach
	WrongRead         Rule = "wrong_read"         // a read gave other bytes, or withheld a block that was saved
	FalseAbsence      Rule = "false_absence"      // a read denied a block that the node had to know of
	Late              Rule = "late"               // a block took more than 10 s from a holder being in reach
	Lacking           Rule = "lacking"            // a live node lacks a block at the end
	ReadyEarly        Rule = "ready_early"        // a node that started or woke was ready before it had caught up
	ReadyBehind       Rule = "ready_behind"       // a running node fell behind and stayed ready
	ReadyLate         Rule = "ready_late"         // a node was not ready for a while with no cause, or so skipped a slot
	NeverReady        Rule = "never_ready"        // and still was not at the end
	NodeFailed        Rule = "node_failed"        // a node stopped by itself
	Corrupt           Rule = "corrupt"            // the application got bytes that were not published
	Repeated          Rule = "repeated"           // it got a block twice, unmarked or without cause
	OutOfOrder        Rule = "out_of_order"       // it got a block that was not the next
	Undelivered       Rule = "undelivered"        // it never got a saved block that was next, or a sibling
	FalseRejection    Rule = "false_rejection"    // it got a block as rejected, though it rejects none
	FalseGap          Rule = "false_gap"          // it was told that retained blocks were gone
	ConflictUntold    Rule = "conflict_untold"    // it was not told of a conflict in time
	FalseConflict     Rule = "false_conflict"     // it was told of one that is none, or under two IDs
	RelayMean         Rule = "relay_mean"         // a block's relays averaged over beta + 2
	RunMean           Rule = "run_mean"           // all block data of the run did, beyond the trickle
	RelayBound        Rule = "relay_bound"        // a relay pushed over beta for each of its buckets
	ProducerBound     Rule = "producer_bound"     // a producer did
	UnhandedPush      Rule = "unhanded_push"      // a node that was handed nothing pushed block data
	HintRate          Rule = "hint_rate"          // hints that were never sealed took a key over its rate
	HiddenQueue       Rule = "hidden_queue"       // data piled up before a TCP connection, beyond the scheduler's reach
	VoteRepeated      Rule = "vote_repeated"      // a vote was delivered twice
	VoteForged        Rule = "vote_forged"        // a vote was delivered that nobody cast
	VoteStale         Rule = "vote_stale"         // a node delivered a vote from before its start
	VoteRenamed       Rule = "vote_renamed"       // a vote had two IDs, or two votes one
	WindowLost        Rule = "window_lost"        // a quick restart cost a stream of the whole window a vote
	VotesLost         Rule = "votes_lost"         // too many votes never arrived
	UnluckyNode       Rule = "unlucky_node"       // too many never arrived at one node
	VoteUncounted     Rule = "vote_uncounted"     // a lost vote is in no counter
	VoteUntold        Rule = "vote_untold"        // a stream was not told of a lost vote
	VoteMisreported   Rule = "vote_misreported"   // an exact count of missed votes, or a mark of lateness, was false
	VotesRefused      Rule = "votes_refused"      // a healthy voter's node refused too many
)

// Promise returns the number of the promise that the rule belongs to.
func (r Rule) Promise() int {
	switch r {
	case SavedFalse, SavedLost, ShownUnsaved, SentUnsaved, WrongAnswer, EarlyConfirmation, SeqReused, PublishRefused,
		ConfirmedLate, FalseLoss, WrongRead, FalseReceipt, SiblingUnnamed, FalseSibling, LossUnnamed:
		return 1
	case Late, Lacking, ReadyEarly, ReadyBehind, ReadyLate, NeverReady, NodeFailed, FalseAbsence:
		return 2
	case Corrupt, Repeated, OutOfOrder, Undelivered, FalseRejection, FalseGap, ConflictUntold, FalseConflict:
		return 3
	case RelayMean, RunMean, RelayBound, ProducerBound, UnhandedPush, HintRate, HiddenQueue:
		return 4
	default:
		return 5
	}
}

// Kind sorts rules by what it costs the user when one is broken.
type Kind string

// The kinds.
const (
	Wrong  Kind = "wrong" // a wrong answer, a loss or early readiness
	Stuck  Kind = "stuck" // work that was still not done when the run ended
	Slow   Kind = "late"  // work that took too long
	Flood  Kind = "upload"
	Voting Kind = "votes"
)

// Kinds lists them, the worst first.
var Kinds = []Kind{Wrong, Stuck, Slow, Flood, Voting}

// Kind returns the rule's kind.
func (r Rule) Kind() Kind {
	switch {
	case r == Lacking || r == PublishRefused || r == LossUnnamed || r == NeverReady:
		return Stuck
	case r == Late || r == ConfirmedLate || r == ReadyLate:
		return Slow
	case r.Promise() == 4:
		return Flood
	case r.Promise() == 5:
		return Voting
	default:
		return Wrong
	}
}
