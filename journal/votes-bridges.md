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

Two sets of holders whose common peers all lack the room stay apart, as in a partition.
