# Nodes that are each other's jury never take a returned key's blocks

**Found by** the tester of an earlier fix, a model, on real processes. **Open:** no fix has been tried.

A key was removed in a network of three, which grew to eight. 100 minutes later two of the three were stopped while the key returned, had blocks confirmed, and left again. Both then refused those blocks.

A juror that lacks the blocks counts as a no, and [the jury](../changes-of-producers.md) is never drawn again. Those nodes see the same when a thief starts six nodes while they restart. Left to try: let the application's `former` reopen the key, as it knows of the return.
