# A node whose syncs are slow falls behind a heavy load (open)

**Found by** a tester (a model), on real processes: with 0.4 s for each sync, heavy load and 8% loss, a node fell about 50 s behind.

The simulator shows it without any loss. At 8 MB a second in blocks of 1 MB, blocks took up to 24 s within 20 s of load. With a sound disk and 8% loss none took over 0.3 s, and at 2 MB a second the slow disk kept up.

By reading, the cause is that a batch of live blocks ends at 1 MiB, so that such a disk saves two of these blocks for each sync. Only [batches of old blocks](slow-disk-one-block-a-sync.md) grow with the backlog. No fix was tried.

**Test.** `TestANodeWithSlowSyncsKeepsUpWithAHeavyLoad` is expected to fail.
