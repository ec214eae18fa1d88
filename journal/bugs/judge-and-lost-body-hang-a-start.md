# A judge and a lost body hung a start

**Found by** a tester (a model), with the acceptance script `judge-and-missing-body-hang-a-start`.

**How it showed.** A validator lost its disk while a rejected block was pending. It stayed at `no_quorum` beside a ready sentry, and so never reported the block lost.

**Cause.** A listing that waited for the judge's verdict was credited by other code than one that did not. That code forgot that the peer had listed the block as passed, and never asked whether the search was in vain. So each verdict counted as progress.

**Fix.** A want remembers how each peer listed it, and `Wants.credit` serves both ways.

**Cost.** Nothing.

**Test.** `TestPassedBlocks_LateVerdictsHoldUpNoStart`.
