# A consumer's node left a confirmed sibling on an archive

**Found by** a tester (a model), with the acceptance script `consumer-leaves-a-sibling-on-an-archive`. `dfdd41a6` has it too.

**How it showed.** Block 5 was replaced while a consumer's node was away for 100 minutes. The node fetched 6 to 20 from an archive, but not the replacement: if it had been cut off and had pruned its own block 5, or if the archive was no contact.
Once the archive let go, the consumer got a gap.

**Cause.** A consumer's lease brings only missing numbers. [Other versions](returner-fills-up-from-an-archive.md#the-fix-lost-a-sibling) came only if a contact listed them beside a held one. Only an open stream sought a version by its hash.

**Fix.** `ConsumerVersions` reads each consumer's position as a stream would. It leases the ends that the node knows only from peers' records, and the missing parents of held blocks, one after the other. So a whole branch comes after a failover.
It goes by the acknowledged position even if a header contradicts that. The first attempt used the last trusted one, which is none in just this case.

**Cost.** A node with consumers looks at 256 producers a second. A block that nobody has is sought every ten minutes, until the consumer has read past it.
A branch is followed only as far down as the position has anchors without a break, which is at least eight blocks. The rest waits for the stream, as before. Like all expired blocks, these wait while the store has no room for them.

**Test.** `TestConsumer_ExpiredVersionsAreFetchedFromAnArchive` failed in all five cases before. The set-up of three tests of a stream's search now keeps the archive out of reach until the stream opens, since the consumer would have the block first.
