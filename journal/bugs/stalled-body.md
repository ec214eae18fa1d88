# Clients with no token held both TCP ports shut

**Found by** earlier testers (models).

## How it showed

1,024 requests that declared a body and sent none held `--api` and `--metrics` for good. A client with the token got 429.

## Cause

Two causes. The deadline on a body was set only by handlers that read it, and net/http reads an unwanted body itself, with none. And a connection kept its slot whether or not it had shown the token, so idle connections or unfinished headers did the same, renewed at will.

## Fix

Every request with a body gets the 20 s deadline before its handler runs, and the last flush of an answer gets one too. A connection is a stranger until it shows the token. When the connections or the 16 places for long headers are all taken, the oldest stranger is closed. Trust and eviction are decided under one lock, so a request on an evicted connection has no effect.

## Test

`TestClientsWithNoTokenShutNobodyOut`. Against the old limit of 1,024, its idle, header and body cases each got 429.

## Other options, and wrong guesses

The deadline alone passes the reported case and leaves the bug: a client reconnects every 20 s. A limit for each address does nothing behind a proxy or on loopback.

## Cost

Nothing for clients with the token. When the metrics port is full, a scraper's kept connection can be closed, and it reconnects.
