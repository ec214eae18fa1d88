# Keys that were listed during a start had their blocks called lost

**Found by** the tester of the Go API (a model).

## How it showed

A validator with an empty disk called `SetMembers` with 40 keys two seconds into its start. 24 of them got `ErrLost` for blocks that all peers held.

## Cause

A node keeps the heads of only 16 unlisted producers. The start counted its earlier answers as complete, and its end wiped the mark that the key had not been asked about. A Record had raised the key's top, no claim stood for it, and so the hole was lost.

## Fix

The mark outlives the end of the start, so the key asks a quorum before it signs. A loss needs answers that are newer than the hole ([false-lost-block](false-lost-block.md)), and a listing forgets the hole.

## Test

`TestAKeyThatIsListedDuringAStartFindsItsBlocks`, at 16 moments of the start.

## Cost

One more exchange before such a key's first block.
