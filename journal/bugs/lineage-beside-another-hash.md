# A lineage is accepted beside another hash

**Found by** the tester of [failovers](../record-of-failovers.md), a model. **Open.**

An application changes the hash of a stored position and keeps its lineage. The node accepts that. No skip has been seen.

The lineage has one checksum for the network and the position, so this reads as a position of another network. Those must be accepted, and release nothing without a held header.
A second checksum needs another text, which released nodes would refuse. No fix was built. A lineage beside another number is refused.

`TestALineageIsRefusedBesideAnotherHash` is expected to fail.
