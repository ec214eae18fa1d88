# Old positions repeat only after a fork

**The problem.** A model's test upgraded five nodes of the first release, and resumed a cursor and a consumer after block 3 of 6. Both got blocks 1 and 2 again, though the key had never forked.
A program of that time knows neither siblings nor `possible`. The rule was chosen [to end a loss](bugs/old-position-misses-a-lost-fork.md).

**Why no rule does both.** Reader A took b1 to b6. Reader B took b1, b2, then a3 to a5, which were lost with their only disk, and then b6. The first release gave both the cursor (6, hash of b6), and the nodes hold the same in both runs.
So either A gets repeats, or B does not get b3 to b5. I looked for a witness in the old stores, the consumers' records and the peers. A crossing was never written down. A pause in the saving times shows a restart of the producer, but so does any slow chain.

| option | A | B |
| --- | --- | --- |
| Claim nothing, as before | Every retained block again | Whole |
| Spare only headers of version 1 | Whole, for one release of five | The same loss, for that release. Not built. |
| Tell a `conflict` for the whole range | A false event for every old reader | Told again. Not built. |
| **Claim what is uncontested until anything shows a fork** | Whole | Whole if the position or the node shows any fork. Otherwise it lacks b3 to b5. |

The last row is close to a rule that [real processes have measured](claims.md#earlier-releases): in scenes built around a lost branch, 14 readers of 48 missed a block, against 3. That was not run again.
I chose it since every old reader is an A or a B, and only B knows which: its release told it a `conflict` at the crossing. B can ask for the repeats with `unknown`, which still claims nothing. The loss is a row of the known issues.

**What shows a fork.** A crossing in the trail or the lineage, a trail that could not be checked, a branch beside the claim, a contested number up to the position, an unlinked number anywhere, and any record of an expired fork.
The claim is judged anew on every node, and after the reader has gone on, so a fork that turns up late still brings the blocks.

**The format did not change.** The seventh release treats the claims `unrecorded` and `noVersion` alike, so `unknown` now has the second, and the first has the new meaning. A third value would be refused by that release.
The price: an `unknown` position that the seventh release rewrote, and from which nothing was read yet, now counts as an old one.
No rule can tell them apart. With the code of `977975b4`, the marks of `unknown` and of an old position are equal, and so are their bytes: that was run at the numbers 1, 60 and 5,000. So its reader is an A or a B again, and only it knows which.

## Telling the reader

A second reader (a model) looked for a way to tell B that repeats no block. An event would reach A too, whose program is of a release that knows no such event, and takes any that names a number for a block.
So it is a note, `old_position`, which the log also has. It names the held blocks that only the claim passes over, and the remedy. It begins when such a stream opens, and ends once a fork shows or the blocks have expired.
A cannot be spared it, so the text says when nothing is missing. A consumer that is never read gives no note.
