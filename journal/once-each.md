# Once each, and the field's words

A model made these changes and the comparisons. All are moves: no behaviour was meant to change.

## The problem

A review of `977975b4`, by a model, counted six pacers, nine backoffs written by hand and seven congestion controllers, and found that
an engineer who knows libp2p could not read the prose without the glossary. That had since grown to 65 rows, and the root to 120 files, with names such as `owed.go` and `twin_test.go`.

A search for runs of five repeated lines in the product found little but imports, and `deadcode` found three helpers that only tests call. The copies were one line each, under different names,
so they were found by their arithmetic: `max(x, now) +`, `min(2*pause, last)` and `math.Exp`.

## What is now written once

| mechanism | copies replaced | left apart, and why |
| --- | --- | --- |
| `env.Pacer` | 11: the uplink, its share beside votes, each flow, the pull's downlink, the push's view of that, a voter's outbox, urgent votes, each member's share of votes, the tunnel, the initial sync's watchdog, and a peer's forgeries | Token buckets were one type already. |
| `env.Backoff` | 8 | A reachability check adds a second to each doubling, and a Hello's last wait is its own: both would move seeds, for no gain. A file's update waits by the time that it has lost, not by its tries. CometBFT's two stay, since that module's product code uses only the public API. |
| `env.Meter` | 2, behind ten rates of the pull and the votes | Other sums fade too, but in most several values share one time and one exponential. Topics use the host's clock. |
| `bandwidth.Traffic` | Five fields that were set on a finished estimator, and an argument. Two were nil by default, and three had stubs. | The uplink's `BesideVotes`, which is the scheduler's. |

**The product did not shrink by this:** the copies were too short. The gain is that one can find all users of a mechanism.

## One state of the link

The review proposed one `State{Up, Down, QueueDelay, Limited, Jammed}`. Each of those is already measured in one place:

| fact | measured by | read through |
| --- | --- | --- |
| The rates, and whether loss or a flood filter limits them | `mesh/bandwidth` | `Uplink.Rates`, `Congestion`, `FlowRate` |
| What the host sustains | `mesh/uplink` | `Uplink.Sustained` |
| The queueing delay, and whether links are jammed | `mesh/peer` | `NeighbourLag` |

A struct of all would be computed at each of 77 reads, most of which want one number. It was not built.
What the controllers measure besides is not the link's state, but that of their own traffic: the acks of a voter's batches, the answers to a pull,
a block's receipts. The pull and the push each keep a pacer for the downlink, but one books what it has asked for and the other what has come.
One `Report(class, acked, lost)` for all would change every control law's input. That is a redesign, to be measured on the shared and policed links, and was not tried.

## Code for older peers

`Resume` and `CursorAt` were gone, and so were the checks for abilities of `977975b4`: see [one-release-back](one-release-back.md). Two pieces look older, and stay.
`endings_evicted.go` explains a hole that an earlier release has left in a peer's store, which a current node still shows.
The guard's shared lock keeps out a guard of an earlier release on the same machine, and without it the two could sign one number twice.

## Words

The journal's older pages keep the words on the left. Their names of tests, and links, follow the code.

| was | is |
| --- | --- |
| a start (of the chain) | initial sync |
| jury, juror, last call | sample, sampled peer, final check |
| outnumbered | in a minority |
| errand | key query |
| roll call | crawl |
| acquaintances | address book; the file keeps its name |
| carrier, of votes | first hop |
| carrier, UDP or TCP | transport |
| crew | relay set |
| parcel | batch |
| lap | generation |
| roll | voter set |
| guard against floods | flood filter |

These stay:

- *Judge*, *sibling*, *guard*, *cast* and *ready* are names in the API.
- *Gatherer* was to become *aggregator*, but in consensus that combines signatures, which a gatherer does not.
- *Chosen* is not *outbound*: a contact that called first can be chosen.
- `bulk/striped` and `bulk/fetch` were to become `push` and `pull`. But `striped` is one of two strategies and a flag's value, and the pull is `fetch` and `serve` together.

The glossary has 27 rows. Only four went by renaming. The others share a row with a related word, or are defined by the pages that use them.

The root has 81 files, named by feature: `node`, `publish`, `follow`, `votes`, `members`, `peers`, `status` and so on.

## How it was checked

Before and after each change of arithmetic, these were byte for byte the same:

- the report and all counters of `larkspur`, `bad-links`, `flow-caps`, `vote-storm`, `rounds`, `policed-receivers`, `no-udp` and `liars`, at 60 or 80 nodes;
- the records of random schedules 1 to 9: two plain, three with votes (one of them gathered), and one each with trusted nodes, firewalls, hardship and full size.

The renames of the chain and the overlay were only compiled and tested. One rounding may differ: the votes' meters now divide nanoseconds where they took `Duration.Seconds`, which can change the last bit after a pause of over a second. No run showed it.
The comparison first reported differences in every scenario. Those were the lab's lines of progress, which go by the wall clock.
