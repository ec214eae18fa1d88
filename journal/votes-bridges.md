# Bridges between holders

## The problem

Groups of votes assumed that every member reaches some holder. One with only IPv6, on TCP or behind a partial cut [may not](bugs/member-reaches-no-holder.md).
Another report asked for fewer holders: [slow readers](bugs/slow-reader-takes-all-groups.md) lost their own votes by becoming one.

## Options

| option | result |
| --- | --- |
| A node without a holder says so in its polls, and the polled node holds. | The first idea, dropped on paper. Two such members are each other's holders, so neither asks. A stranger could also make every peer take all votes. |
| A narrow node names the four holders that it counts on. | Also dropped on paper. With two on each side of the rift, every holder reaches some, and the sides stay apart. |
| A narrow peer serves the member's groups without holding. | A member that reads all needs all votes anyway, and only holders pass on the census. |
| A narrow node names one holder, and holds for a peer that cannot reach it. | Built. Two holders that both reach a narrow neighbour's anchor are connected, whichever holder that is. So the anchor need not change while it lives. |

In the votes' test world, 1, 2 and 6 such members got all 6,400 votes and delivered their own, with at most four bridges. Before, half of the pairs were lost.

## Bounds

Bridges announce themselves, so a neighbourhood can keep them to four without a leader. A stranger can use up those places. An honest member that reaches none of the four then refuses casts, and says why.

A holder's death looks like a rift to whoever notices it first. So the narrow node must have heard its anchor in the last 1.5 s, and otherwise pings it.

Two sets of holders whose common peers all lack the room stay apart. The smaller [refuses casts and reports its losses](bugs/members-without-a-bridge-lose-votes-untold.md).

## What this round's fixes of votes cost

Simulated with 200 nodes for 15 s, `dfdd41a6` beside the fixed code, seeds 1 to 3.

| run | `dfdd41a6` | now |
| --- | --- | --- |
| `larkspur`, votes' p95 in s | 0.424, 0.424, 0.412 | the same |
| `rounds`, a round's median in s | 0.551, 0.567, 0.542 | the same |
| 2,000 votes a second, a tenth of the nodes read all: p95 in s | 0.464, 0.468, 0.444 | 0.464, 0.472, 0.436 |
| The same, CPU for each node and block in ms | 26.1, 27.8, 27.4 | 26.1, 27.9, 27.0 |
| The same, sends a second | 39.0, 41.6, 40.9 | 38.9, 42.0, 40.1 |

The simulator charges for packets and signatures, and not for the look at the neighbours' anchors in each round of polls.
