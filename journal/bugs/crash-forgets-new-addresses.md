# A crash forgot five minutes of addresses

**Found by** a model that read the journal and the known issues.

## How it showed

By reading: a node that crashed with no bootstrap node in reach could lack the only address that was left.

## Cause

The file `acquaintances` was written ever less often, up to every five minutes.

## Fix

It is also written within 2 s whenever the list has grown. That ends at 128 addresses.

## Test

`TestAGrowingAddressBookIsWrittenWithinOneLook` tests the schedule. No test crashes a real node.

## Cost

The list is built every 2 s.
