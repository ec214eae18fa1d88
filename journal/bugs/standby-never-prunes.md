# A standby that restarted while its key was idle never pruned that key again

**Found by** a tester (a model).

## How it showed

The peers had pruned the key's last block, and the standby still held it. The primary went on. The standby kept every block until its disk was full.

## Cause

A start asks for receipts of the last block, and none came for one below the peers' bases. While any block was pending, pruning kept all after the confirmed number, which is zero on a standby.

## Fix

Once the key has a higher number than this node may have signed, pending blocks no longer stop the pruning. The manual already said so. My first version went by the node's last block, so after a lost disk a pending replacement below the top was pruned too. It now goes by the key's top when the node last published.

## Test

`TestAStandbyThatStartsAfterPeersHavePrunedItsLastBlockGoesOnPruning`, and for the other side `TestAReplacementAfterALostDiskStaysWhileItIsPending`.

## Cost

A block that is still pending when its key has gone on elsewhere gets only the usual retention.
