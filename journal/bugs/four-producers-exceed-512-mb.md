# Four busy producers took nodes over 512 MB

**Found by** an independent tester (a model).

**How it showed.** Four producers published 1.5 MB blocks within the default limits, faster than five processors could take them. Nodes peaked at 582 to 704 MiB.

**Cause.** [Nothing held the producers back](publish-window-ignores-busy-processors.md), and pushes could open 512 MiB of assemblies, each of which allocates its whole body.

**Fix.** The window closes, which alone gave peaks of 199 to 395 MiB in three runs. A slow minority closes no window, so pushes now also open at most 128 MiB.

**Test.** `TestThePushesOfManyProducersTakeAQuarterOfANodesMemory`.

**Cost.** A node that is over 128 MiB behind declines pushes, and pulls those blocks.
