# Sharing a node among producers

## The problem

With a disk limit of 300 MiB, one key that ignored its limit of 1 MB/s filled the store in under a minute, and honest
nodes then refused to publish. Pushes were limited, but a refused block was fetched ten seconds later against an allowance of two
hours. Within the default limits (32 MiB/s) it needed no trick at all, and removing the key freed nothing for 90 minutes.

## The disk

These were reasoned through; only the last was built.

| rule | trouble |
| --- | --- |
| An equal part for each listed key | With 100,000 listed and few active, nobody has room for one block. |
| An equal part for each active key | Whoever comes first has the whole disk, and blocks inside retention cannot be taken back. |
| Evict the largest holder's oldest blocks | A node would drop blocks that it has confirmed. |
| A key may hold as much as it leaves free (chosen) | A sole busy producer among several listed gets half the disk. |

The last is the dynamic threshold of shared-memory switches. It needs no count of who is active, and k greedy keys leave
about a (k+1)th. The same rule divides the bytes that wait for the disk and the headers whose bodies are awaited.

Dropping a removed key's blocks is not enough, because every segment also holds a few honest blocks. Pruning
copies the rest out of mostly empty segments, 64 MiB at a time, and only when room is short.

The first version raised the floor of a removed key, as pruning does. The random schedules took a key off the list for
16 s on a full disk: once it was back, the node called blocks of a minute ago expired. The floor now stays, and only new
streams start after the evicted blocks, for as long as the key is unlisted.

## The rate

One allowance is charged when a header is admitted, however it came, and refunded if the body never arrives. It
accumulates while the node runs, so a node that was cut off has exactly the time that it missed. What it missed while it was down it cannot
measure, and a wall clock would let a jump grant it. Instead, blocks that most peers hold while the node is not ready are
free: they passed those peers' limits. A second allowance, which does not accumulate, bounds the bursts that are relayed.

A producer that is over a limit is named in the status, and lacking the blocks of that one does not make a node unready. Only a header with a valid
signature marks it so, or anybody could have a node excuse itself from an honest producer.

## On real nodes

Three nodes with a limit of 300 MiB, one of them an honest producer, and a key that offers 13 MB/s for 50 s:

| its limit | a node's store | after removing the key | honest publishes | checks that found a node unready |
| --- | --- | --- | --- | --- |
| 1 MB/s, with a burst of 40 MiB | 100 MiB | 104 MiB | 25 of 25 | 0 of 75 |
| the default | 161 MiB | 13 MiB | 25 of 25 | 0 of 75 |

In the first row the key never reached its share, so nothing was evicted. A key that is removed while over its rate now
loses its blocks too. An honest one keeps them, since joiners need a chain's former validators.
That lost confirmed blocks on empty disks, so [now only a lack of room evicts](stated-limits.md#eviction-on-an-empty-disk).

## A false age

The age of a header is one peer's word. One that claimed 1,193 hours and came before the push had a live block saved as
history, never announced, and first in line for pruning. Three things bound it now: a push proves a block new; a block that
is news to a ready node is no older than its predecessor or this run; and the store keeps any block for the window, whatever its age, unless
room is short.
