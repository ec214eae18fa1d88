# A validator never heard of a removed key's expired blocks

**Found by** a tester (a model), with the acceptance script `validator-never-hears-of-a-removed-keys-expired-blocks`.

**How it showed.** Its stream gave no block, no gap and no note.

**Cause.** The sentry's base had risen on a header that it did not keep, since a latest header would let its block in. A validator's base needs a header too, and it has no other peer. A restart also withdrew that base as unproven.

**Fix.** The key's state keeps that header as a witness, which names nothing. It is listed to those who ask about the base.

**Cost.** One header a key in `heads.log`. A base that `dfdd41a6` moved gets its witness at the next start, if a peer still has one.

**Test.** `TestSealedKeysBaseReachesAValidator`.
