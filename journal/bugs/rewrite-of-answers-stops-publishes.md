# Rewriting the record of requests stopped publishes

**Found by** a model that read the journal and the known issues.

## How it showed

At 100 blocks a second with request IDs, publishes stood for 1.2 s about twice an hour.

## Cause

The file was rewritten under the book's lock.

## Fix

A file of 4,096 entries or more is written from a copy, on another goroutine. The old file takes every line meanwhile. Only those lines and the rename need the lock.

## Test

`TestALargeFileIsRewrittenWithoutHoldingUpTheBook`.

## Cost

A copy of the entries while that lasts, which is made under the lock. The pause that is left was not measured.
