# A lost disk in a partition signs a number again

**Found by** an independent tester, a model. **Open.**

A producer that loses its disk while every holder of its last block is cut off cannot tell that from a network in which the block never existed. It signs the number again, and readers get both blocks. The rule against a cut-off minority does not end it. A guard does.

`TestALostDiskInAPartitionSignsNoNumberAgain` is expected to fail.
