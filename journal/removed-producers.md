# Where a removed producer's history ends

The vote on where a removed key ends was replaced: see [sealed-keys](sealed-keys.md).

## The problem

A former producer's history ended where most peers said. So a block that was confirmed on the small side of a partition never crossed it, if the key was
removed before the heal. The large side refused the header, let the claim expire, and answered "not here yet" with no note.

Promise 2 wants that block everywhere, and promise 3 wants no block after the removal. Two worlds look the same to a node:

- Three honest replicas saved the block before the removal.
- The key signed it afterwards, and three accomplices say that they saved it.

Headers carry no time, ages are peers' word, and a signed receipt would be no better, since keys are free. So no rule gives both. What is left to choose is
how many peers must say so, and how much they can gain.

## Options

Simulated, with `confirmations = 3`, three seeds each: `go test ./internal/lab/faults -run TheReachOf -long -v`. The figures are the share of the other nodes that hold the block.

| | most peers, as before | one witness | `confirmations` witnesses |
| --- | --- | --- | --- |
| Confirmed by 3 of 10 nodes, 10 s after the heal | 0% | 100% | 100% |
| by 3 of 100 | 0% | 100% | 100% |
| by 10 of 100 | 0% | 100% | 100% |
| by 10 or 50 of 1,000 | not run | not run | 100% |
| Signed after the removal, with 1 or 2 accomplices of 100, after 30 s | 0% | **100%** | 0% |
| with 3 of 100 | 0% | 100% | **100%** |
| with 2 of 1,000 | not run | not run | 0% |
| with 10 of 1,000 | not run | not run | 100% in one seed, 0% in two |

At ten nodes the old rule did deliver within 30 s. At a hundred it did not. In one seed of a thousand nodes, the ten could not confirm the block, and it did not spread.

`confirmations` witnesses was chosen first, and [one witness](#one-witness-after-all) later. It is the highest threshold that a confirmed block is sure to have, and with that many accomplices a key can have any block
confirmed anyway. One witness (`alternatives/one-witness.patch`) also delivers after replicas have died, but then one node that is slow to
apply the removal lets the key go on everywhere. Taking one peer's word for a block's age is the same rule to a liar, and was not built.

Two refinements were rejected without a run. Distinct subnets: the small side of a partition is often one data centre. Counting only peers that have removed
the key themselves: the small side may not have heard yet, and an accomplice sets that flag as it likes.

## The bound

Nodes that take the block become witnesses, so three accomplices reach the whole network. Two limits hold on every node, whatever their number short of a majority:

- A ceiling: what the rate limit allows from the key's last block here until 10 s after the removal. It gains no more than it could have published while listed.
  At one block a second, three accomplices offered 30 blocks and no node took over 10. At the default of 100 a second the ceiling is 1,000 blocks or more.
- A deadline of one retention window, after which no block from before the removal is owed. A joiner uses only the majority.

The removal's time is not stored, so a node that restarts while it holds blocks of the key begins both again. A chain that needs an exact end retires the key,
or rejects later blocks in `JudgeBlock`.

## Saying so

A node that is shown a genuine header beyond the end names it, with the hash that `[[retired]]` needs, and a read of it gets `not_listed`. That also covers a key that was retired
one block too early, and one that was deleted from the network file, where the operator's word decides and nothing is taken. Only nodes that hear from a holder can say so:
with two holders among 1,000 nodes, 12 to 29% did after 30 s.

Reading the code for this showed a smaller loss. A block that was on its way at the removal was dropped, although the node had seen its header while the key was listed. It is now kept.

## One witness after all

"A confirmed block is sure to have `confirmations` holders" was a wrong guess. It has them when it is confirmed. The point of three replicas is that two may die, and then the
threshold [lost a confirmed block](bugs/removed-producers-block-excluded.md). Any threshold above one has that case. An extra block is something that the application
sees and can reject; a lost one is not. So one chosen peer's word now counts, under the same ceiling and deadline.

The price is the middle column above: one accomplice, or one relay that is slow to remove the key, extends it as far as three did. At one block a second, one accomplice
offered 30 blocks and no node took over 10. Retiring the key is exact.

| detail | why |
| --- | --- |
| The key's own node counts only once it has removed the key too. | Otherwise an honest producer that has not heard of its removal just goes on. Once it has, it may be the last holder. A hostile one can claim so, and is then its own accomplice. |
| A node that knows nothing of the key still wants `confirmations` holders. | It has no ceiling or deadline, so one liar could feed it without limit. It gets the block once the others have taken it. |
| After the deadline a sibling still takes most contacts. | No block from before the removal is owed by then. |

The list of witnesses, its sorting and counting, and the poll of all contacts for each new one are gone.
