# A validator was ready, had no note, and refused every publish

**Found by** a tester (a model), with the acceptance script `validator-is-ready-with-no-note-and-cannot-publish`.

**How it showed.** Both sentries' disks filled. The trusted nodes made the validator ready, and publishes got `not_ready` with a false cause.

**Cause.** A key waits for a ready sentry's answer, and only the refusal knew of that. The same held for a newly listed key, and for one with a deferred block.

**Fix.** One function gives the cause to the refusal and to the note `key_held`, which the shipped alerts cover. That costs nothing.

**Test.** `TestStatus_NamesAKeyWithoutAReadySentry`.
