# Any number of producers

How a position finds forks, and what a stream does about them, was replaced: see [positions](positions.md).

Figures are real, from one virtual machine (AMD EPYC, ext4) that other jobs shared, on 4 cores.

## The problem

A cursor held 96 characters for each producer, and every event carried it twice. nginx refused it at 85
producers, a command line at 1,366, and the node itself at 4,097. Behind that lay three more costs that grew with
the number: a follower looked at every producer for each event, an acknowledgement rewrote every consumer, and
each change of a floor rewrote every head. The rewrite of five consumers with 1,000 producers outgrew the 1 MiB reserve, so on a
full disk the one call that could make room failed.

## What an application stores

| option | trouble |
| --- | --- |
| One number, this node's count of deliveries | Means nothing on another node or after a lost disk. |
| A cursor for each event that holds only the change | The application has to keep every one, or merge opaque text. |
| A position for each producer, posted to resume (chosen) | Resuming costs in proportion to the producers, once. |

Whole cursors stay up to 4,096 producers, which is where they worked. A first limit of 1,024 would have broken working
programs for no gain to them. Beyond it the cursor reads `none`. Leaving the field out was the obvious choice and is
wrong: most JSON decoders give an empty string, which means "from the start", and so every block twice. For the same reason
a posted place refuses unknown fields, and `follow --positions` refuses a file that does not exist.

The wrong guess was that a POST solves nginx. Its default limit for a body is 1 MB, and 10,000 positions are 1.6 MB of JSON.

| form of 10,000 positions | size | |
| --- | --- | --- |
| JSON objects | 1.6 MB | Refused. |
| Lines of hex | 1.4 MB | Refused. |
| The cursor's text | 0.96 MB | Fits, but the application would have to build an opaque format. |
| JSON with gzip (chosen) | about 0.8 MB | One library call in any language. |

Inflating is bounded at ten times the request, and that much is reserved from the API's memory first. Keys and hashes do not
compress, so real positions stay under six. Beyond 12,000 producers a consumer can be built up by acknowledgements in parts.

## What the node does

The store keeps its producers in a list by last change, so a follower asks "what changed since revision r" and pays for
the answer only. Producers with a block to deliver wait in a heap. Heads and consumers are journals: a snapshot and appended changes,
each line twice. A key-value library was not tried: the simulator needs 10,000 stores in memory with injected faults.

`go test ./cmd/larkcast -run Many -bench Many -benchtime 5x -listed 100000 -published 10000`, with HTTP behind nginx:

| | 10 producers | 10,000 of 100,000 |
| --- | --- | --- |
| An event, Go | 1.6 µs | 1.5 µs |
| An event, HTTP | 8.1 µs | 6.7 µs |
| An event, the command | 15 µs | 15 µs |
| The same, acknowledging | 40 µs | 34 µs |
| An acknowledgement, Go | 0.25 ms | 0.33 ms |
| An acknowledgement, HTTP with a new gzip writer and connection | 2.3 ms | 1.2 ms |
| Resuming, Go | 0.04 ms | 14 ms |
| Resuming, HTTP | 1.5 ms | 72 ms |
| Resuming, the command | 9 ms | 100 ms |

An acknowledgement is one sync of this disk (0.24 ms).

## Order across producers

Producers took turns, so a replay of a rotating chain gave heights 1, 4, 10, 2, 8.

| order by | trouble |
| --- | --- |
| The order of saving | Right for live blocks. Catch-up saves whatever completes first. |
| A time signed in the header | A producer with a wrong clock, or a purpose, goes first or last for ever. Old headers have none. |
| The time of saving less the block's age (chosen) | Needs nothing new on the wire. Two nodes may differ by the delay of a block. |

The store's clock stands still while the node is down, so a block caught up after half an hour away would look older than those
saved before the stop. The wall time of the last 16 starts supplies the downtime. It affects order only, never retention.

The same went wrong at one remove. A peer that had restarted told ages that were short by its downtime, and the lowest age counts. A
joiner with two such peers replayed 14,997 of 20,000 blocks out of place. Adding the downtime to the age would let a wrong clock
expire blocks, so it travels beside the age and is stored beside it: none out of place.

A stream does not hold a block back for an older one that is still being fetched: one producer's missing block must not
hold up another's.

## A fork behind the position

An application took blocks 42 and 43, both were lost everywhere, and other blocks 42 and 43 were confirmed. A position
knows one hash, so only 43 was told. The node holds none of the old branch, so nothing on its disk says where the fork began.

| option | trouble |
| --- | --- |
| The node remembers what it delivered | Not on another node, or after a lost disk. |
| Name every earlier block | Always right, and up to 1,800 events for a fork of two. |
| The cursor remembers 4 bytes of each of the 24 hashes before | Exact for forks up to that depth, silent beyond. |

The last two together: the trail where there is one, and where it does not reach a shared block, every earlier block
marked `possible`. The random schedules then replaced two lost blocks far behind the position, where the trail matched;
blocks below a link that the store finds broken are now named too. The stream also waits until it holds the blocks behind the position, since once it has moved on
to the new branch a resumed stream could not tell of them. Trails are kept in the text for up to 32 producers, so no
cursor that fitted a proxy's 8 KB stops fitting.
