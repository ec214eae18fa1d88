# Peers that began at a checkpoint made a node give up young blocks for good

**Found by** the tester of the core (a model).

## How it showed

A node missed six blocks. It came back while it reached only three peers that had been set up from a checkpoint. After the heal it answered 410 for blocks a minute old that its peers held, and streams without a cursor began after them. One checkpointed producer was enough in a second script.

## Cause

A head does not say whether its base comes from expiry or from a checkpoint, and a base never looked back.

## Fix

`chain/skipped.go`: the node stores the range that it skips, with a deadline of one window. Until then it spoils its digest for that producer, so that peers tell their heads, and seeks what a chosen peer has inside its window, as it would for a stream.

At first I left new stores out, since every joiner passes over history. The tester then showed the same loss after a lost disk. A head now says if its base was skipped to within the hour, and a new store notes a skip if all who agree say so. Taking one such peer's word would have passed the flag from joiner to joiner for good.

## Test

`TestSkippedBlocksAreFetchedOnceAHolderIsInReach`, with and without a restart, and `TestANewStoreFetchesWhatItSkippedForCheckpointedPeers`. `TestSkippedBlocksThatAreOnlyArchivedAreLeftAlone` guards the other side.

## Other options, and wrong guesses

- A flag that takes a checkpointed peer's vote away for an hour: a network that was restored from a checkpoint could then take no joiner for that hour.
- Lowering the base when a peer claims the blocks: one liar could stop this node's receipts again and again.
- Deriving the skip from young blocks below the base needs no record, but misses a producer that was idle or new.

None of them was built.

## Cost

For an hour after a node has skipped blocks, each of its polls brings the heads of up to eight producers.
