# A confirmed number got a second header while its block was being fetched again

**Found by** the tester of the core (a model), as a lead.

## How it showed

A publish with a damaged block's number and bytes and another label was signed, with no `replace`.

## Cause

Bytes that the next block names were signed again whenever the number was not held. The next block does not name the label.

## Fix

That is done only for a block that is lost. Until then the answer is `not_ready`, unless the very header is known.

## Test

`TestABlockThatPeersHoldIsNotSignedAgainWithAnotherLabel`.

## Cost

None.
