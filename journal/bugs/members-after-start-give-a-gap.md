# A key that was listed after a node's start gave new readers a gap

**Found by** an independent tester (a model), on real processes.

## How it showed

The application of a new node set its members three seconds after the start. One of those keys had published for over 90 minutes. A stream or consumer with no place then began with a `gap`, of blocks that had expired before the node existed.

The node also took those blocks for skipped ones. Once all nodes had been replaced in that way, the key's publishes got `ambiguous`, and `lost_block` for a block that had merely expired.

## Cause

A node settled where the histories begin once, at its first start, for all keys.

## Fix

When the lists add a key of which the node has no header, it asks eight peers at once. New streams and consumers wait until three have answered and the bases have moved, and for 10 s at most.
Meanwhile it passes over that key's expired blocks as a new store does.

## Test

`TestANewStreamBeginsWhereTheHistoryOfANewlyListedKeyDoes` and `TestExpiredBlocksOfAKeyThatNewNodesListLateAreNotTakenForSkipped`.

## A wrong guess

I first noted no skip for any key without a first block here. A node that had been forced ready then kept only the last of twelve siblings (`TestAConsumerKeepsAWholeBranchOfExpiredNumbersThoughItsApplicationIsAway`).

## Cost

After such a change, a new stream or consumer waits for a round trip, or for 1.5 s if no peer answers or a base has to move. Open streams, and those that resume, do not wait.

## Around a restart

Another tester (a model) listed the key just after a restart, when the node had no contacts to wait for. The wait now also lasts until the start has heard its peers (`TestANewStreamWaitsForAKeyThatIsListedJustAfterARestart`).

## During a stop

The gap still came if the key was added to the network file during a stop, since nothing said which keys the last run had listed.
To wait for every key without a header would hold up new streams after each restart, for 10 s on a node without peers.

The heads now have a sum of the keys, from when peers had told where all their histories begin. A start with another sum takes each key without a header for newly listed.
The sum goes with the next write of the heads, so it costs no sync. A crash before that, or a store of an earlier release, costs one needless wait.

`TestANewStreamWaitsForAKeyThatWasListedDuringAStop` failed without it. `TestANewStreamWaitsForAKeyThatTheLastRunListedAndCouldNotAskAbout` and `TestARestartWithTheSameKeysHoldsUpNoNewStream` guard both sides of the rule.

**Open.** A second reader (a model) found that the gap still comes if the node hears no peer during the wait's 10 s. `TestANewStreamWaitsForANewlyListedKeyOnANodeThatIsLongCutOff` is expected to fail. No fix was tried.
