# A producer took its own expired blocks for another signer's

**Found by** a tester (a model), with the acceptance script `own-old-block-is-taken-for-a-twins`.

**How it showed.** A reader had the node fetch its own expired blocks from an archive. For an hour retries by ID got `ambiguous`, and the status had `duplicate_key`.

**Cause.** Any block of the key that came from a peer, and of which no request was on record, counted as another node's.

**Fix.** One that comes below the base and past the window does not. The note takes only blocks of the last ten minutes, as the manual says. That costs nothing.

**Tests.** `TestRetry_ArchivedBlockShowsNoOtherSigner` and `TestTwin_OnlyARecentBlockShowsOne`.
