# One contact kept every new node unready

**Found by** a review of the code (a model).

## How it showed

A contact claimed pruned blocks, ignored Lists, and sent one old header every 2 s. A joiner with five honest contacts was not ready after 100 s.

## Cause

One unexpired claim vetoed the base, and any header renewed the claim, though no body came.

## Fix

Once more contacts say that the block is gone than claim it, the claimants have 10 s to deliver a verified byte. The clock belongs to the block, so withdrawing a claim or calling again does not renew it.

## Test

`TestOldHeadersDoNotKeepAFalseClaimAlive`.

## Other options, and wrong guesses

The first try gave them 30 s, and the case failed with a start of 35 s. A base that moves loses nothing for good, so 10 s will do.

## Cost

Such a liar still delays a start by 10 s. An honest minority that delivers nothing for 10 s is passed over, and a stream that needs its blocks then asks it again.
