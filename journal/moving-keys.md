# Checking a key that signs on two nodes

At 920cbc4 two nodes with one key could both be told that block 2 was confirmed, and no random schedule showed it. The
checker took a producer to be one node, and no schedule gave a key to two. All figures here are simulated.

## What the record had to gain

| question | first thought | why not | chosen |
| --- | --- | --- | --- |
| When was a block signed? | its save | With syncs of 500 ms a rival's header can arrive between the two, and the node is blamed for what it could not have seen. | The simulator records each call of the suite's `Sign`. |
| Which replicas confirmed it? | all that had saved it | In a large network enough nodes saved each version first, so any double confirmation looks lawful. | Each receipt is recorded as it leaves. |
| Was a loss named? | the operator's call | That comes 10 s later, so "never named" and "named, and stuck" were one rule with 30 s of patience. | The times at which the status names one. |

These were weighed on paper, and only the last column was built. Real runs have none of the three, and are judged by saves.

"Confirmed twice" is not tested on pairs of blocks. Each confirmation needs enough receipts from nodes that had saved that
version first. Two such sets cannot meet, and the same rule catches a later block that confirms a contested one.
That second case was the one found: see the table below.

## The application

Hosts in the simulator share nothing that changes, or a record would depend on the number of workers. So a key's two nodes
have an application each. It numbers after its own last block or the last that its stream gave it, as a chain does.
After a rival it goes on with the key's next number. The standby's waits a second longer, so that the two do not collide again.

Not covered: the same bytes with the same number on both nodes. Both would push one block, and the bound on upload
has no word for that.

## What it found

The scene is in one seed of five. Against the first version of exclusive receipts, 13 of 1,400 of its schedules broke a rule.

| seed | fault |
| --- | --- |
| 70005930, 70006180 | A header from a banned peer was dropped unread, so the node signed or confirmed a number that it had been shown. |
| 70000250, 70001918 | A header that came while the node's list lacked its own key was forgotten when the key was listed again. |
| 70003688 | A replica saved a rival and its successors in one batch, and gave receipts before it had noted the fork. |
| 70003688, 70034792 | A rival below the peers' heads spreads only once some node holds both bodies. With full disks that took over 10 s. |
| 70033211, 71001022 | A node that lacks only a rival is not behind, since heads count numbers. |

The directed tests in `numbering_test.go` all fail on the code of 920cbc4. Of 88 schedules with the scene, 13 catch receipts for
both versions, 16 a rival that is ignored, and 16 a rival that is made up.

## Allowances that went

| allowance | now |
| --- | --- |
| A number could be reused if its first block was unconfirmed. | Only by a node that could not know of it. |
| A deleted segment and a restart wiped what a producer's disk knew. | Only an empty or old disk does. |
| 20 s from a replacement to the confirmation. | 10 s. |
| 30 s for every later slot, for good, once any version of a number had gone with a disk. | A number is a hole only while no version of it is in reach. |
| A slot whose block the chain had passed over was owed nothing. | It is owed a confirmation like any other. |
| A conflict could name a block that was never saved, if a crash had cut its call short. | It is a false conflict. |

One came: a slow disk now counts two syncs for each of a producer's blocks, since the header is synced apart from the body.

## Wrong guesses

- "Any node with the body" as the holder for numbering was weaker than the old rule, which counts a node whose copy has rotted. An old doctored record caught that.
- The first test of a block with only some shreds left passed on the old code, since its peers had stopped fetching. The stall needs
  a few peers that fetch together from a holder which then loses its disk. Each offers stripes that the others have, is never asked
  again, and so is never given up on.
- The first application went back to a lower number after a rollback, and later filled the gap with its old blocks under their old numbers
  (seed 70012060). No chain does that, and it now gives those numbers up. It did show the limit in
  [delivery](../docs/delivery.md): a cursor that matches by bodies alone misses the fork below it.
- The 10 s for naming a loss first began when the last whole copy went. In seed 211200 at full size the producer's own copy had rotted
  unread, and it named the loss 5 s after a peer's request found that. Damage is only promised to be found on read.
- The simulator missed a save when a slow disk's fault ended in the middle of a write, and the block seemed to leave unsaved.
