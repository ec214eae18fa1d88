# A withdrawn seal opened a key that was no producer

**Found by** a tester (a model), with the acceptance script `withdrawn-seal-opens-an-unlisted-key`.

**How it showed.** After `"retired": []`, five nodes took and confirmed a thief's blocks.

**Cause.** A list's seal was a flag that each change of the lists set anew.

**Fix.** The seal and its ends are part of the key's [stored state](../key-state.md), which only a return to the producers clears.

**Cost.** A seal made by mistake is undone only by listing the key. After a return to `dfdd41a6`, a key whose entries are gone counts as sealed by time.

**Test.** `TestSealOutlivesItsEntry` and `TestASealKeepsItsEndsUntilItsKeyIsAProducer`.
