# Rejected blocks, and versions that a node does not know

A rejected block is now passed by its header: see [passed-blocks](passed-blocks.md).

## The problems

Both showed when a consensus engine was put on real nodes.

- Three relays without a judge confirmed a block that three validators rejected. The validators' streams got nothing more from its producer, which could not replace a confirmed block.
- One key signed six versions of a number. A node kept four, and could not read a fifth by its hash from a neighbour that held it.

## Rejected blocks

A rejected block is fetched once a later number is held, and saved with its verdict in its own record. Streams pass it with a `rejected` event.

| option | why not |
| --- | --- |
| Pass it at once. | The judge may be behind, and is asked again every 10 s. A key whose blocks are all rejected would also fill its share of every disk. |
| Keep only its header. | Heads, receipts and catch-up all take "held" to mean the body. A validator could confirm no later block. |
| Keep the verdict in memory. | After a restart or a repair the block would be delivered as accepted. |

Those were weighed, not built. A hostile key gains nothing new: a rejected header passes the same rate limit, share of the disk, cap on versions and cap on awaited headers
as any other, before the judge sees it (`TestRejectedBlocksStayWithinTheirKeysShareOfTheDisk`).

Runs of 1, 17 and 300 rejected blocks are passed, live and by a joiner. One case has a bound. A joiner lists 48 headers from each end of what it lacks, so it misses an accepted
block with 48 rejected ones on each side, until the next accepted one. Its status names the block that it waits at.

## Unknown versions

| change | what it gains alone |
| --- | --- |
| 16 versions of a number spread unasked, up from 4. | An honest key that fails over and replaces stays below the cap. |
| A List carries 64 sums of the asker's forks, and the answer names the parts that differ. | Random listings took a minute, and behind a few lost parents some siblings never spread. |
| A read of an unknown hash asks the contacts, and that version passes the cap. | Any cap has a next version, and consensus may commit that one. |

Only the application and private peers can start a search, so a hostile key cannot use one to pass the cap.

## On real nodes

One run each, on loopback. Seven nodes in one process, three of them with a judge: the validator's stream gave `rejected` for block 1, and then block 2.
Six processes with one of six versions each: all 36 reads by hash succeeded at the first try, 20 s after they met.
With 19 versions on 19 processes each node held 16 unasked and answered 503 for the other three. In the next pass, 3 s after the first, all 361 reads succeeded.
