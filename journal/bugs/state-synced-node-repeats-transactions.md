# A node that joined by state sync had transactions committed again

**Found by** an independent tester (a model), on real processes.

## How it showed

A full node lagged, and had taken ten transactions. Another joined by state sync, and nine were then in two blocks. With a validator as the joiner, all ten ran twice and succeeded both times.

## Cause

The joiner lacked the blocks between the stamp and its snapshot. It took the transaction, and raised the stamp to its own height, so nodes that had those blocks no longer looked at them.

## Fix

- A receiver raises a stamp only if its search has reached it. That covers pruning and the index's bound too.
- A sender checks the blocks between the stamp and the peer's first block itself. If it lacks them yet, the entry waits for that peer, and so do later ones, which keeps nonces in order.
- No entry goes to or from a node that has no block and may skip some by state sync.

Skipping such a peer was not built: it would break the order. Nor was a receiver that drops what it cannot check, which would lose old entries on a chain that prunes.
So a validator that has just state-synced still proposes what a lagging peer of `dfdd41a6` offers it.

## Test

`AnEntryWaitsForAPeerThatMayLackItsBlock`, `TheSenderDropsWhatIsCommittedBelowAPeersFirstBlock` and `AStampIsNotRaisedOverBlocksThatTheNodeLacks` each failed without the fix.

## Cost

While a node is below a peer's first block, its transactions reach that peer through the nodes from which it syncs. The wire is unchanged.
