# After peers restart and all clocks step back, lost votes are undercounted

**Found by** a tester, a model, who tried [the fix for false counts](clock-steps-count-votes-as-missed.md) on real processes. **That fix makes it worse.**

## How it showed

The voter and a reader's other peers restarted. All clocks then went back over votes from before that, and the reader lost votes in that time.

| the reader | lacked, and was told of, before that fix | after it |
| --- | --- | --- |
| has a slow downlink, on real nodes | 550 and 552; 738 and 738 | 477 and 262; 730 and 351 |
| is cut off, on real nodes, with a step of 28 s | about 210 and 74 | the same |
| is cut off, in the test, with a step of 16 s | 164 and 121 | 164 and 76 |
| the same, with a step of 28 s | 185 and 40 | the same |

With no step, or no restarts, no count was too low. A cut after a step, with no restart, still gave counts that were too high: 176 for 32 lost votes. That is not traced.

## Cause

The reader takes its own count of a slot or period from its peers'. Its own holds both passes through that time, and theirs only the second. The fix extended that from periods to slots.

## Why the fix stays

Undoing it was tried, and gave the first column: the undercount stays, in fewer cases. Every step back then gave all readers false counts again, with no other fault.
Counts that name the lap would end both. They need a change on the wire, which was not built.

## Test

A time that is passed twice is now [reported as unknown](../votes-reports.md), which `TestVotesThatAreLostAfterAStepAreToldThoughThePeersHaveRestarted` holds.
