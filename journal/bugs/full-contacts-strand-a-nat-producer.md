# A producer behind NAT stayed pending beside contacts that could not save

**Found by** the random schedules 77102800 and 25000012s, traced by a model.

## How it showed

Its blocks spread, and enough nodes saved them. But too few of those that it could reach had room, and the publish stayed pending.

## Cause

It had receipts relayed only if it had too few contacts, whether or not those could save.

## A fix that was undone

It also had receipts relayed after 2.8 s, and counted no more replicas than it had contacts that sent any. We took that to need as many liars as before.
An independent tester (a model) showed two false confirmations. A replica that came back with a new key counted twice. And a relay that only repeated others' receipts made room for one liar's invented one.
A pending publish is the lesser bug, so the fix is gone.

## A second fix that was undone

[Each contact stood for one replica](../alternatives/stand-in-receipts.patch): itself, or else one that it had named. No key counted twice, and stand-ins counted only beside the receipts that had come since the last request.
That passed the first tester's scripts. A second tester then [had a machine counted twice](late-stand-in-counts-twice.md), so it is gone too.

## Fix

Each contact stands for one replica again, but the receipts now prove that their keys were in use at one moment. A late block is asked about in rounds, each with a salt of its own.
A key counts only if the producer had heard of it before it drew the salt, and it has answered that salt. A machine's old key cannot answer a salt that was drawn after its new one was heard, so no delay counts it twice.
The salt of the ordinary requests and their parts is left alone.

A new salt alone, which was the idea left to try, is not enough for two reasons. A relay can delay the request as well as the receipt, so that both of a machine's keys answer one salt.
And a receipt carries only a sample, which is the same for every salt if the body is all zeros. So a round also needs a sample that no earlier request had.

## Cost

The first such block is confirmed after about 4.5 s, and later ones after 3 s. A producer behind NAT whose block is 2.8 s late reads it once more for each round, and has up to `confirmations` + 3 contacts relay each request.
A block whose bytes are nearly all alike gets no round, and waits for a later block's confirmation. That was [fixed later](replica-on-tcp-counts-twice.md).

## Test

`TestContactsThatCannotSaveABlockRelayReceiptsToAProducerBehindNAT`, `TestStandInsKeepUpWithASteadyProducer` and schedule 77102800. `TestNoDelayOfReceiptsMakesAStandInCountTwice` replays every receipt of an old key.
`TestAContactThatIsNamedByARelayCannotStandForAnotherReplicaToo` and `TestAReplicaBehindRelaysThatGetsANewKeyCountsOnce` hold the next try to what the first got wrong.

## A producer that reaches one node

**Open.** In 25000012s the producer reaches a single node, which nobody has named. Its true receipts are the very bytes that [a liar](invented-receipts.md) would send, and `TestAnOnlyContactCannotInventReceipts` demands that those confirm nothing.
No rule passes both, and a pending publish loses nothing. The schedule stays expected to fail.

Five of the seven fresh schedules in [the final sweeps](../final-sweeps.md) are of this kind too: a partition leaves the producer one reachable node. The other two are the bug above.

A second reader (a model) found that the proof stands only for replicas that the producer has never met. **Left to try:** count relayed receipts that are signed by nodes which were its contacts before the partition. It would have believed those directly.
