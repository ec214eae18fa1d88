# A late retry brought back a replaced block

**Found by** the tester of the core (a model).

## How it showed

A lost block was replaced, and the replacement confirmed. A late retry of the first request then restored the old block, and the next block named that as its predecessor.

## Cause

The old header was still the store's latest, so the retry looked like the repair of a damaged copy. The link went to the block that was published last.

## Fix

`chain/replace.go` has one rule: of a number's versions, the replacement that was published last stands. A repeat of any other is refused, or is told of its rival if it is still held. The next block names the one that stands.

## Test

`TestALateRetryDoesNotBringBackAReplacedBlock`. `TestALateRetryOfAReplacementDoesNotUndoTheNextOne` shows a relative that reading found: the repeat of a first replacement failed the pending second.

## Other options, and wrong guesses

Refusing every such repeat with `wrong_seq` broke two tests of the API, which promise `rival` for a block that is held.

## Cost

None.
