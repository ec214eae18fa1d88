# A full disk deleted the record of requests

**Found by** a tester (a model), with the acceptance script `full-disk-deletes-the-record-of-requests`.

**How it showed.** After some 507s and a clean restart, the retry of a confirmed block by its ID got `ambiguous`.

**Cause.** Any failed write removed the file `answers`, since a line of a failed request could give it a later block.

**Fix.** On a full disk the file stays, and no block is signed until such a line has been taken back. A node that stops writes the file again if it can.

**Cost.** While that file cannot be written for want of room, publishes get `disk_full` even if the store is on another disk.

**Test.** `TestFile_OutlivesAFullDisk`.
