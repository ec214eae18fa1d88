# A backlog of 40 MB was spared as one of 256 MiB

**Found by** the testers of the core and of the record (a model).

## How it showed

Four large blocks were followed by 2,500 small ones. The node was ready with none of them.

## Cause

The size was a guess: the number of missing blocks times the mean size of those awaited.

## Fix

The size is the sum of signed headers: those saved in this start and those awaited.

## Test

`TestABacklogIsSparedOnlyByListedSizesAndBesideAnActiveProducer`. It replaces `TestOnlyOneOfSeveralProducersIsSparedForItsBacklog`, which demanded that a bare claim of 2,000 numbers be spared.

## Other options, and wrong guesses

Listing the whole backlog first would spare it sooner, and needs memory for every header.

## Cost

A node lists about 128 blocks ahead. With blocks under 2 MiB it fetches up to 256 MiB of a large backlog before it spares the rest: about 20 s at 100 Mbit/s, by arithmetic.
