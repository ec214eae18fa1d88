# Requests within the limits took gigabytes

**Found by** earlier testers (models).

## How it showed

Real, one node, peak resident memory against a stated 512 MB:

| clients | before | now |
| --- | --- | --- |
| 200 streams, each from 10,000 positions | over 512 MB | 176 MB (with a bound of 100,000 positions) |
| 20 valid batches of 590,000 votes at once | over 512 MB | 188 MB |
| 9 KB of gzip that holds 3,000,000 `{}` | over 512 MB | 24 MB |
| a list of members of 6,500,000 `null` | 848 MB | 55 MB |

The worst of the four had been 3.7 GB. Two leads had the same root: 200,000 members are allowed but only 170,000 positions fitted a request, and an upload that was cut off for room got 400, not 429.

## Cause

The pool for uploads counted the bytes on the wire, and memory goes to what is made of them: 88 bytes for a `{}`, 32 for a `null`, about 60 for a vote of one byte, and 700 for each position for as long as its stream is open.

## Fix

Lists are judged entry by entry as they are decoded (`strictjson.Entries`), so an entry cannot take much more memory than text. Batches and places are charged again once they are read, for what decoding takes, and a place stays charged until it has been used. Positions of producers that the node does not know share a bound of 50,000 among the open streams. A place may take 48 MiB. See also [producer-memory](producer-memory.md).

## Test

`memory_test.go` in `httpapi`: five tests, each of which failed before.

## Other options, and wrong guesses

A fixed factor on the declared length would charge a chunked batch of ten votes as the largest one, and serve such clients one at a time. A bound on all positions would refuse the second stream of a network with 50,000 producers, whose memory is the network's and not the client's. A bound of 100,000 passed each case alone, but all kinds of request at once, beside 32 publishers, peaked at 533 MB. With 50,000 two such runs peaked at 468 and 486 MB.

## Cost

A stream from over 50,000 producers that the node does not list is refused until its members are set. Large batches and places get 429 sooner.

## Refused streams of a large consumer

On a busy machine 80 streams of a consumer with 30,000 positions once took 278 MiB, though 79 were refused, one at a time. Each refusal first built the consumer's cursor and all its lineages.
The collector counts what is allocated during its cycle as live, and a busy machine has long cycles. The node now counts the positions first (`TestARefusedStreamOfALargeConsumerAllocatesLittle`).
