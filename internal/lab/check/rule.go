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
	PublishRefused    Rule = "publish_refused"    // a healthy producer's slot was not confirmed
	Late              Rule = "late"               // a block took more than 10 s
	Lacking           Rule = "lacking"            // a live node lacks a block at the end
	ReadyEarly        Rule = "ready_early"        // a node said it was ready while behind
	NeverReady        Rule = "never_ready"        // a connected node that lacks nothing is not ready
	NodeFailed        Rule = "node_failed"        // a node stopped by itself
	Corrupt           Rule = "corrupt"            // the application got bytes that were not published
	Repeated          Rule = "repeated"           // it got a block twice
	OutOfOrder        Rule = "out_of_order"       // it got a block that was not the next
	Undelivered       Rule = "undelivered"        // it never got a block that was next and saved
	FalseGap          Rule = "false_gap"          // it was told that retained blocks were gone
	ConflictUntold    Rule = "conflict_untold"    // it was not told of a conflict in time
	FalseConflict     Rule = "false_conflict"     // it was told of one that is none, or under two IDs
	RelayMean         Rule = "relay_mean"         // a block's relays averaged over beta + 2
	RelayBound        Rule = "relay_bound"        // a relay pushed over beta for each of its buckets
	ProducerBound     Rule = "producer_bound"     // a producer did
	UnhandedPush      Rule = "unhanded_push"      // a node that was handed nothing pushed block data
	VoteRepeated      Rule = "vote_repeated"      // a vote was delivered twice
	VoteForged        Rule = "vote_forged"        // a vote was delivered that nobody cast
	VoteStale         Rule = "vote_stale"         // a node delivered a vote from before its start
	VotesLost         Rule = "votes_lost"         // too many votes never arrived
	UnluckyNode       Rule = "unlucky_node"       // too many never arrived at one node
	VotesRefused      Rule = "votes_refused"      // a healthy voter's node refused too many
)

// Promise returns the number of the promise that the rule belongs to.
func (r Rule) Promise() int {
	switch r {
	case SavedFalse, SavedLost, ShownUnsaved, SentUnsaved, WrongAnswer, EarlyConfirmation, SeqReused, PublishRefused:
		return 1
	case Late, Lacking, ReadyEarly, NeverReady, NodeFailed:
		return 2
	case Corrupt, Repeated, OutOfOrder, Undelivered, FalseGap, ConflictUntold, FalseConflict:
		return 3
	case RelayMean, RelayBound, ProducerBound, UnhandedPush:
		return 4
	default:
		return 5
	}
}
