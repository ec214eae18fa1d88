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

Under 20% loss, two seeds of four take 3.2 and 5.0 s where a link that never fell takes 1.1. We suspect lost requests for trains, each of which costs a timeout.
`TestALossyDownlinkThatRecoversIsFilledWithinTwoSeconds` is expected to fail.

## Cost

Behind a shaper with a burst, the allowance for trains is spent sooner, but not its reserve.
