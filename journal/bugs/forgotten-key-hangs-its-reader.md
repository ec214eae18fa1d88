# A forgotten key's reader gets neither blocks nor a gap

**Found by** the tester of an earlier fix, a model, on real processes.

A reader stood at block 2 of 5 when the key was deleted from the network file. Three hours later it resumed on a node without them, while an archive still had them. They never came, and no gap did.
The same follows a stop of the whole network for three hours, since retention leaves downtime out.

`forgetDeparted` unlists the key by the wall clock. A holder that is never asked never fails, so `nobodySupplies` makes no gap. In the simulator one comes after six minutes.

**Fix.** No key is forgotten, and the timer is gone. A jury does what forgetting was for.

**Tests.** `TestADeletedKeyStaysAFormerOne` fails without it. `TestAForgottenKeysReaderGetsItsBlocks` shows that an archive serves a key long after its removal. Costs and other options are in [the decision](../changes-of-producers.md).
