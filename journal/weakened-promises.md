# The promises that had become weaker

A reader (a model) compared the manual of `f7e2ce67` with that of `92772d5`, and found 15 promises that had been weakened. Each is now restored, a known issue, or no bug for the reason given.

| | the earlier promise | outcome |
| --- | --- | --- |
| W1 | A publish fails if a rival of its number is known. | No bug. Refusing one of two saved blocks lost confirmed ones [in 264 of 1,000 schedules](positions.md). Readers now get both, and the answer names the sibling. A [guard](guard.md) gives one block for each number. |
| W2 | Every block comes once. | Known issue: [marked repeats](bugs/marked-repeats-of-forked-blocks.md). A position of bounded size must sometimes either skip or repeat. |
| W3 | A gap means that nobody has the blocks. | Restored as far as a node can know: it [asks the archives](bugs/gap-though-an-archive-has-it.md) too. It cannot tell a holder that is down from none, so a gap skips nothing, and resuming asks again. |
| W4 | A confirmation covers retained predecessors. | [Restored](bugs/confirmed-above-lost-predecessors.md). One that nothing names any more is a known issue. |
| W5 | Every connected node gets a block within 10 s. | Restored for late siblings, rejected runs and removed keys. Hundreds of versions, and a backlog with false ages, are known issues. |
| W6 | A stored position misses nothing. | Restored for [old positions](bugs/old-position-misses-a-lost-fork.md) and [bare ones](bugs/position-without-lineage-skips.md). Expired siblings, and [a full node](bugs/reset-with-an-old-peer-releases-blocks.md), are known issues. |
| W7 | A lost disk alone excuses no reused number. | Holds. A lost disk in a partition is a [known issue](bugs/lost-disk-signs-a-number-again.md). |
| W8 | A publish that could be a retry is refused. | [Restored](retries.md). A new ID that is not marked as a retry is the caller's word that it means a new block. |
| W9 | Fewer accomplices than `confirmations` gain a removed key nothing. | Known issue. To demand several witnesses [stranded confirmed blocks](bugs/removed-key-strands-confirmed-block.md) whose other holders were down, and a loss ranks worse. |
| W10 | Accepted votes reach 99.9%, at 5,000 a second. | Known issues: a voter that dies, an uplink that falls below a twentieth, and a downlink in which the bytes do not fit. |
| W11 | Every drop is counted by cause. | Known issue for votes that die with their voter, or while no peer has a count. The kernel counts an interface's drops for no single program, so that part is no bug. |
| W12 | A vote is accepted within 5 s. | Known issue. To restore it [was built, and lost votes](bugs/old-votes-after-a-partition.md). |
| W13 | Readiness needs a quorum, and what it names. | Known issues, under "Wrong answers". |
| W14 | A crowd from one subnet is sent less than it sends. | Restored, with its strict test. |
| W15 | A cursor is exact to a fork depth of 18. | No bug of its own. It is exact to 8. From 9 to 18 it can now repeat up to as many blocks again, marked, which is W2. Beyond 18 it used to name the whole history. |
