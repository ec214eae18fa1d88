# A transaction that was posted once was committed twice after a validator's restart

**Found by** a tester, a model, on real processes of `cdfad283`. On a chain with about 1 MB of blocks a second, 7 of 10 posts that followed a clean restart were in two blocks.
It hits a transaction that passes `CheckTx` and fails in its block, since the mempool's cache drops those.

**Cause.** A node checks a post against two minutes of blocks, which it loads at the first post. That took seconds, and the height was read only before it.
Meanwhile the others committed the post, and this node applied that block. It then found the post in none of the blocks that it had loaded, and put it in its mempool.

**Fix.** The read goes on until it has every stored block. A block that is stored after it takes the post out of the mempool when it is applied.

**Test.** `TestTransactionsThatAreCommittedDuringAReadAreFound` failed before. The tester's case now commits each of its six posts once. No block is loaded twice, so there is no cost.

**What is left,** by reading only: the check and `CheckTx` are two calls. A repeat would need a whole block to be stored and applied between them.
CometBFT's mempool offers no way to make them one.
