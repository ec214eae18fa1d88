# Each guarded signature lists the whole folder of guards

**Found by** a tester (a model), in a profile. With 10,240 records in one folder that took 75% of the node's processor time. **Open.**

**Cause.** An update takes no lock, so that a frozen process holds up no other. It finds the temporary files of overlapping updates by listing the folder, and removes them.

One fix was built: [`guard-in-a-folder-of-its-own.patch`](../alternatives/guard-in-a-folder-of-its-own.patch) makes each new record a link into a folder of its own. The test passes with it, and no existing record gains.
But the file that the operator knows is then not the record. Removing it no longer stops an open guard, and a copy that keeps links has no record. Two tests of guards fail, on that and on the lock's place. That is too much to ask of all users for the sake of thousands of keys.

These were worked through:

| option | why not |
| --- | --- |
| A folder of temporary files for each record | A guard of `dfdd41a6` may share the record, and puts its file beside it under a random name. Unless that is found, both updates go through, and a number can be signed twice. |
| List only if a try for the lock file shows another guard at work | A process that freezes during that try holds up all others, and the lock file may be removed. |
| Learn of new files from inotify | It misses, with no sign, what is written through another mount of a shared folder. |

The first becomes safe once no such guard can share a record. Until then, a record can be moved to a folder of its own with a symbolic link in its place, which every release follows.

**Test.** `TestGuard_CostIgnoresOtherRecords` is expected to fail.
