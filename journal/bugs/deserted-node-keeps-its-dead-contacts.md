# A node that had lost all its contacts took up to 9 s to use the one node on its side

**Found by** a model whose [unrelated change](../shared-processors.md#what-failed) moved the test's chances. Another model traced it. All figures are simulated.

## How it showed

`TestANodeThatLosesAllItsContactsFindsTheOneNodeOnItsSide` allows 5 s, and passed at its default seed. It failed on 7 of seeds 1 to 16.

## Causes and fixes

| cause | fix |
| --- | --- |
| In the slow runs that we traced, the session was open within 4 s, but dead contacts kept all places of the cell. A contact is unfit after three missed pings, and one ping to each of 60 empties the budget. | When a stranger answers a node that is cut off, all peers that it has not heard meanwhile are unfit until it does. |
| Being cut off was noticed only when a retry was due, which the budget puts off: after up to 3.8 s, for 3 s. | The timer is set for that moment. |
| An early node stops searching a cell once it is content. One knew 64 of the 80 reachable nodes. | While the address book has room, a member of each whole cell is asked for the others, at pauses that double from 6 s to 10 minutes. |

| | seeds that fail | the slowest |
| --- | --- | --- |
| before | 7 of 16 | 8.7 s |
| the first two fixes, but only for peers that had missed a ping | 1 of 32 | 10 s: 26 sessions outside the table, never pinged, took the places in turn |
| for all unheard peers | 0 of 48 | 4.5 s |
| with fewer wake-ups for lost addresses, which moves the runs | 1 of 48 | never: it had not heard of the other |
| and the third fix | 0 of 48 | 4.3 s |

The first two were not measured apart. `TestANodeHearsOfEveryReachableOneWhileItsAddressBookHasRoom` covers the third.

## Cost, and what is left

A network of one neighbourhood has no cells, and a node whose book is full asks nothing. Between those sizes it is one Find for a cell in ten minutes.
If a node's own link comes back and a stranger answers first, its contacts are unfit until they answer, and some may lose their places. They do not become suspect.

With over 128 reachable nodes, two that are alone on one side may still never have heard of each other.
