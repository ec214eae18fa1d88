# Two peers with the same backlog swapped or lost nonces

**Found by** a tester, a model, in nine fault runs with 92,000 transactions: one that was accepted vanished as a partition healed, and another stayed in a sentry's mempool for 30 s.
Their logs are gone. The cause below gives both signs and was reproduced, but nothing proves that it was theirs. The second could also have been [withheld](level-node-withholds-after-a-cut.md), or a repeat that every cache refused.

## Cause

CometBFT's mempool puts a transaction in its cache, has the application check it, and appends it, under a lock that peers share. After a cut several peers offer the same backlog at once.
One finds nonce n in the cache, where another has just put it, and goes on to n + 1.

- If it appends n + 1 first, the mempool has them swapped. A block from that mempool fails n + 1, and the recheck then drops all later nonces, also at the node that accepted them.
- If it checks n + 1 first, that is refused. The other peer's copy may meanwhile have met it in the cache. Then it stays with the senders until they have a new peer.

CometBFT's own layer has the same code. With four clients that each sent ten nonces a second through two cuts, 89 of 2,836 accepted ones vanished there, in one run that was not traced. None did on `977975b4` or with stamps, in one run each.
Eight short cuts with a backlog of 400 showed nothing on any layer.

## Fix

The connector gives the mempool one peer's transaction at a time.

## Test

`TestNoncesThatComeFromSeveralPeersAtOnceKeepTheirOrder` has three peers send 4,000 nonces at once. Without the fix, both of two runs had a pair swapped.

A model later ran the tester's scene again, three times: seven processes, one a validator behind a sentry, each took ten nonces a second and a failing transaction after every fifth, through seven random partitions of 3 to 20 s.
All 27,811 were committed once, and every mempool emptied. That is under a third of the tester's number, so it does not prove the cause either.

## Cost

An application that checks transactions in parallel no longer does so for those from peers.
