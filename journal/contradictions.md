# Where the manual disagreed with itself

A model read the documents of `dfdd41a6` and listed 23 contradictions, and another the ten worst places. The rule was to fix the code wherever the stronger statement is a promise, and otherwise the text.

## The stronger statement is the promise

| statement | what was done |
| --- | --- |
| Every stream hands a confirmed block over. | Many causes are fixed. The promise stands, with the `gap` that the brief allows. It links to the limits, and to the rest as open bugs. |
| A stream is told of the votes that it goes without. | `VoteStream.Next` tells of `unknown`, and one account decides. The rest are open bugs. The Rust crate no longer says that no loss is silent. |
| One key cannot take the others' room, or make nodes unready. | It holds for one key. Several keys, and one with accomplices, are open bugs, and the promise names them. |
| The manifest is a whole network. | It has five pods. |
| The known issues list every open bug. | The README has a line for each. The assumptions are named beside them. |

## The text was wrong

| it said | it now says |
| --- | --- |
| With version 3 no key can make two blocks look alike. | It takes far more work. |
| To go back, restore the copy. | Start the earlier command on the folder as it is. A restore undoes seals. |
| The settings decide a store's format. | One producer's block does. |
| A node is sent only the groups that it reads. | Unless it is a holder. |
| A voter that sends too fast waits for 2 s. | It waits for credit, and is refused at once over its rate. |
| A cut of under 15 s loses no vote. | Peers keep votes for 20 s, or 13 s at 5,000 a second. This is weaker than the old sentence, which was never true at that rate. |
| A ready node has saved all that its peers name. | But for one large backlog that cannot have been confirmed. |
| A validator does not count towards `confirmations`. | It counts for its sentries and their other validators. |
| All trusted nodes may be down. | Blocks then spread, and none is confirmed. |
| A removed key is open for 90 minutes. | For the retention and 30 minutes, without downtime. |
| `/readyz` fails for any judge. | For that of blocks or votes. |
| A deferred block is judged again after 20 ms, or 50. | The first in Go, and the second by a sidecar. |
| The signer signs four kinds of message, and a node has 2,048 peers. | Parity too, and a trusted node's callers too. |
| A confirmation covers all predecessors. | The retained ones. |
| The wide chain ran on gigabit links. | A tenth had 10 Gbit/s. |
| Only a storm or a restart made nodes late. | Each run of 10,000 real nodes broke a promise. |
| A relaunch of CometBFT needs an empty store, or does not. | It does not with the same genesis file. |
| The scale-down's hang is fixed. | The changelog no longer says so: a restart of all is still open. |

The README and the first example publish with a number. The limits that can lose a block have left their table for headings of their own, and the glossary has *contact*, *holder*, *hole* and *passed*.
The page on performance leads with one table, and its comparisons of builds are in [earlier-figures](earlier-figures.md). The changelog's first seven releases are in [early-changelog](early-changelog.md).
