# A node that is killed before its first check ends does not count itself

**Found by** the fixer of [rare failures](../rare-failures.md), a model. **Open.**

## How it shows

A first start waits at most 5 s for the dial-back check, and then writes a memory without the node itself. If the node is killed before the check ends, and exactly half of its peers return, it needs one more peer or `force-ready`.

## Fixes that failed

| attempt | result |
| --- | --- |
| Hold the first start until the check ends. | 5 of 250 schedules were late. |
| Count proof that comes during the next start. | The test below passes, and `TestProofThatComesDuringAStartDoesNotCount` fails. That brings back [a number that is confirmed twice](address-filter-nat-counts-itself.md). |

Two narrower forms of the second were not built.

- A mark in the memory that the check had not ended. A home that is killed as early has the same mark, and gets the same false proof when few peers are up.
- The peers' word that they remember the node. That would tell the two tests apart, but only because their world has peers remember an untested node. Real peers remember it only once it claims to be dialable.

## Test

`TestANodeThatIsKilledBeforeASlowFirstCheckEndsCountsItself` is expected to fail.
