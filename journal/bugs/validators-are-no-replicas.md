# Validators behind sentries did not count as replicas

**Found by** the tester of the core (a model).

## How it showed

Four validators shared three sentries, and one sentry died. Five other nodes saved the next block, and it stayed pending. The producer was ready, and had no note.

## Cause

Receipts are asked only of contacts, and a private peer is none. The note `few_peers` went by contacts too, so it was left out behind sentries.

## Fix

A sentry with fewer contacts than `confirmations` asks its private peers too: for its own blocks, and for those of another private peer. It must have heard most of the nodes that it remembers since the request,
so a site that is cut off confirms nothing by itself.

## Test

`TestValidatorsCountAsReplicas`, `TestValidatorsAreNoReplicasWhileTheirSentryHasEnoughContacts` and the fixture `cutOffSite`.

## Other options, and wrong guesses

Two earlier fixes were undone, at a time when only one version of a number could be confirmed.

1. A sentry that was short of usable contacts also asked its private peers. A site that was cut off then confirmed by itself a number that a standby had confirmed outside.
2. It did so only once it had heard most public nodes. That [confirmed twice at a heal](site-confirms-at-heal.md), and made [replicas that no other site can poll](poll-ignores-validator-replicas.md).

Streams now hand over [every version](../every-version.md), so neither of those two loses a block, and the second fix is back.

## Cost

In such a small network, some of a confirmed block's copies can be out of reach while their sentries are down.

## What is left

**Open:** validators do not count for a producer at another site. `TestValidatorsCountAsReplicasForANodeAtAnotherSite` is expected to fail.
To that producer, a sentry that passes on two validators' receipts sends the same bytes as a node that has made up two keys, and `TestAnOnlyContactCannotInventReceipts` forbids believing that.
It would also tell a stranger which sentry shields which validator.

A second reader (a model) broke this proof for validators that the network lists as voters or producers, since nobody can make up such a key. **Left to try:** count relayed receipts that a listed key has signed. They would have to spread as votes do, to hide the sentry.
That has not been built. It needs signed receipts on the wire, and would leave the bug for validators that no list names, as in the test.
