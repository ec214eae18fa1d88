# A standby could not replace a block that it rejected itself

**Found by** the developers' random schedules of one key, `TestAKeyThroughRandomFaults`.

## How it showed

80 of the first 300 schedules left the key stuck. A rejected block was held only by the node that had signed it, and the application had failed over. The standby called it withheld, and refused `replace`. Once that was mended, 2 of 1,000 were stuck with nothing in the status.

## Cause

Two fixes met: a standby now [judges its key's blocks](standby-skips-its-judge.md), and a block that a peer claims is [never lost](false-lost-block.md). In the two others, peers remembered one rejected header for each number, and objected to a version that the producer no longer held.

## Fix

If all contacts have answered and only the signer has the block, the standby's own rejection counts as an objection. Peers remember each rejected version.

## Test

`TestAKeyThroughRandomFaults`. Seeds 626 and 804 were the two. With `-key-schedules 8000` none fails.

## Cost

None.
