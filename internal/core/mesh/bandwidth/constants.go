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
	// enough to refute more.
	maxUnverified = 1000 * wire.Mbit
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
	// saturated is the share of another limit (the pace, or the far end's link) from which a train may
	// have met that limit and not this node's. More tells apart links that are more alike, and
	// believes more trains that were slowed by a far end which overrates itself.
	saturated = 0.75
	// The pause between trains triples from firstPause to lastPause, and starts again when the estimate
	// moves. So an idle link that recovers is noticed within a few times as long as it was slow.
	firstPause, lastPause = 400 * time.Millisecond, 5 * time.Minute
	// A train that leaves a question open is followed after followUpGap, followUps times in a row at most.
	followUpGap, followUps = 40 * time.Millisecond, 5
	// A train waits up to quietWait for blocks to pass. Longer disturbs fewer, and follows a fall later.
	quietWait, quietPoll = time.Second, 100 * time.Millisecond
	// Whatever peers report, the trains of one direction take at most trainRate bytes a second after trainBurst.
	trainRate, trainBurst = 4 << 10, 8 << 20
	// trainReserve of that is kept for short trains. The long ones that find a fall could else leave none for the recovery.
	trainReserve = 2 << 20
	// An uplink that runs at over fullShare of its estimate for fullFor, and for fullBytes, is measured
	// again, if that leaves half of trainBurst. Less notices a recovery sooner, and takes more of a slow link.
	fullShare, fullFor, fullBytes = 0.5, 2 * time.Second, 8 * shortTrain * fullDatagram
	// So is a downlink that runs at gain times its estimate for underratedFor. Less takes jitter for speed.
	// That proves the estimate wrong, so it may use half of trainReserve: the fall before it has often used the rest.
	underratedFor = 200 * time.Millisecond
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
	// While none is missed, a direction takes about one chance in this time. Each probe costs two packets. Gaps also
	// show a downlink's fall, but the uplink has no other sign.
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
	// overflow is how much of probeEvery may go missing on its way in before that sets off a train.
	// One peer's gap counts for maxSkipped datagrams, since its own uplink may be the cause.
	overflow, maxSkipped = probeEvery / 3, 16
	// wholeRun datagrams in a row without a gap show that the downlink is not overflowing. Fewer miss smaller falls.
	wholeRun = 12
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
	// A downlink is crowded once it has run at over crowdedShare of its estimate for crowdedAfter.
	crowdedShare, crowdedAfter = 0.6, 10 * time.Millisecond
)

// Tuning of verdicts.
const (
	// roundTime is the least length of a round. Shorter reacts sooner, and takes more of a policer's burst for its rate.
	roundTime = 100 * time.Millisecond
	// memory is how long a round waits for reports.
	memory = 2 * time.Second
	// A verdict takes leastReported datagrams. One against the link takes leastWitnesses peers, where there are so many.
	leastReported, leastWitnesses = 8, 3
	// It takes firstLoss above the usual to set a ceiling, and furtherLoss to lower one that is reached.
	firstLoss, furtherLoss = 0.15, 0.04
	// mostUsualLoss is the most that is put down to chance.
	mostUsualLoss = 0.35
	// What is usual is a mean over about usualReported datagrams, in which one round counts for usualGain at most.
	usualReported, usualGain = 128, 0.25
	// A queue counts from longQueue, and is deep from deepQueue. With no news of it, it is taken to drain with queueHalfLife.
	longQueue, deepQueue, queueHalfLife = 50 * time.Millisecond, 150 * time.Millisecond, time.Second
	// One peer gets a ceiling of its own after loss in flowRounds rounds. A single one may be a burst of random loss.
	// While the uplink shows no limit, it takes loneFlowRounds: a block from many senders overflows a downlink for less.
	flowRounds, loneFlowRounds = 2, 6
	// overfull is the share of a rate below which another is clearly less.
	overfull = 0.75
	// A rate is measured over pooledRounds congested rounds, as if doubt more datagrams had come.
	pooledRounds, doubt = 6, 8
)

// Tuning of the ceiling.
const (
	// leastCeiling is where a round has too few datagrams to measure. A lower one left a fallen link idle, and lost votes.
	leastCeiling = 1 * wire.Mbit
	// A ceiling first rises by boldStep. Each further step is stepGrowth times the last, up to doubling. Each time that
	// the same rate is found again, the first step is halved, down to leastStep.
	boldStep, leastStep, stepGrowth = 0.25, 0.01, 1.6
	// It lasts leastHold beyond the round that set it, and heldHold beyond a report that comes while it holds data back.
	leastHold, heldHold = 600 * time.Millisecond, 1500 * time.Millisecond
	// Loss adds wasteRatio times as long as the link would need for what was lost, up to longestHold.
	wasteRatio, longestHold = 50, time.Minute
	// Peers are told of a ceiling that has lastingHold left.
	lastingHold = 3 * time.Second
)
