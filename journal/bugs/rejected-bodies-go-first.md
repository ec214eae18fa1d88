# The bodies of rejected blocks went ahead of missed blocks

**Found by** a tester (a model), with the acceptance script `rejected-bodies-go-ahead-of-missed-blocks`.

**How it showed.** After a cut of 15 s, 3 KB of accepted blocks waited for over 25 s behind 288 MiB of rejected bodies, and the node was unready.

**Cause.** Both shared the fetcher's lane for old blocks, which goes by number and age.

**Fix.** Such bodies have a lane of their own, which gets the downlink last. The missed blocks came after 0.3 s.

**Cost.** A node that is catching up serves a read of a rejected body, or confirms the block above one, later. The lane can hold as much memory as the old blocks'.

**Test.** `TestPassedBlocks_BodiesWaitForMissedBlocks`.
