# A producer behind NAT stayed pending beside contacts that could not save

**Found by** the random schedules 77102800 and 25000012s, traced by a model. **Open.**

## How it showed

Its blocks spread, and enough nodes saved them. But too few of those that it could reach had room, and the publish stayed pending.

## Cause

It had receipts relayed only if it had too few contacts, whether or not those could save.

## A fix that was undone

It also had receipts relayed after 2.8 s, and counted no more replicas than it had contacts that sent any. We took that to need as many liars as before.
An independent tester (a model) showed two false confirmations. A replica that came back with a new key counted twice. And a relay that only repeated others' receipts made room for one liar's invented one.
A pending publish is the lesser bug, so the fix is gone.

Not tried: to match each contact with one distinct replica, and count only the receipts of one round.

## Test

`TestContactsThatCannotSaveABlockRelayReceiptsToAProducerBehindNAT` and schedule 77102800 are expected to fail. `TestOneOfEnoughContactsCannotInventTheThirdReceipt` fails with the undone fix.

## A producer that reaches one node

In 25000012s the producer reaches a single node, which nobody has named. Its true receipts are the very bytes that [a liar](invented-receipts.md) would send, and `TestAnOnlyContactCannotInventReceipts` demands that those confirm nothing.
No rule passes both, and a pending publish loses nothing. The schedule stays expected to fail.
