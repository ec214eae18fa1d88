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

**Test.** `TestLostParent_ThatWasReplacedIsAGap` failed before. It demands the gap in both orders, with the replacement held and pruned, and replaces a test that forbade it when the child came first. `TestLostParent_ThatAStandbyReplacedLaterIsAGap` has the late standby.

## Wider than we thought

A tester (a model) showed on real nodes that readers at the head get the needless gap too, if the producer was down for 100 minutes before it replaced its lost block. That ends every stream of the network until the gap is accepted. `dfdd41a6` gives none.
`noteExpiredParent` goes by the later block's age since its publication, though the node has only just been given it. Left to try: go by how long that block has been in the network.

## The false gap that this brought back

**Found by** testers (models): `replaced-lost-block-gives-a-false-gap` and `current-reader-gets-a-false-gap`. A reader that was over an hour behind was told of a parent that had [never left its producer](returned-primary-skips-its-standbys-blocks.md#a-false-gap-that-the-fix-caused). If the producer had been down for that long, every reader was. `dfdd41a6` gave no gap.

**Cause.** The stream asked when it was too late to tell. Just after the replacement the peers can: one that has pruned nothing of a number still has every version that it saved.

**Fix.** A node that holds a replacement beside a missing parent asks its witnesses for that number, with or without a stream. If enough list other versions, and none has the parent or has pruned the number, it stores that the parent never spread. Only that record excuses a parent.

The first version hid gaps again, as a tester (a model) showed. A site that had been cut off vouched for itself: through its sentry (`validator-behind-a-sentry-gets-no-gap`), through its two trusted nodes (`two-trusted-nodes-of-one-site-hide-a-gap`), or after a restart had forgotten the veto (`restart-forgets-that-a-parent-had-spread`).
Now every contact can veto, a veto is stored and passed on, only a second round decides, and a sentry vouches only with its own result. `TestLostParent_ThatPeersHavePrunedIsAGap` has those three scenes, which failed before.
And a peer that had found its copy damaged counted as one that never had it (`damaged-confirmed-parent-counts-as-unspread`). It now vetoes, unless it published the block (`TestLostParent_ThatPeersHaveFoundDamagedIsNotExcused`).

A second tester hid the gap beside peers on `dfdd41a6` (`release-peers-cannot-veto-an-unspread-parent`), and by a crash before the veto was written (`site-restart-forgets-that-a-parent-had-spread`).
The flag now says that a peer has pruned nothing, and a veto is written within 2 s, where it took up to 30. Both scenes are in that test, and failed before.

To go by the time at which the child reached the node was not built. It mends only the reader that is up to date, and a node that returns also gets the child of a confirmed, expired block just then.

**Cost.** Two Lists to each contact for such a parent, and up to 10 s before its gap. An answer to a List has two more flags, and the journal a list of up to 256 blocks. `dfdd41a6` ignores both. It does not say whether it has pruned a number, so each such contact counts as a veto, and the needless gap stays until the upgrade has ended.

**Test.** `TestLostParent_ThatNeverLeftItsProducerIsNoGap` failed before. It replaces a marked test of the stream alone, whose input was that of a case which demands the gap. `TestLostParent_ThatPeersHavePrunedIsAGap` fails without the veto of one peer, and `TestLostParent_ThatComesLateIsNoLongerExcused` holds the record's end.

## What is left

A node that gets the child only after a peer has pruned the number has no record, and gives the gap (`TestLostParent_ThatNeverSpreadIsNoGapOnANodeThatWasAway`). Its peers drop their records with the child, so to ask for those would help only in the minutes between the two prunings.

The note rests on the peers' disks. If every node that saved a block loses its whole disk, and the block is replaced, readers get only the `conflict`. So do those that read inside the window.
