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

## Fix

Receipts are again relayed after 2.8 s. Each contact now stands for one replica: itself, or else one that it has named. No key counts twice, whether as a contact or as a stand-in.
Stand-ins count only beside the receipts that have come since the last request.

## Test

`TestContactsThatCannotSaveABlockRelayReceiptsToAProducerBehindNAT` and schedule 77102800 failed before. The tester's script with the new key holds in five runs of five.
`TestAContactThatIsNamedByARelayCannotStandForAnotherReplicaToo` and `TestAReplicaBehindRelaysThatGetsANewKeyCountsOnce` fail if those two conditions are taken out.

## Cost

Nothing changes for a block that is confirmed within 2.8 s. After that, each contact that is asked sends up to eight Confirms a round, and passes their receipts back.
A false confirmation still takes as many hostile keys as `confirmations`. They may now be the contacts of the producer's contacts, while those have not saved the block.

## A producer that reaches one node

**Open.** In 25000012s the producer reaches a single node, which nobody has named. Its true receipts are the very bytes that [a liar](invented-receipts.md) would send, and `TestAnOnlyContactCannotInventReceipts` demands that those confirm nothing.
No rule passes both, and a pending publish loses nothing. The schedule stays expected to fail.

Five of the seven fresh schedules in [the final sweeps](../final-sweeps.md) are of this kind too: a partition leaves the producer one reachable node. The other two pass.
