# A confirmed block stayed rejected under another label

**Found by** a tester (a model), with the acceptance scripts `same-bytes-under-another-label-stay-rejected` and `thiefs-label-hides-a-sealed-block`. `dfdd41a6` has it too.

**How it showed.** A node first met a block's bytes under a label that its judge rejects: from a producer that then lost its disk, or from a thief after the seal.
It was ready with no note, and gave readers the confirmed block only as `rejected`, for good.

**Cause.** A successor names a body and a lineage, but no label. A fork shows in heads only where one node holds both headers. Here each held one, so all heads agreed.

**Fix.** The store keeps a list of the rejected blocks. Every 5 s the node lists the next 24 numbers of one producer that it holds only as rejected, at one contact. An accepted header is fetched, and then spreads as any fork does.
It never stops while the blocks are retained, since it cannot know that it has asked the other side of a partition.

The first version began at the base. Theft schedule 11 then showed a node that had fetched expired blocks for a reader, and had a rejected header without its correction.
So the listing covers those too, and another label for such a body is taken whatever its age.

**Cost.** On a node that holds rejected blocks, one List and about 24 headers every 5 s. With N of them a round takes N/24 times that long, and the producers take turns, so a key that signs many rejected blocks delays the repair.

**Test.** `TestOtherLabelOfARejectedBlockIsFound`. Only `TestSealsThroughRandomFaults` reaches the part below the base.
