# A gap covered blocks that a peer held below a hole

**Found by** a tester (a model).

## How it showed

A stream got `gap 1 to 20` while a peer served 1 to 10.

## Cause

The lowest base in the peers' heads was taken as proof that nobody had anything below. A head names only the range that touches the base.

## Fix

The range is listed (see `false-gap.md`), and the gap ends below the first block that any peer names. A finding is a range, and no longer all below a number. Only an answer without headers says no, because a longer one may have lost its first datagram.

## Test

`TestAGapCoversOnlyWhatNobodyHolds`.

## Other options, and wrong guesses

A further field in the head could name one more range, but not all.

## Cost

Blocks below a peer's hole come at most 48 a second, since no claim covers them.
