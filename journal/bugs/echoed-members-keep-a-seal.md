# Members that were sent back kept a wrong seal

**Found by** a tester (a model), with the acceptance script `echoed-members-keep-a-wrong-seal`.

**How it showed.** After the file was mended, the node still had the wrong end and delivered the thief's blocks.

**Cause.** The file's sealed entries were copied into the application's.

**Fix.** They stay the file's, unless the application had set them before or lists the key as a producer. An echo does neither.

**Cost.** An entry that the file has lost between the read and the write still becomes the application's: nothing tells that from a new one.

**Test.** `TestMembersSentBackLeaveASealToTheFile`.
