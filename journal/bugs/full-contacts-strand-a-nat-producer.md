# A producer behind NAT stayed pending beside contacts that could not save

**Found by** the random schedules 77102800 and 25000012s, traced by a model. **Open for a producer that reaches one node.**

## How it showed

Its blocks spread, and enough nodes saved them. But too few of those that it could reach had room, and the publish stayed pending.

## Cause

It had receipts relayed only if it had too few contacts, whether or not those could save.

## Fix

It also does so after 2.8 s without enough receipts. While it has enough contacts, each counts for one replica at most: itself, or one that it relays. So it takes as many liars as before.

## Test

`TestContactsThatCannotSaveABlockRelayReceiptsToAProducerBehindNAT` and `TestTwoOfEnoughContactsCannotInventThreeReceipts`. Schedule 77102800 passes.

## Cost

While such a block is late, each contact that is asked asks up to eight more.

## What is left

In 25000012s the producer reaches a single node, which nobody has named. Its true receipts are the very bytes that [a liar](invented-receipts.md) would send, and `TestAnOnlyContactCannotInventReceipts` demands that those confirm nothing.
No rule passes both, and a pending publish loses nothing. The schedule stays expected to fail.
