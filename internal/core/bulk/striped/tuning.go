package striped

import (
	"time"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Nodes need not agree on any of these. The journal has the measurements behind them.

// Of choosing delegates.
const (
	// nearUpper and nearLast are the round trips at which a delegate's weight is down to a quarter, above the
	// last hop and for it. Less saves distance, and loads fewer relays.
	nearUpper = 15 * time.Millisecond
	nearLast  = 200 * time.Millisecond
	// upperUplink and spareUplink are the most uplink that counts in a delegate's weight above the last hop, and
	// for a spare stripe. Less leaves less in the hands of the fastest nodes, and is slower.
	upperUplink = 250.0 * wire.Mbit
	spareUplink = 50.0 * wire.Mbit
	// ample is the time in which an uplink sends one block, at which a last-hop relay's weight is half of what is
	// proportional. More spreads the work over more nodes, and slower ones.
	ample = 15 * time.Millisecond
	// firstDelegates is the fewest among which a producer shares the pushed stripes. Fewer stakes more on each.
	firstDelegates = 9
	// leastSpare is the fewest spare stripes with which the pushed ones go to few relays: two for each relay that a neighbourhood
	// can have. With fewer, the mean breaks when relays begin to withhold.
	leastSpare = 96
	// allowance is how much sending time a relay takes on for one block before it redirects stripes, unless its
	// fair share is more. A redirect costs a hop.
	allowance = 150 * time.Millisecond
)

// Of how much the last hop pushes, in block sizes. More saves a top-up when stripes are lost, and costs upload.
const (
	// leanPush is asked for while the network is calm. Its surplus covers what a sound link loses.
	leanPush = 1.05
	// widePush is the least that is asked for after a sign of a fault. It also makes up for the stripes on the longest paths.
	widePush = 1.2
	// The surplus shrinks by this power of a block's width, since a long push is topped up while it is under way.
	surplusDecay = 0.25
	// wantArrived is what should arrive when stripes are lost.
	wantArrived = 1.12
	// yieldGain is the weight of one large block in the yield. More follows a change sooner, and chance too.
	yieldGain = 0.6
	// A push that has brought too little is topped up, by topUpFactor times what it lacks.
	topUpFactor = 1.3
	// spareStripes are added to each, for with few stripes one loss is a large part.
	spareStripes = 2
)

// Of what counts as calm. Stricter keeps more nodes on the wide push. Laxer is slower on bad links and among dead relays.
const (
	// calmYield is the least share of the data shreds that come in time. Some are always on a long path.
	calmYield = 0.87
	// soundLoss is the most that is lost of the stripes that come.
	soundLoss = 0.015
	// calmDistrust is the largest share of the neighbourhood's relays that are silent or have lost their score.
	calmDistrust = 0.07
)

// Of waiting, in round trips to a far neighbour. Less is faster under loss, and sends what is still on its way.
const (
	// frontSpread is how much later than those that left after it a stripe may come, while the push is under way.
	frontSpread = 0.8
	// pathSpread is how much later than the first of the push's last stripes the others may come.
	pathSpread = 0.85
	// lastHopSpread is the part of that for which a stripe is awaited that has only its last hop before it.
	lastHopSpread = 0.45
	// relaySpread takes the place of both where a stripe passes one relay only. A neighbour has as long to bring its share, beyond its round trip.
	relaySpread = 0.6
	// starvedAfter is how long a push has before the pull may help it, and trustedFor how long while all is calm.
	starvedAfter, trustedFor = 0.5, 0.75
	// topUpWait is how long the pull waits for what a top-up should bring.
	topUpWait = 0.5
)

// Of waiting where processors are short, in scheduling delays. Less sends again what still waits for one, and so makes
// them shorter still. More is slower when stripes are lost too.
const (
	// pauseSchedDelays is how long a push may pause before it is taken to have ended. The producer, and each
	// relay on the way, may be slower than this node's neighbours are.
	pauseSchedDelays = 6
	// relaySchedDelays is how long a relay needs to pass a stripe on, since each of its turns sends only so much.
	relaySchedDelays = 3
)

// Of waiting where links are full, in queueing delays. Less sends again what still stands in a queue.
const (
	// spreadQueues is how much later the stripes behind the fullest link may come.
	spreadQueues = 1.5
	// hopQueues is how long a stripe may wait at one hop before its delegate is blamed.
	hopQueues = 2
)

// leastPromptness is that below which a relay redirects its stripes. A redirect costs a hop.
const leastPromptness = 0.25

// maxBurst is the most bytes by which a node lets the push run ahead of its downlink. Less spares shallow
// buffers, and leaves the link idle when stripes come unevenly.
const maxBurst = 1_500_000.0
