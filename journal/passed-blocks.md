# Passing a rejected block by its header

## The problem

A node that had rejected a block fetched and saved it once a later one came, since heads, receipts and streams all took "held" to mean the body
([the first design](rejected-and-unknown-versions.md)). A model that tested as an operator had one key publish 64 MiB that every judge rejected, and then a valid block.
Every node stored the 64 MiB, and on home links the valid block waited 45 s.

## Results

Real processes on one busy machine: 16 nodes, each uplink shaped to 20 Mbit/s with no added delay, two confirmations, eight rejected blocks of 8 MiB and then one of 5 bytes. Three alternating runs.

| | the release before | now |
| --- | --- | --- |
| The valid block reaches the median stream | 40.9, 40.6, 42.0 s | 0.11, 0.19, 0.14 s |
| It is confirmed | 40.8, 40.6, 41.9 s | 40.9, 39.0, 35.6 s |
| Another key's 1.5 MB meanwhile, at the slowest node | 1.8, 1.3, 1.7 s | 1.3, 1.0, 1.3 s |
| Nodes of 15 that store all 64 MiB | 15 | 3 |
| Others that store one of the eight bodies | | 12, 0, 10 |

The confirmation is no faster: the replicas still need the 64 MiB, through the producer's uplink.
Most nodes stored one body in two of those runs, [probably because the producer answered late](bugs/slow-producer-spreads-rejected-bodies.md). The machine's load was over 130. Four later runs, two with half as many blocks, left bodies on three nodes only.

## Decisions

| question | taken | not taken |
| --- | --- | --- |
| Where the header is | A record without a body in the block log. Streams, positions, consumers and retention needed no change. The release before skips such a record as damaged. | A journal of headers beside the store: every reader of the index would have had two sources. Weighed, not built. |
| What a head says | It counts passed blocks, with a flag. The release before is shown a hole. | A hole for everybody: digests would differ for as long as the block is retained. |
| Which bodies a receipt needs | Those from the Confirm's `pending` on. | All: each block has other replicas, so every node would in time save them. |
| Which replicas fetch | They volunteer, and the asker picks a few. | All that are asked. A producer whose receipts are late asks every contact in turn. That still happens with a producer of the release before: 10 of 10 nodes stored the bodies. |
| How a node that accepts the block finds one of a few holders | It asks its contacts, and then has two a second fetch for it, up to six hops. | Every contact fetches when asked: the bodies would spread from each node without a judge. |
| The key's own node | It saves the body at once, as before. So a standby with a judge still waits for it. | Passing there too: a lost block is found by its hole. |

## What failed on the way

- **Keepers for each block.** A keeper first counted only for the numbers of its own request. The eight rejected blocks are pending too, so each got its own keepers, and 15 of 15 nodes stored 33 to 65 MiB.
  We blamed that alone. An overflow in "never advanced" also let every volunteer in.
- **Stand-in rounds.** A producer that is not proven reachable asks relays after 1.6 s, and each picked three more keepers: 10 of 10 nodes stored some bodies. It now waits while its keepers advance.
- **Helpers for a slow holder.** Behind a sentry that was still fetching, keepers had others fetch, and 9 of 15 nodes stored bodies. A node that is fetching now says so, and is waited for: at most 7.
- **Each saved body reviewed every request.** With 600 rejected blocks the confirmation took 14 s, against 2.4 s before. The review now stops at the first missing body: 2.8 s.
- **A receipt reached over a passed block.** A replica may do without a replaced predecessor. Its receipt's base used to stop there, because the block was missing. Once it was passed the base did not,
  and the producer called it confirmed with too few copies. Three of 500 random schedules showed that, once their check counted bodies only.
- **Searches kept each other alive.** A node that carried another's search took a passed header for an offer, and began its own. With the body gone, expired blocks stayed on all disks (one schedule of 500).
- **A run below the base.** A reader from before a checkpoint never got past 600 rejected blocks while its node held no later one. A run of 48 is now passed there without its end.

## Costs

- A rejected body has as few copies as the network has confirmations, and later blocks add none. With `confirmations = 0` all nodes still fetch it, in the background.
- A consumer's node fetches the bodies that it leaves unacknowledged for 5 to 10 s. Waiting until they left the window [gave a gap](bugs/archive-keeps-only-headers.md).
- If a body is lost everywhere, a node without a judge goes on asking until the header expires. We did not measure that in a large network, nor how many nodes fetch for one that is far from every holder.
- `follow --out` saves rejected bodies as it always has, so it waits for them.

One joiner of the release before that could reach no holder made all seven of its other contacts fetch bodies, since it asks each in turn.

## Tests that changed

`RejectedBlocksStayWithinTheirKeysShareOfTheDisk` holds its bound to bodies that are read. `ReplacingTheFirstBlockAfterAHoleAtTheBase…` allows the `rejected` event of the lost block.
`DeliveryThroughRandomFaults` takes a `rejected` event without a body, counts only bodies as copies, forbids claims of passed blocks, and reads them back.
