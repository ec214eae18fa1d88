# Blocks fetched for a stream were pruned before it had read them

**Found by** the tester of the clients (a model).

## How it showed

An announced block read 410 32 s after it was fetched again, while two peers served it.

## Cause

A later block that expired took all lower ones with it, also those just saved below the base.

## Fix

A block below the base stays for the window after its save, or five minutes in a nearly full store.

## Test

`TestABlockFetchedAgainOutlastsTheExpiryOfALaterOne`.

## Cost

The producer's later blocks stay with it, for twice the retention at most. One of that age still takes the lower ones along.
