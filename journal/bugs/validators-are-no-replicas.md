# Validators behind sentries never counted as replicas

**Found by** the tester of the core (a model).

## How it showed

Four validators shared three sentries, and one sentry died. Five other nodes saved the next block, and it stayed pending. The producer was ready, and had no note.

## Cause

Receipts were asked only of contacts, and a private peer is none. The note `few_peers` went by contacts too, so it was left out behind sentries.

## Fix

A sentry that has too few usable contacts also asks its private peers, for its own blocks and for theirs, [while it hears most public nodes](validators-outvote-confirmed.md). Behind sentries, `few_peers` shows once a block has had too few receipts for 10 s.

**Still open:** a validator gives no receipt to a producer that does not share its sentry. So `confirmations` must not exceed the nodes that are public or share the producer's sentries.

## Test

`TestTheValidatorsOfOneSentryAreEachOthersReplicas`, `TestASentrysValidatorsAreItsReplicas`, `TestAValidatorSaysThatItIsShortOfReceipts`. `TestTheValidatorsOfAnotherNodeAreReplicas` is expected to fail.

## Other options, and wrong guesses

Asking contacts and private peers alike is simpler. But the private ones answer first, so in a large network all of a block's replicas could be at one site.

Relaying to private peers for any asker would close the rest for hidden producers. A receipt names its replica, so any stranger could then learn which sentry shields which validator. A public producer takes no relayed receipts at all, since they can be invented.

## Cost

None.
