# Judging readiness from delivered messages

All figures are simulated, unless they say otherwise.

## The problem

The checker judged a start from the plan alone: who was up, who could be reached, who held what. It had to guess which peers a node
had heard, so it counted majorities in five ways, and still disagreed with the node (seed 20063998: the node had 22 of 34, the checker
19 of 42 or 28 of 57). Each disagreement had earned an allowance. The promises now word readiness in terms of what was delivered.

## Where to listen

| option | outcome |
| --- | --- |
| A hook in the core's `Receive` | Three lines, but the product would carry a hook that only the lab uses. Not built. |
| The simulator's socket | Real runs see only ciphertext there. Not built. |
| Wrapping the session cipher | Chosen. The core already takes its cryptography as a value, in both drivers. It sees each message in the clear, in both directions, with the sender's address. |

Outgoing Digests are needed too: an answer counts only if its question was asked after the start, and one with split parts only when all have come.

Recording every answer would cost two a second for each node. So most is kept only while a node is not ready, and only what is news. The node's
own word thus bounds the recording, but cannot help it: a node that wrongly stays ready has no answers on record, and so no quorum.
`outages.toml` on 500 nodes has a record of 102 MB as plain JSON, of which 64 MB is new: 51 MB answers, 7 MB headers and 6 MB addresses.
Equal answers share their memory. It was not measured at 10,000 nodes.

Judging that scenario's 10,000 nodes (`BenchmarkRun`, one run each, on a busy machine) went from 117 s to 18 s, and from 199 s to 52 s when collapsed.

## What the new rules found

On the product before its three quorums, 283 of 400 small schedules broke `ready_early`, nearly all by not waiting 5 s. On the first
version with the quorums it was 37 of 600:

| cause | whose |
| --- | --- |
| A node behind NAT counted itself after a restart, when it was undecided or an old mapping let a dial-back in. | product |
| A pause of 3 to 4 s was no sleep, since it was measured beyond a tick. | product |
| A peer behind NAT whose session ended was no longer waited for. | product |
| "Behind" was said after up to 11 s, which the old 12 s had hidden. | product |
| "Not here yet" for a block whose header had been pushed. | product |
| A peer that had died before the sleep was expected to answer. | checker |
| Each holder that named a block began the 5 s for serving it anew (61000101). | checker |
| A head was taken to name every version that its sender held (61001330). It names numbers. | checker |

With the product's five patched, 4 of 2,500 schedules broke a rule of readiness or absence.

A wrong guess: "most of the nodes that it remembers, in its store or its peers file" was first read as the union. The node falls back on the file
only with an empty store. Both readings failed the same 43 of 600 schedules, and the node's is kept.

## Where the letter cannot be kept

Section 2 says that a node is ready once three conditions hold. Section 6 lets it lack a confirmed block only if no message named it and it was sent
no holder's address. An address or a bare ref that arrives a millisecond before the 5 s end satisfies the first and not the second, and
a node that waited for each would never be ready on a busy network. They count if they came 2 s before. A header says its age at once, and gets no such time.

"Behind after 10 s" names an instant. The margin used to be on both sides, 8 s to 12 s. It is now on the safe side alone.

## The checker's own two errors

Both were a block that the disk listed and could not read. In 20040948 it was written, the node was killed before its report, and it rotted: the record had no save,
so the start lacked it. In 32001146 it rotted, and a repeated save wrote nothing: the record had a fresh copy, so "fetching" withheld it.

The checker had covered such cases with times: rot up to 3 s before a report, and damage forgotten within 2 s of a crash. Both are gone. The
simulator reads the disk before and after each damage, and after a save of a block that was damaged, and says which listed blocks are unreadable.

## Allowances that were removed

| was | is |
| --- | --- |
| Behind after 12 s. | 10 s. |
| A sleep from 5 s. | Over 3 s. |
| Up to 2 s of unreadiness without a cause. | None. |
| Too few nodes to confirm with was cause to be unready. | Only being alone is. |
| The first 2 s of a wait owed no progress. | They do. |
| A producer was active for a minute or an hour, whichever passed. | 10 minutes. |
| At a start, one producer was spared for a slow link or a full disk. | Only for 256 MiB. |
| The only bootstrap node needed no answer, and half was a majority. | The three quorums. |
| Addresses were learnt only after 2 s. | Also as they are delivered. |
| The operator forced readiness once half of the reachable nodes were gone. | Only if no quorum can form: 12 times in 6,150 schedules. |

One allowance is new: the wait for the last answers adds 5 s to the 10 s for getting ready, if some node is silent.
`docs/checker.md` derives those that stay. `could_not_know` took 3 to 7% of the starts that lacked a confirmed block.
