package fetch

import "time"

// Of the protocol.
const (
	// liveFor is the age up to which a block is fetched ahead of catch-up.
	liveFor = 10 * time.Second
	// commonAfter is the age from which any peer is likely to have a block.
	commonAfter = 3 * time.Second
	// pushedWithin is the age by which the push has brought a block to the nodes that are in touch.
	pushedWithin = 2 * time.Second
	// insistAfter is how long a node that was sent elsewhere looks for other holders.
	insistAfter = 2 * time.Second
)

// Of the lanes.
const (
	// A producer's open old blocks are what the downlink carries in openTime, within two bounds, and its live ones maxOpen.
	// More keeps more peers busy with a block each, and takes more memory and finishes blocks less in order.
	openTime         = 2 * time.Second
	minOpen, maxOpen = 3 << 20, 64 << 20
	// openBlocks bounds their number. It takes more small blocks to fill a path, so each that is pulled adds openGrowth,
	// up to mostOpen, until the producer has none in the lane. More makes each review longer.
	openBlocks, openGrowth, mostOpen = 64, 16, 1024
	// maxHeld bounds the bytes of the assemblies that nobody is asked for, and maxHeldEach those of one producer, beyond which a
	// push is not collected. What a push brought of a block that goes to the old lane is kept within keptOld.
	maxHeld, maxHeldEach, keptOld = 128 << 20, 96 << 20, 32 << 20
	// A block of which 1/begunShare has come keeps its assembly when there is no room for a newer one.
	begunShare = 8
	// A late block that lacks at most 1/restShare is finished before younger ones, which wait that much longer.
	restShare = 6
	// crowdedAfter is the wait behind other live blocks from which a push is turned away. Less spares a slow
	// link more loss, and has a fast one pull what could have been pushed.
	crowdedAfter = time.Second
)

// Of the requests.
const (
	// reviewSoon gathers the events of a moment into one look, and tendEvery is the longest wait for one.
	reviewSoon, tendEvery = time.Millisecond, 20 * time.Millisecond
	// pieceTime is the share of the downlink that one request for an old block asks for, and minPiece the
	// least in shreds. More means fewer requests, and burstier answers.
	pieceTime, minPiece = 2 * time.Millisecond, 16
	// liveTime is how much of its uplink a peer is asked for at once for live blocks. Until it has delivered some, that is at most
	// 1/trialShare of what is missing, or unprovenWindow shreds. More saves round trips, and stakes more on a peer that may be mute.
	liveTime, trialShare, unprovenWindow = 80 * time.Millisecond, 16, 16
	// extras is how many extra sources are asked for old blocks on the chance that they have them. More fill a
	// faster link, and spread its budget over more peers.
	extras = 24
	// rotateEvery is how often the slowest extra source makes way for a peer not tried yet.
	rotateEvery = 2 * time.Second
	// maxHolders is how many claimants of one block are remembered, and maxClaims how many peers are dealt
	// with for it in all.
	maxHolders, maxClaims = 24, 128
	// idleFor is how long what was learnt about a peer is kept unused.
	idleFor = 10 * time.Second
)

// Of seeking.
const (
	// nearSeeks neighbours and farSeeks other contacts are asked what they have of a block that is short,
	// and farSeeks more after each widenEvery. More finds rare stripes sooner, for more small messages.
	nearSeeks, farSeeks = 48, 24
	widenEvery          = 200 * time.Millisecond
	// busySeeks takes the place of nearSeeks while the push is still arriving.
	busySeeks = 8
	// seekKnee is the scheduling delay at which half as many are asked, though never fewer than leastSeeks.
	seekKnee, leastSeeks = 50 * time.Millisecond, 4
	// seekGap is the least time from a peer's offer to the next Seek.
	seekGap = 20 * time.Millisecond
	// lossyPath is the share of a peer's answers from whose loss its Seeks are renewed early. Less sends more Seeks.
	lossyPath = 0.03
	// seekRate bounds the seeks a second for all blocks together.
	seekRate = 1000
)

// A peer is given up on, for one block, when its strikes reach maxStrikes. An answer that was of use clears them.
const (
	maxStrikes     = 60
	holderStrike   = 10 // a request left unanswered, or answered falsely, by a peer that claims the block
	strangerStrike = 30 // and by one that does not
	partialStrike  = 3  // a refusal of offered stripes, of which the peer may lack the same shreds
	busyStrike     = 1  // with the rest after each, about 15 s of being told to wait
	// lackFor is when a peer that lacked a block is worth asking again.
	lackFor = time.Second
	// inTouch is how lately a failing holder must have been heard for the failure to be its own.
	inTouch = 3 * time.Second
)
