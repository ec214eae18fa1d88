# `publish --producer` with a key of zeros signed with the node's own

**Found by** a tester (a model), with the acceptance script `zero-producer-signs-with-the-nodes-key`.

**Cause.** The command put the key into a `Draft`, where zero means the node's own. The HTTP API already refused it, and no other flag of the command has such a default.

**Fix.** It is wrong usage. That costs nothing.

**Test.** `TestANumberOutOfRangeIsWrongUsage`.
