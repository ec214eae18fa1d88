# A forgotten key's reader gets neither blocks nor a gap

**Found by** the tester of an earlier fix, a model, on real processes. **Open:** no fix has been tried.

A reader stood at block 2 of 5 when the key was deleted from the network file. Three hours later it resumed on a node without them, while an archive still had them. They never came, and no gap did.
The same follows a stop of the whole network for three hours, since retention leaves downtime out.

`forgetDeparted` unlists the key by the wall clock. A holder that is never asked never fails, so `nobodySupplies` makes no gap. In the simulator one comes after six minutes.

`TestAForgottenKeysReaderGetsItsBlocks` is expected to fail.
