# How long the push keeps a block's shreds

## The problem

A node states 512 MB. Two loads of 1.5 MB blocks took real nodes far beyond that, on shaped links in network namespaces with their rates configured:

- **Full uplink:** four nodes at 250 Mbit/s. One has eight publishes in flight for 20 s.
- **Overload:** eight nodes at 100 Mbit/s. Four uneven producers are offered 120% of a link for 40 s.

## What the profiles showed

With a full uplink the producer's heap held 301 MB of parity and 172 MB of bodies. Flights are bounded at 200 MiB, and that bound had dropped only two blocks.
So most shreds belonged to flights that had ended.

A spare stripe waits in the uplink until no live data does. On a full link that is never. Its flight ended and was no longer counted, but the run stayed
in the queue, where it would be found unwanted only at its turn. One run keeps a whole block. The queue was also full for good, and refused 30,336 newer runs.

The first guess was that the bounds on drafts, flights and caches simply added up to too much. Lowering them would not have touched this leak.

## The choice

The push keeps a shred only through a flight that is charged for it.

1. Ending a flight withdraws its runs from the uplink and cuts its references to shreds, since timers may keep the flight itself for 20 s.
2. Above 16 MiB, a relay's idle flight trades its assembly for an empty one. It keeps its budget, its members' Dones and what it has seen.
   A later handoff brings its own shreds and proof, so nothing is encoded again.
3. A producer's flight no longer waits for spare stripes that every member has made needless.

Ending a relay's flight would be simpler. But it would then tell an audit that nothing had come, and honest delegates would be blamed.

Peak resident MB, real, one run each:

| load | node | before | after |
| --- | --- | --- | --- |
| full uplink | the producer | 693 | 198 |
| | the relays | 216 to 224 | 137 to 148 |
| overload | the producers | 417 to 1,289 | 304 to 428 |
| | the others | 279 to 305 | 236 to 266 |
| eight producers offered 290% | all | not run | 309 to 403 |
| two nodes at their rate limits; one has 50 publishers and 1,920 unread streams | that one | 526 | 427 |

The last row includes the change to streams. Around 400 MB the figure is the collector's limit: 253 MB were in use at the end of the overload.
The full uplink carried 21.8 MB a second before, and 21.6 after.

Simulated at 100 nodes with one seed, `larkspur`, `hostile-third` and `dead-delegates` have the same p95 and upload as before. Over six seeds, `fast-chain` went from
365 to 364 ms, and its upload rose from 1.468 to 1.472. That rise showed on five seeds, and its cause is not known. Remembering which stripes had come before
they were shed changed nothing. Of 200 random schedules and 40 at full size, the same two failed before and after.

## Unread streams

A stream of votes that nobody read kept 81 KiB: 32 KiB of copied votes, its text, and the connection's copy of the text. It now borrows the text from a pool
and returns it before the write that may block. It takes 8 KiB of votes at a time, which fill one write. That leaves 25 to 30 KiB.
Sharing encoded votes between streams was the first idea. It saves nothing once readers stop at different places.

## Still open

There is no single budget. Drafts, flights, caches, uploads and assemblies each have a bound, and their sum is over 512 MB: unfinished assemblies alone may reach 512 MiB,
if six producers each leave 96 MiB unfinished. No run above came near that.
