# A node that lagged still repeated transactions, and withheld one

**Found by** an independent tester (a model), on real processes, in [the fix for swaps](swaps-commit-twice.md). **Two cases are open.**

| case | cause | fix |
| --- | --- | --- |
| A sentry that lagged withheld what it had taken during a cut. | Its private peer counted as a way to the chain. | It no longer counts. |
| A node that lagged was paused for 9 s, and repeated two. | Streams end after about 7 s of silence. With no peer left, all was offered again. | The node remembers the mempool that its last peers had. |
| Two nodes that lagged met, and the second passed the first's mempool on. | Neither was ahead. | The backlog also waits while the votes show a lag. |
| Open: a node is paused for 35 s, 1 s after it took two. Both come again. | No peer was heard after they were sent, so they look like those that a cut has swallowed. | To try: a node that was level before the silence holds all back until it is level again. |
| Open: a swap while a block is executed repeats its failed transactions in the next. | A lead of one block counts as level. | To try: go by the applied height, and allow no lead. |

A successful transaction comes again only if the others' caches have overflowed, and `CheckTx` takes it.

## Test

`TestWhatANodeThatLagsOffersToItsNextPeer` has all five. Three failed before, and the open two are expected to fail.

## Cost

The mempool is listed every 2 s, and two lists keep their transactions in memory.
