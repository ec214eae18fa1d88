# Judging versions that are saved behind a stream

How a position finds forks, and what a stream does about them, was replaced: see [positions](positions.md).

## The problem

Two wrong answers about `conflict` events were left.

**A rival that nobody named.** In seed 95018170 at 806388b a node delivered one branch, lost its segment, and got blocks 39 to 49 of the other branch
in no order. Its stream named each by the 24 hashes of its moving mark. Block 48 came last, when the stream was at 96. It fitted both its neighbours, so
the store saw no conflict. The broken link at 49 was on a list of forks that the trail had already covered, and so raised nothing.
The stream kept progress by number, which assumes that what is held behind a number never changes.

**A replacement that was named for nothing.** The audit's scenes `unsent` and `behind` gave `false_conflict` twice. Playing only those two gave it twice again.
In that record block 4 was replaced, and an application on positions took the replacement and then block 5. It moved to a node on a slow link that
lacked block 5, which named 4 as a possible conflict. The walk from the position to the replacement had taken "not held" for "not the ancestor". The audit was right.

## Options

Only the chosen ones were built.

| option for the rival | outcome |
| --- | --- |
| Drop the list of covered forks | Every fork that a stream goes through would name the whole history 24 blocks later. |
| Move the progress back on a late save | Names dozens of blocks as possible conflicts, though the stream itself delivered them. |
| Remember every delivery that is retained, and judge each save | Chosen. It is exact, and costs a stream 8 bytes for each retained block that it delivered, and the store 16 for each block. |

The invariant: a number behind a stream is judged when the stream opens, whenever a version of it is saved, and when it comes under suspicion. Suspicion never shrinks.
The two progress numbers and the list of covered forks are gone. A possible conflict no longer waits for the holes below it.

| option for the replacement | outcome |
| --- | --- |
| Name it at once, as before | Any node that is one block behind gives a false alarm. |
| Wait until the node reaches the position | If that branch was lost and the key stays idle, the replacement is never named. |
| Wait, but not once a ready node has stayed short of the position for 10 s | Chosen at first, as the rule of the note `position_ahead`. The wait did not always end: see the next section. |
| Wait, but not once the node is ready and the stream is 10 s old | Chosen. Blocks below the base are still awaited, because the node either fetches them or declares them gone. |

## A wait with no end

Small seed 120002599 at 712be7d gave `conflict_untold`. Applications on positions had taken block 5. All that survived was the header of block 4, the operator replaced 1 to 4,
and the key then stayed idle. Each stream waited for a block 5 by which to judge the replacements. The checker was right. The first rule had three faults.

| fault | who met it | now |
| --- | --- | --- |
| The caller had to end the wait, and only the Go API did. | The simulator, in this seed | The rule is in the stream. A caller lends it an age and the node's readiness, and without those it does not wait. |
| The rule was looked at only when the store changed. | A real node, which named the replacement up to 30 s late | A waiting stream is asked again every 250 ms. |
| The wait ended only for a position above every header. A store keeps its latest header for good, and nothing above its base is declared gone. | A real node that lost its segments, for as long as the key stayed idle. Found by reading. | The end does not depend on headers. |

The invariant: every wait has an end that needs no further block. An old stream no longer waits while lost segments are fetched again, so it remembers the replacements
that it has ruled out. A clock for each wait was not built: it would hold every new replacement back for 10 s.
The price is a possible conflict for nothing, if a ready node still lacks a block before the position after 10 s. A stream that is always closed sooner never ends its wait.

The model had missed this because it filled every hole before it looked. It now also looks while the key is idle, and can lose everything and replace a part.
With a wait that never ends it failed after 4 to 67 cases, and with the first rule after 6 to 88, in five runs each. As built, 4,000 cases passed, and so did 500 small schedules from 123000000.

## What else was found

The old model test had forks of 4 blocks and no lineages, so it never left the trail. The new one has up to three branches of 96, replacements, lost segments,
pruning, and moves by cursor or position. On the old code it found a false conflict in 17 cases and an unnamed version in 66. Each of these is now a directed test.

| a version went unnamed if | found by |
| --- | --- |
| It took the place of one that had been named as possible | Reading |
| The oldest block of the trail was gone, and the fork began before it | Reading |
| The link broke between the oldest hash of a cursor and its oldest lineage, with equal bodies | The model, after 1,191 cases |
| Its number had been pruned and was fetched again, with equal bodies after it | The model, after 473 to 4,844 |
| An open stream crossed to another lineage with equal last bodies, and was resumed before the holes were filled | Tracing the one above |

32,000 cases then passed.

## Crossing to another branch

One wrong answer was left, and the model excused it. An application crossed to another branch, and got that branch's lineage. If it resumed on a node that held only that branch,
before the first node had fetched the branch's earlier blocks, nobody named them. The lineage vouched for blocks that the application had never heard of.

Only the chosen option was built.

| option | outcome |
| --- | --- |
| Hold the stream until the branch is fetched | A version that is lost everywhere stops the producer for good. |
| Hand out a lineage that matches no branch until all ancestors are named | Fits 4 bytes. But ancestors below the node's history are never named, so it must either vouch for them or name every later block at each resume. A consumer's position would also count as astray. |
| Keep the true lineage, and add the number up to which its ancestors may be unheard | Chosen. Later blocks are not named, and the number only falls until the next crossing. It costs 4 bytes, only after a crossing. |

The invariant: every header that a mark remembers vouches for its ancestors above the mark's `Unheard`, and for no others. A crossing sets that to the number before the block.
Each block event lowers it by a walk through held headers, which ends at block 1, at a header that the application took before, or at one that is not held.
The walk counts only while the history has no hole, because a hole may hide the fork that would have a block named.
When the number falls, a cursor drops its earlier headers: they may be of a branch that the application only passed through.

The number is stored as a distance, so that a lineage stays one integer. Cursors without a crossing keep their text, and those with one begin with `c5`.

The model has lost its excuse. It now also checks each lineage, as it is handed out, against what the application has heard, and declares blocks gone.
That showed one documented alarm on a single branch: a replacement is named as possible if a block between it and the position is gone. The model accepts exactly that.
With `Unheard` held at zero the model failed after 8 cases, and with the earlier headers kept after 245. As built, 96,000 cases passed.

## Limits

- If a version of the branch is lost everywhere, the number stops there. Each resume then names the held blocks below it again, until they are pruned.
- A position changes only with a block, so the application of an idle producer is also told again until then.
- A header of 920cbc4 names its parent by ref. If a stream opens just before such a header, on a node that lacks the position's block, it tells that from a crossing only by a held successor
  of the same kind. Without one it assumes a crossing, and a node with a longer history may later name possible conflicts once.
