# The trusted nodes' list of keys

Testers (models) found seven faults in it, which [the bugs' index](bugs/README.md#keys-that-leave-and-trusted-nodes) has. Most came from one thing: the list was built for a few keys, and was fetched whole, in order, at every start.
[The protocol](../docs/protocol/trust.md#the-list-of-keys) has today's rules.

## How a restart avoids the pages

| option | outcome |
| --- | --- |
| End the wait when most nodes' `Agreed` equals the stored sum | Not built. That sum lags a seal by up to 5 s, differs while an open key publishes, and says nothing of times. |
| Several pages at once | Alone it still moves 300 KB from each trusted node at each restart. It is kept for joiners, as 16 ranges at once. |
| Compare only with the node's own lists, and store nothing | Not built alone. It fails for good wherever a node's choice or headers differ from the trusted nodes', and needs both sides upgraded. It is kept as a second table, for a change of many keys that the node has had too. |
| **Store each view with its revision, and compare sums of ranges when the run is another** | The usual restart takes one question, also beside trusted nodes of `dfdd41a6`. |

Times of sealing run by themselves, so no sum can cover them. The first version took a range if its earliest and latest times matched. With two groups of open keys that fetched all 440 KB again after the trusted nodes' restart, since a stop puts all of a node's times off.
Now a range has the number of open keys and their spread, and the times are moved together: 18 KB.

Stored times go by the wall clock, because a key's time runs on the trusted nodes while this one is down. A clock that jumps forward seals an open key early here. The node still takes the ends that most trusted nodes hold.

On real processes, with five trusted nodes and round trips of 100 ms, in one run on four shared cores. Only the trusted nodes listed the keys.

| seconds to readiness | no former key | 8,000 |
| --- | --- | --- |
| a follower | 0.47 | 0.67 |
| the same after SIGKILL | 0.48 | 0.70 |
| the same after all trusted nodes have restarted | 0.45 | 1.07 |
| a validator behind a sentry | 2.00 | 2.06 |
| a trusted node | 0.72 | 0.87 |
| a follower on an empty disk | | 8.1 |
| `dfdd41a6`, on the follower's folder | | 34.7 |

Two earlier runs on an overloaded machine differed by up to 1.1 s and 1.8 s. After the first of them each state was counted once for all nodes that have it.
`trusted.log` had 9.8 MB, and is written whole at a clean stop and once after a start. With 300,000 former keys and 16,000 seals, a trusted node's first statement after a change takes about 0.25 s of its event loop.

## Quotes of many seals

Pages in the order of sealing would put the latest first, but prove a seal's absence only all together, and all change with each seal. A thief could then hide a seal by quoting one page of a later list.
So pages go by ranges of hashed keys, and the short list of the latest seals stays beside them. They have a kind of their own, since `dfdd41a6` would take a page for the whole list.

## What stays

- **A joiner that no trusted node answers is ready without an unsealed former key's blocks.** It has the note `former_unlisted`, says that blocks may still come, and fetches them when the trusted nodes are back. To wait instead would let any peer that invents a former key stop every start while they are down. Sealed keys it learns from quotes. `TestTrustedList_JoinerAwaitsADeletedKeyInTheirSilence` is expected to fail.
- **One trusted node cannot renew a start's wait,** since its endless pages look like a long list. So if one of three is down, and one of the others is over 5 s slower, the rest of that list comes after readiness. Its latest seals come first.
- **With `confirmations = 1`, or one other listed node, one hostile trusted node confirms alone.** The setting asks for one receipt, and a signed receipt without the block is the same message as one with it.
