# A store that was out of reach for a moment was deleted when it came back

**Found by** a model that tried a public bug report of another system here.

## How it showed

`store/` was away during one read or pruning, and came back untouched. Within 35 s every segment was deleted: 0 of 20 blocks were left.

## Cause

`dir.List` answered "no files" for a missing directory, so every block was dropped from the index. Pruning then deleted the segments, since they held no listed block.

## Fix

`List` fails for a directory that is gone. A block that is absent or does not read back is *set aside*: it leaves the index but keeps its segment, until it reads back, is saved again, or retention or eviction releases it. Each pruning looks again, so the blocks return without a restart.

## Test

`TestBlocksReturnWithTheirDirectory`, `TestTheHeadersOfARemovedSegmentAreReportedAtEachStart`.

## Other options, and wrong guesses

Making the fault stick until a restart would have mended this trigger alone, and not a failed read.

## Cost

A damaged block keeps its segment's space until it is fetched again or expires.
