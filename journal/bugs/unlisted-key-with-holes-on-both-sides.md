# A node was ready without an unlisted key's old block, if its peer had holes too

**Found by** schedule 211009657f, once changes to the links had moved it.

**How it showed.** A node lacked blocks 8 and 9 when their key left its list. Its only peer had long held them, and had lost three others to damage. The node became ready.

**Cause.** A head of an unlisted key was dropped as nothing new if its top, its unbroken run and its count were no higher than the node's. With holes on both sides, all three can hold while the peer has other blocks.

**Fix.** The head is kept if it names any long-held number that the node lacks. That is the test by which it is judged afterwards.

**Test.** `TestAStartThatEndsAsItsProducerIsUnlistedIsNotReadyWhileBehind`.
