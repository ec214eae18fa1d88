# gossip-limit-strands-large-transactions

**Found by** a tester, a model, on real processes. **Open:** no fix has been tried, and it has no test yet. This is the report.

- **Severity:** hang (an accepted transaction is never sent); needs a non-default CometBFT setting. **Promises:** C4, C1.
- **Trigger:** `mempool.experimental_max_gossip_connections_to_non_persistent_peers = 1` on an RPC node, and a transaction over 128 KiB. No fault.
- **Seen:** code 0, and still not committed 35 s and 34 blocks later. 2 of 2. CONTROL=1 (no limit) and NATIVE=1 (both gossip limits 1, CometBFT's layer) commit it in one block, 1 run each.
- **Cause (by reading):** `cometbft/mempool.go` `shareTransactions` (line 59) gives the topic to `reactor.AddPeer` as an ordinary non-persistent peer. It takes one of the semaphore's places for good (CometBFT `mempool/reactor.go` `AddPeer`), so with a limit of N only N-1 stream peers get large transactions: none at 1. `repost` skips them too.
- **Fix to try:** make the topic peer's ID unconditional (`Switch().AddUnconditionalPeerIDs`) before `AddPeer`.
