# Behind two sentries, a removed producer's confirmed blocks were excluded

**Found by** the tester of the core (a model).

## How it showed

With one of two sentries cut off, a validator that came back answered `not_listed` for blocks that every public node held.

## Cause

The end of a former producer's history needs most peers, or `confirmations` witnesses. One of two is neither.

## Fix

Behind sentries, one ready sentry stands for the network here as it does in the quorum. One is enough to bring in a rival too.

## Test

`TestOneReadySentryOfTwoBringsInARemovedProducersBlocks`.

## Cost

A sentry that has not removed a key lets its new blocks reach the validator, as a sole sentry did before.
