package bandwidth

import (
	"time"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

// The protocol.
const (
	// A short train fits a queue of 64 KB.
	shortTrain, longTrain = 40, 360
	// trainSilence ends a train whose last datagram was lost.
	trainSilence = 250 * time.Millisecond
	// fullDatagram is what a datagram of a train takes on the wire.
	fullDatagram = wire.MaxDatagram + wire.IPOverhead
)

// Tuning of the estimate.
const (
	// initialUp and initialDown hold until something is measured. Higher loses more of a slow node's first
	// block, and lower delays a fast node's.
	initialUp, initialDown = 20 * wire.Mbit, 100 * wire.Mbit
	// maxUnverified is how much of a configured rate is believed without proof. Few peers are fast
	// enough to refute more than refutable, so beyond that one is enough.
	maxUnverified, refutable = 4000 * wire.Mbit, 1000 * wire.Mbit
	// minRate keeps a node able to measure again.
	minRate = 0.25 * wire.Mbit
	// Of the latest window trains, two must agree to raise the estimate and all but one to lower it.
	// A longer window takes more liars to fool, and longer to follow a fall.
	window = 4
	// maxStep is the most that one train changes the estimate by. Less takes more liars to silence a
	// node, and more trains to follow a collapse.
	maxStep = 16
	// tolerance is the factor by which a bound must miss the estimate to contradict it. Less follows
	// smaller changes, and sends more trains.
	tolerance = 1.12
)

// Tuning of trains.
const (
	// gain is how many times the rate in question a train is sent at. More finds a fast link in fewer
	// trains, and overflows a shallow queue by more.
	gain = 4
	// A train lasts from minSpan to maxSpan at the rate in question, as the path's jitter demands.
	// Longer is more exact, and holds up other traffic for longer.
	minSpan, maxSpan = 8 * time.Millisecond, 100 * time.Millisecond
	// maxSpread is the ratio of a train's bounds above which the next is longer.
	maxSpread = 1.25
	// A downlink that shuts out a train carries at most shutOutSpread times what came meanwhile. Less follows smaller falls,
	// and takes more bursts for one.
	shutOutSpread = 2
	// resolution is how far arrival times are off on a quiet path, by interrupt moderation.
	resolution = 200 * time.Microsecond
	// marginShare is how many times the resolution is in the timed part of a train of minSpan.
	marginShare = 2 * minSpan / 3 / resolution
	// saturated is the share of another limit (the pace, or the far end's link) from which a train may
	// have met that limit and not this node's. More tells apart links that are more alike, and
	// believes more trains that were slowed by a far end which overrates itself.
	saturated = 0.75
	// A reordered train has outlasted the jitter if its upper bound is at most this share of its pace. More lets short trains
	// outvote a fall, and less finds fewer falls.
	outlasted = 0.5
	// The pause between trains triples from firstPause to lastPause, and starts again when the estimate
	// moves. So an idle link that recovers is noticed within a few times as long as it was slow.
	firstPause, lastPause = 400 * time.Millisecond, 5 * time.Minute
	// A train that leaves a question open is followed after followUpGap, followUps times in a row at most.
	followUpGap, followUps = 40 * time.Millisecond, 5
	// A train waits up to quietWait for blocks to pass. Longer disturbs fewer, and follows a fall later.
	quietWait, quietPoll = time.Second, 100 * time.Millisecond
	// It waits up to fullWait for catch-up, whose blocks it would take the place of.
	fullWait = 10 * time.Second
	// Whatever peers report, the trains of one direction take at most trainRate bytes a second after trainBurst.
	trainRate, trainBurst = 4 << 10, 8 << 20
	// trainReserve of that is kept for short trains. The long ones that find a fall could else leave none for the recovery.
	trainReserve = 2 << 20
	// An uplink that runs at over fullShare of its estimate for fullFor, and for fullBytes, is measured
	// again, if that leaves half of trainBurst. Less notices a recovery sooner, and takes more of a slow link.
	fullShare, fullFor, fullBytes = 0.5, 2 * time.Second, 8 * shortTrain * fullDatagram
	// So is a downlink that is saturated for as long, or runs at gain times its estimate for underratedFor. Less takes jitter for speed.
	// The pull keeps to that estimate, so this may use half of trainReserve: the fall before it has often used the rest.
	underratedFor = 200 * time.Millisecond
	// Unless burstBytes have arrived in a row at twice its estimate, it must also have carried calmBytes. Less takes more of a slow link,
	// and more finds a small recovery later.
	burstBytes, calmBytes = 10 * fullDatagram, 8 * fullBytes
	// A fan is leastFan times as long as a train, and must be as many times faster to show that flows are shaped.
	// The same rate is tested again after fanPause.
	leastFan, fanPause = 3, 10 * time.Second
	// servedShare is the part of the uplink that trains for others may take.
	servedShare = 1.0 / 30
	// maxArriving bounds the trains that are timed at once.
	maxArriving = 16
	// draws is how many contacts are compared to find a fast one.
	draws = 16
)

// Tuning of probes.
const (
	// There is a chance for a probe after each probeEvery bytes in its direction, or reprobeEvery after one was missed.
	// Less notices a fall on less traffic.
	probeEvery, reprobeEvery = 256 << 10, 32 << 10
	// While none is missed, a direction takes about one chance in this time. Each probe costs two packets. A downlink's
	// loss shows at once, but nobody reports a burst of which nothing came.
	upProbePeriod, downProbePeriod = 500 * time.Millisecond, 6 * time.Second
	// congestedAfter missed probes in a row set off a train. One would do so for every random loss.
	congestedAfter = 2
	// From burstyRate one is enough. Such a link has sent its part of a block before the miss is known, so a second
	// probe could show nothing until the next block. A train also holds it up for only a few ms.
	burstyRate = 200 * wire.Mbit
	// A probe may be probeSlack later than its peer's timeout, and wait behind probeQueue bytes in the
	// downlink, which a block fills on purpose. Less notices smaller falls, and more false ones.
	probeSlack, probeQueue = 60 * time.Millisecond, 1 << 20
	// noisyLag is the lag from which the processor explains missing data, or an open question, better than the link does.
	noisyLag = 30 * time.Millisecond
	// wellConnected is a peer's link whose own queues rarely hold up a probe.
	wellConnected = 200 * wire.Mbit
)

// Tuning of reports.
const (
	// smallDatagram is the most bytes that are not worth a report. So reports draw none.
	smallDatagram = 300
	// A report goes alone, within urgentWait, once urgentMissing datagrams are missing. Fewer cost a send for each random burst of loss.
	urgentMissing, urgentWait = 6, 20 * time.Millisecond
	// All peers together get complaintRate of those a second, after complaintBurst. Where many lose data at once, it is
	// likely to be on a link that they share, and more sends would add to its load.
	complaintRate, complaintBurst = 1, 8
	// maxMissing bounds the counters that are kept for a peer.
	maxMissing = 512
)

// Tuning of verdicts.
const (
	// memory is how long a turn waits for its report, and the longest overrun.
	memory = 2 * time.Second
	// It takes firstLoss beyond chance to set a limit, and furtherLoss to correct one. Less takes more random loss for a bottleneck.
	firstLoss, furtherLoss = 0.12, 0.05
	// mostChance is the most loss that is put down to chance. That share is a mean over chanceSamples datagrams.
	mostChance, chanceSamples = 0.4, 512
	// After mostUnprovoked overruns below its limit, a link's loss is chance. Fewer take a link that keeps falling for a noisy one.
	mostUnprovoked = 3
	// An overrun is measured once it has lost leastLost datagrams beyond that, and delivered leastCame. More is later and more exact.
	leastLost, leastCame = 12, 8
	// Each peer's say is the datagrams that it has lately exchanged, up to fullSay. They fade with witnessHalfLife.
	fullSay, witnessHalfLife = 16, 300 * time.Millisecond
	// A verdict against the link takes leastWitnesses peers, or two where there are no more, and these shares of the say.
	// The downlink's is larger, since what its senders' uplinks lose looks the same.
	leastWitnesses, upMajority, downMajority = 3, 0.5, 0.75
	// There is none unless those that lose or have yet to report have undisputed of the say.
	undisputed = 0.65
	// For the downlink it also takes a third of the contacts, up to downWitnesses. One that has sent much keeps regularSay for regularFor.
	downWitnesses, regularSay, regularFor = 8, 4, 10 * time.Second
	// One flow is limited once it has been losing for flowTime. A block from many senders overflows a downlink for less.
	flowTime = 200 * time.Millisecond
	// A path is shallow once leastClipped turns in a row have lost their tails. Fewer take random loss for that.
	leastClipped = 6
	// A pause counts for at most idleFactor times what the loads before it took at the pace. Several add up to longestBusy.
	// More finds the limit of a half-idle link in fewer cuts, and underrates one that is used in bursts.
	idleFactor, longestBusy = 8, 50 * time.Millisecond
	// A flood filter is taken to bar a node for leastBar to longestBar. A longer bar makes blocks late whatever the node does.
	leastBar, longestBar = 2 * time.Second, 10 * time.Second
	// What trips it is leastFlood bytes, at burstiness times the last second's rate. Less takes more outages for a filter.
	leastFlood, burstiness = longTrain * fullDatagram, 3
	// Trains are so rare that few outages begin amid one, so leastTrainFlood is enough there.
	leastTrainFlood = shortTrain / 2 * fullDatagram
	// A filtered peer is sent filteredTurn datagrams back to back. More trips smaller filters, and fewer takes more system calls.
	filteredTurn = 8
	// Its limit is filterRoom times the rate that had come, or the load since. Less makes blocks slower, and more trips smaller filters again.
	// At least leastFiltered bytes a second count as having come. The shortest limit lasts briefFilter, for half of which peers are told of it.
	filterRoom, leastFiltered, briefFilter = 2, 4 * wire.Mbit, 2 * lastingHold
	// Until a second bar, it brings all the blocks that the node lacks within backlogTime.
	backlogTime = longestBar / 2
	// An overrun of under briefTime corrects no limit, and so long a silence is no outage.
	briefTime = 20 * time.Millisecond
)

// Tuning of limits.
const (
	// leastLimit is where too few datagrams come to measure. A lower one left a fallen link idle, and lost votes.
	leastLimit = 1 * wire.Mbit
	// alikeShare is the share of a figure below which another is clearly less.
	alikeShare = 0.75
	// A limit has doubled after leastPatience of use. Once the same rate has been found again, that takes mostPatience.
	// More loses less to a lasting bottleneck, and finds its end later.
	leastPatience, mostPatience = time.Second, 4 * time.Second
	// From boldAfter of use it grows much faster. At outgrown times what was found, it is gone.
	boldAfter, outgrown = 3200 * time.Millisecond, 64
	// A limit lasts leastHold, and each cut adds wasteRatio times as long as the link would need for what was lost, up to longestHold.
	leastHold, wasteRatio, longestHold = 600 * time.Millisecond, 50, time.Minute
	// Peers are told of a limit that has lastingHold left.
	lastingHold = 3 * time.Second
	// A limit that withholds votes is ended in vain once in longestHold, after mostTries. More floods a policer more often.
	mostTries = 2
	// A burst is spent over about burstTime. What the rate brings in reserveTime is left of it, since an error of the rate looks like a burst.
	burstTime, reserveTime = 100 * time.Millisecond, 300 * time.Millisecond
	// deepestCut is the least that one cut leaves of the pace.
	deepestCut = 1.0 / 64
)
