# Open: validators behind sentries do not count as replicas

**Found by** the tester of the core (a model).

## How it showed

Four validators shared three sentries, and one sentry died. Five other nodes saved the next block, and it stayed pending. The producer was ready, and had no note.

## Cause

Receipts are asked only of contacts, and a private peer is none. The note `few_peers` went by contacts too, so it was left out behind sentries.

## Fix

Only the note: behind sentries, `few_peers` shows once a block has had too few receipts for 10 s. `confirmations` must be within reach of the nodes that are not behind sentries.

## Test

`TestAValidatorSaysThatItIsShortOfReceipts`. `TestValidatorsCountAsReplicas` is expected to fail.

## Other options, and wrong guesses

I built two fixes, and undid both, since each lost confirmed blocks where the bug only holds them up.

1. A sentry that was short of usable contacts also asked its private peers. A site that was cut off then confirmed by itself a number that a standby had confirmed outside.
2. It did so only once it had heard most public nodes. That [confirmed twice at a heal](site-confirms-at-heal.md), and made [replicas that no other site can poll](poll-ignores-validator-replicas.md).

Asking for receipts from most public nodes would cure the first of those, and not the second. Relaying for any asker would tell a stranger which sentry shields which validator.

## Cost

None.
