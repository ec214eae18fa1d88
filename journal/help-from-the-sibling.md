# Help from the sibling

A model built and measured this. All figures are simulated, [with large shreds](idle-relays.md#how-it-was-measured) for wide blocks.

## The problem

Each neighbourhood pushes its own last hop. After two fifths of the wide chain's nodes fail, one in seven has no backbone left, and about 550 Mbit/s for each member.
Such a one got 150 to 185 stripes in 50 ms, which is all that its uplinks carry, and its strong sibling 240 to 290. A prototype's arithmetic said that pooling two neighbourhoods would raise the
fifth percentile from 555 to 650 Mbit/s.

## Options

| | |
| --- | --- |
| Neighbourhoods of 96 | The prototype made `fast-chain` 57% slower. |
| A backbone passes on what it is pushed, and the weak relays skip those stripes | Its copy comes two hops after theirs, so only the last stripes could be skipped. Not built. |
| A backbone pushes spare stripes | A gigabit producer sends those only after 0.33 s. Not built. |
| **A weak relay hands a stripe to the sibling** | Reachable nodes have those sessions already, and the groups behind NAT have the plan, the handoff and the fallback. |

## What it gains

Little. The p95 of each block at 250 nodes, seed 1: calm, hit by the faults, and two after.

| | blocks | median of all | sends a node and second |
| --- | --- | --- | --- |
| Without | 0.59, 0.88, 0.72, 0.66 | 0.575 | 1,382 |
| With | 0.57, 0.88, 0.69, 0.65 | 0.563 | 1,479 |

That is one seed. Blocks of 1.5 MB hardly use it, since the detour is as long as their last hop. Halving the detour gained nothing there.

We had expected 0.07 s. The traces show why not.

- The two weakest neighbourhoods of that run were siblings of each other, as one weak one in seven will be.
- A neighbourhood whose sibling is split further gets no help.
- The block that the faults hit is short of stripes, not of uplinks.
- Our first plan counted the sibling's dead as members and discounted its relays twice, by class and by worth. It then gave away 144 stripes in a run, and now 3,400.

Pooling over the whole network would need a session from each helper to each member, which [thin tables](thin-tables.md) rule out.
