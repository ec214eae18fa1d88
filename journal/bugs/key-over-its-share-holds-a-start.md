# A key over its share kept a restarted node unready

**Found by** a tester, a model, with the acceptance script `key-over-its-share-keeps-a-restart-unready`.

**How it showed.** With a limit of 100 MiB and blocks of 16 MiB, a running node was ready, and the same node after a restart was not. It then moved to TCP.

**Cause.** A key over its share is left out only while the store has room for four such blocks. Otherwise a running node excuses it as one of several producers, but a start waited for room without end. The refused blocks also counted as arrears, which point to a bad path.

**Fix.** A start spares one of several producers that is over its share, unless the store is nearly full. Blocks that a limit keeps out are no arrears.

**Cost.** That key takes the one place of a spared producer.

**Test.** `TestAStartSparesAKeyOverItsShareWhoseBlocksAreLargeBesideTheLimit`.
