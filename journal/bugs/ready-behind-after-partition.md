# After a long partition, a slow node stayed ready without blocks that most nodes held

**Found by** the tester of late blocks (a model), in the simulator.

## How it showed

In a large simulated network, DSL nodes were ready 10 s after a partition of 75 s had healed, without blocks that most of the network had held all along (`ready_behind`).

## Cause

A node is behind when most of the peers that it polls have held a block for 7 s. After a long partition most of its contacts are of its own side. They fetch the blocks after the heal, so their 7 s begin seconds later.

## Fix

A block that was 10 s old when the node heard of it, and that it has awaited for 5.5 s, counts for every peer that holds it at all. It still takes a majority.

## Test

`TestANodeIsBehindInTimeWhenItsContactsMissedTheSameBlocks`.

## Other options, and wrong guesses

I did not get the violation itself again, in runs of 200 to 4,000 nodes. At 3,000 one slow node became ready 8 s after the heal, with most blocks missing, and unready again 1.1 s later.
The cause above is deduced from that and from the code, and the test shows it in a small world.

Going by the age alone would let two producers that serve old blocks slowly make every node unready.

## Cost

A node that needs over 5.5 s for old blocks which most peers have just fetched is unready up to a few seconds sooner than the promise asks.
