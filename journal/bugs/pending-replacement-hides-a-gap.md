# An unconfirmed replacement hid the gap of a confirmed block

**Found by** a tester (a model), with the acceptance script `pending-replacement-hides-a-confirmed-blocks-gap`. `dfdd41a6` has it too.

**How it showed.** A reader took a cut-off standby's pending replacement of block 5. Its node returned after the confirmed block 5 had expired. The reader got a `conflict` and 6 to 8, and no gap.

**Cause.** The stream took [any replacement](returned-primary-skips-its-standbys-blocks.md#a-false-gap-that-the-fix-caused) for a sign that the parent had never left its producer.

**Fix.** A replacement excuses no missing parent. The exception is deleted.

A producer that replaces its own lost block, and a cut-off standby that replaces a confirmed one, leave the same headers: a replacement, and a child that names another block. Only the receipts differ, and no reader's node has those.
Two rules tried to tell them apart by order, and testers (models) broke both:

| no gap if | what hid a confirmed block |
| --- | --- |
| the replacement was published after the child (`c4ee86f6`) | The standby published late (`later-replacement-still-hides-a-gap`). |
| the node saved the replacement after the child (`16b6ef19`) | Every node on the primary's side does so (`replacement-that-arrives-last-hides-a-gap`). |
| both hold (not built) | A standby that publishes late and arrives last meets both. |

A child that is past the window also shows that its parent is, however fresh the replacement.

**Cost.** [The false gap](returned-primary-skips-its-standbys-blocks.md#a-false-gap-that-the-fix-caused) is back, for a held replacement too: a reader that is over an hour behind is told of a parent that is lost indeed, but was never confirmed.
So the acceptance script `replaced-lost-block-gives-a-false-gap` fails, and `TestLostParent_ThatNeverLeftItsProducerIsNoGap` is marked. A needless gap is better than a missing one.
Left to try: a stored record that the node sought the parent in vain, while that was in the window and most contacts answered.

**Test.** `TestLostParent_ThatWasReplacedIsAGap` failed before. It demands the gap in both orders, with the replacement held and pruned, and replaces a test that forbade it when the child came first. `TestLostParent_ThatAStandbyReplacedLaterIsAGap` has the late standby.

## Wider than we thought

A tester (a model) showed on real nodes that readers at the head get the needless gap too, if the producer was down for 100 minutes before it replaced its lost block. That ends every stream of the network until the gap is accepted. `dfdd41a6` gives none.
`noteExpiredParent` goes by the later block's age since its publication, though the node has only just been given it. Left to try: go by how long that block has been in the network.
