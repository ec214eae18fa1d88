# A position without a lineage skips a confirmed block

**Found by** an independent tester (a model), on real processes.

- **How it showed:** a reader took pending blocks a2 and "empty" 3. Their producer lost its disk, and had b2, "empty" 3 and b4 confirmed. Resumed from producer, number and hash, the reader got b4 alone.
- **Cause:** the hash is the body's, so it names no branch, and the lineage was optional. One form meant both "I have had all this" and "begin here".
- **Fix:** `position.Parse`, through which every position comes, refuses one without a lineage, or with that of another number, which it used to ignore. Two words stand in for a lineage:
  `skip` has the old meaning, and `unknown` claims nothing. `follow --positions` takes the lines that `920cbc4` printed as `unknown`.
- **Options:** a new field would have changed the Go type, and a stored row could not have held it. Claiming nothing without a refusal was not built: a client with three fields would get
  the whole history at each resume, and its acknowledgements would silently release nothing.
- **Tests:** `TestAPositionWithoutALineageSkipsOnlyIfItsCallerSaysSo`, `TestAPlaceThatMayBeMisreadIsRefused`.
- **Cost:** an upgrade step for clients that store three fields. `Node.Resume` and `CursorAt` refuse every position.
