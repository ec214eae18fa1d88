# One stream from an old position filled the disk with a peer's archive

**Found by** the tester of the clients (a model).

## How it showed

`follow --after OLD --count 1` exited after one block. The node went on to fetch 39 expired blocks, reached its disk limit, refused live blocks and was unready for five minutes.

## Cause

The wanted number moved on by itself with each block that arrived, whether or not anybody still read. And blocks from below the base could take the last byte of room.

## Fix

A search ends once 8 MiB or 1,024 blocks have arrived beyond the last number that a stream asked for, and what is still awaited is dropped. A block from below the base is fetched only while a tenth of the room stays for its producer, share included, or as much as such blocks take. Such blocks then go after five minutes, and the stream goes on.

## Test

`TestAnArchiveIsFetchedOnlyALittleAheadOfAStream`, `TestAStreamOfAnArchiveLeavesRoomForLiveBlocks`.

## Other options, and wrong guesses

The first fix judged the room only when a header came, and missed a disk that had filled since; the save now judges it again. Refusing those blocks as over the share would have stopped the producer's live blocks too. Streams are never closed in the Go API, so the search cannot end with its stream.

## Cost

A stream that falls 8 MiB behind the fetch pauses for a second or two at the next hole. On a nearly full node a long stream of expired blocks pauses for five minutes each time that it has used its room.
