# Askers of one slow holder got the first block last

**Found by** a reviewer of the code (a model).

## How it showed

Eight nodes fetched 30 blocks from one holder on 2 Mbit/s. After a minute one had 15 blocks, and some still lacked the first.

## Cause

Each Busy counted against the block that was asked for, until some of that block came. Blocks that had just been opened had no refusals, so they went ahead of it again and again.

## Fix

The refusals of the earliest block do not count once the peer has sent anything since the last of them. The first block now takes 22 s.

## Test

`TestManyAskersOfOneSlowHolderGetTheFirstBlockEarly`.

## Other options, and wrong guesses

Refusals cannot simply be ignored: a holder that is out of budget grants only the blocks that have not spread. The first block alone would take 2 s, so the askers still spread over several.

## Cost

Such a holder is asked in vain for the earliest block once after each refusal of another.
