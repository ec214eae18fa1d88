# A stream takes a removed key's expired block from any holder

**Found by** a developer (a model), by reading, and then shown in the simulator. **Open:** [a fix would lose an archive's blocks](../changes-of-producers.md#what-is-still-open).

A stream asks for a number that has expired on its node. Whoever has the removed key signs a new block with that number, and one peer offers it. The stream delivers it.

`TestAStreamGetsNoForgedVersionOfARemovedKeysExpiredBlock` is expected to fail.

**A failed attempt.** The node refused an expired block that the key's last header does not name as its predecessor. That passes the test, whose key has two blocks, and fails it with three, so it was not kept.
Keeping the hashes that the node has at the removal was not built. It would only move that edge: the thief picks a number that had expired before, or a node that joined later.
