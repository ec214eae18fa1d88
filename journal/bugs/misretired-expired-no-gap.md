# A joiner gave no gap for an expired key that was retired at a wrong block

**Found by** the tester of the operator's tools (a model), as a lead.

## How it showed

With a wrong hash or too low a number under `[[retired]]`, and the key's blocks expired, a joiner's stream from block 1 waited for good.

## Cause

A base moves only on a signed header. The one header that peers keep lay beyond the retired end, so the joiner refused it.

## Fix

For a retired key, any signed header bears out the base that peers agree on.

## Test

`TestAJoinerGivesAGapForAnExpiredKeyThatIsRetiredAtAWrongBlock`.

## Other options, and wrong guesses

The joiner still gives no note of the wrong entry: the header that is kept may be a rival of the one in the file, and no block is left to lose.

## Cost

None.
