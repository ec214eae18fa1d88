# The first large block after a downlink's recovery was slow

**Found by** a reviewer of changed tests (a model), in the simulator.

## How it showed

A downlink went from 2.5 back to 100 Mbit/s. The next block, of 4 MB, took up to 3.2 s where it takes 0.45, and up to 9.3 s under 20% loss.

## Cause

The node measured again only once 460 KB had come, which takes 1.5 s at the old rate. And relays had by then set a time for each stripe by its old claim, and kept to that.

## Fix

A burst that clearly outruns the estimate brings a train forward at once. A stripe that waits is looked at again every 500 ms.

## Test

`TestADownlinkThatRecoversIsFilledWithinTwoSeconds` was expected to fail. With the first change alone, two of its four seeds still did.

## What is left

Under 20% loss the block can take up to 4.4 s longer, which is within the promised 10 s. Traces show three causes:

- A train finds at most four times the rate, so a recovery takes four in a row. A request that is lost, or that a peer declines while it pushes the block, costs about a second.
- The loss itself sets a limit at the slow pace, which ends only once cuts have failed to lower it.
- Relays learn of the new rate up to 1.5 s later.

| attempt | seeds over 2 s longer | at worst |
| --- | --- | --- |
| none | 8 of 16 | 4.4 s |
| three copies of each request | 8 of 48 | 6.2 s |
| and trains lift a limit that loss has cut further | 7 of 48 | 2.8 s |
| [that, and in place of the copies a wait of 100 ms for a train to begin](../alternatives/impatient-trains.patch) | 7 of 48 | 2.7 s |

None is kept. None is a cure, and by our reading the last sends more trains into a slow link whose shaper lets bursts through.
`TestALossyDownlinkThatRecoversIsFilledWithinTwoSeconds` is expected to fail.

## Cost

Behind a shaper with a burst, the allowance for trains is spent sooner, but not its reserve.
