# A node whose syncs are slow fell behind a heavy load

**Found by** a tester (a model), on real processes: with 0.4 s for each sync, heavy load and 8% loss, a node fell about 50 s behind.

The simulator showed it without any loss. At 8 MB a second in blocks of 1 MB, blocks took up to 24 s within 20 s of load. With a sound disk and 8% loss none took over 0.3 s, and at 2 MB a second the slow disk kept up.

**Cause.** A batch of live blocks ended at 1 MiB, so such a disk saved two of these blocks for each sync.

**Fix.** [The size of a batch follows the disk](../batch-size.md).

**Test.** `TestANodeWithSlowSyncsKeepsUpWithAHeavyLoad`, now at 20 MB a second.
