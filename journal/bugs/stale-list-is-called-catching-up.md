# A node with a stale list said that it was catching up

**Found by** a tester (a model), with the acceptance script `stale-list-is-called-catching-up`.

**How it showed.** A follower had missed a rotation of keys. Its first note, and all that `/readyz` gave, was `catching_up`, whose remedy is to wait.

**Cause.** Every lag had one reason.

**Fix.** A node that lags on an unlisted producer and fetches nothing gives that as its reason, in the note `not_ready`. That costs nothing.

**Test.** `TestStatus_NamesAStaleList`. Three tests of readiness without a listed producer now demand the new reason.
