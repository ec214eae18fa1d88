# `LarkcastNoPeers` fired for a network of one

**Found by** the fixers of other bugs (models), by reading.

## How it showed

The critical alert fired for good on a node with `confirmations = 0` and no other node.

## Cause

The rule looked only at the count of contacts.

## Fix

It spares a node that is ready alone and has had no contact for a day.

## Test

The last case of `deploy/alerts_test.yml`.

## Cost

For a node that stays ready after losing all its peers, the alert ends after a day.
