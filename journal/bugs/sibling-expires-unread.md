# A sibling that expires unread gives no gap

**Found by** an independent tester (a model), by reading. **Open.**

A sibling comes and expires while a reader that has passed its number is away. The reader gets a `conflict`, or nothing if no node remembers the fork.

A gap names a range of numbers, and this number is not missing. Where no trace is left, [no node can tell](../expired-forks.md) that there was a sibling. No fix was built. A named consumer keeps the block.

`TestASiblingThatExpiresUnreadIsAGap` is expected to fail.
