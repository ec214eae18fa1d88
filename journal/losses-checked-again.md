# The losses and wrong answers, checked again

A model that wrote none of the code went through the open rows, the acceptance scripts and the last changed tests at `54797c30`.

## What had been left without an attempt

A row that loses data or answers wrongly needs a fix, a failed attempt or a checked argument. These had none, or an argument that missed a signal.

| row | what had been missed | now |
| --- | --- | --- |
| Bytes signed again in another header version | The node can work out the other lineages. | [fixed](sweeps-after-the-redesign.md#a-needless-conflict-after-a-switch-of-the-header-version) |
| A sentry that holds only its checkpoint's block | It counted as informed with no peer. | [fixed](chain-layers.md#wrong-guesses) |
| A draft that is changed after `ReadDraft` | The caller need not have the bytes. | [fixed](second-reading-of-wide-blocks.md) |
| A joiner that hears no trusted node | Its honest peers hold their signatures. | [fixed, if it reaches one](bugs/joiner-takes-blocks-before-the-seal.md#with-the-trusted-nodes-silent) |
| Repeats below a later checkpoint | Peers have the blocks that decide. | [fixed](bugs/old-backup-repeats-history.md) |
| A CometBFT resend, after its peers have restarted | The times of the heights can be saved. | [fixed, unless they were away](bugs/resend-in-a-cut-is-lost.md#what-is-left) |
| A start near a half | Eight jurors are too few. | [halved](bugs/ready-on-one-side-of-a-partition.md#near-a-half) |

The other rows under Security, Lost blocks and Wrong answers each have an attempt or an argument in [assumptions](assumptions.md), [sealed keys](sealed-keys.md), [header version 3](header-version-3.md) or a bug's page.
We checked that those exist, and did not try to break each again. Nothing was tried for nodes that have yet to find their NAT.

Of the runs with no test, none reports a lost block or a wrong delivery. The validator that stopped answering, the late deliveries, the mean latency that was 0.33 s too low and the 0.15% of votes are still not traced.

## The last changed tests

The open list excuses a seed for one kind of violation. "Late" has three rules, and each needs the block, the confirmation or the readiness to have come. What never comes is of the kind "stuck", and still fails the seed.
Each was also replayed with nothing excused.

| test | broken rules | verdict |
| --- | --- | --- |
| 25000314fs, 17790fb, 99300677f, 77300016f, 77300033f | `late` alone: 10.1, 12.0, 11.0, 12.1 and 10.2 s | Weaker on time, since they had to pass. No loss or wrong answer. |
| 2028 | `ready_late` alone: 0.2 s | Likewise. It errs towards being unready. |
| 2034 | none | It must keep every rule. Its flips were recorded as late starts, and we did not replay those builds. |
| `LargeStreamedBlocksDoNotMakeAPlainOneLate/4` | At `d4720439`, `late` alone: one node had block 1 after 12.0 s. None now. | The test is unchanged. Why it flipped is still not traced. |
| The three tests of peers without salts | | Such a peer gets no session. The sum and the full set are still pinned, in the forms that `977975b4` gets. |
| `SavedBlocksMakeRoomForNewOnesWithoutADrop` | | It allows an eighth fewer flights, and still no drop. |

## The acceptance scripts that print "wrong"

Each ran once, on real processes.

| script | why | is the product at fault? |
| --- | --- | --- |
| `torn-tails` | It stops in its set-up, on `977975b4` too: it acknowledges a position with no lineage. | No. With the lineage `skip`, 36 of 36 tails are survived. |
| `dead-carrier` | Its network never comes about. | No. With one bootstrap node and a reader, none of 33,320 votes is lost. |
| `name-in-another-unicode-form` | The node has the note `wrong_network`, and neither joins nor exits. | [By choice](addresses-that-move.md). |
| `lost-disk-signs-a-number-again` | The number is signed again, and all nine readers get both blocks. | It is [an assumption](assumptions.md#what-they-do-not-end). To refuse would stop every producer that has lost a disk, until its operator names a number. |
| `busy-application` | A median of 1.45 s passed, where 1.5 is allowed, and one client cast 3,500 votes of 15,000. | It is slow, and loses nothing. It passes or fails by chance. |
| Ten that read `votes.delivered` with no stream of votes open | A node without a reader is sent no votes. | See below. |

All ten pass when each node has a reader of all votes, with their limits unchanged. So they show no loss. But they do show a break: a monitor that was written for `977975b4`, and reads that counter on such a node, now sees almost no votes.
To count a read of the status as a reader would make every monitored node take all votes again. To count the votes that peers report would call votes delivered that never came. The changelog has the step for such monitors.
