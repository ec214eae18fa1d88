# During an upgrade, only the nodes with the key were polled

**Found by** the tester of fresh fixes (a model).

## How it showed

While the relays still ran the last release, a key built on the failed version after a failover.

## Cause

My fix of [the poll through sentries](sentry-votes-for-failed-version.md). It gave the poll a message of its own, and left out peers that cannot read it. Those that were left were the failed side.

## Fix

A poll is a List again, with a flag, and any node's listing is an answer. Only what a listing cannot say takes the new message.

## Test

`TestAPollCountsPeersThatIgnoreItsFlag`.

## Cost

None.
