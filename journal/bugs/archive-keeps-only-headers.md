# An archive that was down kept only the headers of rejected blocks

**Found by** the writer of [passed blocks](../passed-blocks.md) (a model), by reasoning. It was never released.

## How it showed

A node with a judge and a consumer passed five rejected blocks, and was down from 15 s later until the replicas had pruned them. A joiner without a judge then read from the first block, and got a gap. The release before kept the bodies.

## Cause

The consumer's node fetched such bodies only once they had left the window, so it had to be up between then and the end of the grace.

## Fix

The node looks every 5 s, and fetches what a consumer has left unacknowledged since the last look.
It also went by the consumer's number, and so never fetched a late sibling below it. It now goes by what the consumers have released, as retention does.

## Test

`AnArchiveThatIsDownWhileTheReplicasPruneServesPassedBlocks` gave that gap before the fix, and `AConsumersNodeFetchesAPassedSiblingBelowItsPlace` no body. `AConsumerThatKeepsUpHasNoPassedBodyFetched` holds the cost.
`AConsumersNodeFetchesPassedBodiesBeforeTheirReplicasDropThem` demanded that nothing be fetched in the first half of the window, which is the fault. It now demands the bodies on that node, and none on an idle one.

## Other options

Fetching at once would put the bodies on every node whose application has a consumer, however promptly it acknowledges. So only a node does that on which a consumer keeps that key's blocks past the window, as on an archive.
`TestAnArchiveFetchesABodyAsItPassesTheBlock` failed before: the body now comes within a second, where it took up to ten.

## Cost

A consumer that acknowledges less often than every 5 s can have rejected bodies fetched, behind live traffic.
A node that goes down within 10 s of passing a block, or before the fetch ends, and stays down past retention, still has only the header. That is a known issue (`TestAnArchiveThatStopsJustAfterPassingABlockGetsItsBody`): on an archive only the fetch itself is left, and no node can hold a body that has not arrived. To save the header only after the body would leave it with neither, and its readers with the same gap. It also lacks every block that came while it was down.
