# All kinds of request at once outgrew the stated memory

**Found by** the tester of the store (a model).

## How it showed

Real nodes, peak resident memory in kB, against a stated 512 MB:

| clients | before | now |
| --- | --- | --- |
| 50 publishers, batches of votes, nine large consumers, and 800 streams and reads that do not read | 760,636 to 823,632 | 457,584 |
| the same, with 920 streams of votes in place of the 800 | not run | 470,960 |
| 200 streams at once, of a consumer with 40,000 positions | 1,997,180 | 214,180 |
| 200 repeats at once of that consumer's creation, with no body | 1,900,860 | 115,744 |

The fixer found the last two by reading the code.

## Cause

Heap profiles showed 480 to 580 MiB in use, and the collector allowed a quarter on top.

- 200 MiB were the shreds of the node's own blocks, kept for 2.5 s after their push had ended.
- The list of consumers was built whole, in three copies, before it was counted. Their snapshot on disk took more copies still.
- A consumer's name costs a few bytes to send, and was turned into megabytes before any bound applied.
- A stream of votes that was behind kept 168 KiB.

## Fix

- Above 16 MiB of flights, a producer forgets those of its own that wait for no ack, audit or Done.
- Answers are counted part by part as they are built, and equal large parts share memory. A consumer that exists already counts as such an answer.
- Streams expand one consumer's name at a time, and let go of a large event once it is sent.
- Marks and a journal's lines are each allocated once.
- A write of votes ends at 12 KB, so such a stream keeps 81 KiB.
- While at most 400 MiB are in use, the collector's limit stays within 450 MiB.

## Test

Each failed without its fix: `TestABusyProducerKeepsOnlyTheShredsThatAreStillNeeded`, `TestRepeatedCreationsOfALargeConsumerShareTheBoundOnAnswers`,
`TestStreamsOfALargeConsumerTakeLittleMemoryBeforeTheyAreRefused`, `TestStreamsOfVotesThatAreNotReadTakeLittleMemory` and
`TestGarbageAloneTakesNoNodeOverItsStatedMemory`. Only the real runs show the copies that were saved.

## Other options, and wrong guesses

- With the rule for flights at 50 MiB, answers in parts and fewer copies of marks, the peak was 582,292 kB. With 16 MiB and the lower limit it was still 574,276, and a profile then showed the snapshot's copies.
- Sending blocks in pieces of 32 KB saved nothing: the store's reader then keeps 64 KB of its own.
- Lower bounds on drafts, uploads or answers would refuse clients that are served today.

## Cost

A repeated creation of a consumer whose cursor is over 64 KB can get 429. A reader of votes that is behind costs up to five times as many writes; its rate was not measured.
About 1,150 blocks were published in 50 s, before and after.

## What that left open

Connections share no bound on memory, and the other bounds are separate. With 1,000 more unread streams on the TCP listener, the second case took 609,924 kB.
`TestUnreadStreamsOnBothListenersFitTheStatedMemory` showed it, until streams [kept less](../flight-memory.md#unread-streams).
