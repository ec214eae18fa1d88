# Three leads on signing and confirming

Looked into by a model. None led to a change.

## A holder that dies after its first answer

[It was said](rare-failures.md#what-remains) that a producer with a lost disk could sign a number that a peer had named, if the header's datagram was lost. That no longer reproduces: Heads carry the header itself.
`TestLostDisk_OneAnswerProvesTheTop` lets one Heads through and nothing else, for a node's own key and for a standby.

## A receipt without a replaced predecessor

A replica does without a replaced predecessor that it defers, rejects or cannot get. By our reading no rule can demand it, and no caller is misled.

- A block is replaced because it is lost everywhere, or because peers will not take it. If receipts needed it, no later block of the key could be confirmed, which is what the replacement is for.
- If it had been confirmed, it has its own replicas.
- If it is pending, it stays so. A receipt's `base` lies above the first predecessor that its sender lacks, and a confirmation covers only the pending blocks from the highest `base` on.

## A lost block of a left branch, beside a hole

[Such a block](bugs/lost-block-of-a-left-branch-stops-the-key.md) stops its key if a hole keeps the node from proving that the key's highest block does not descend from it. By our reading that refusal is right.
Without the proof the lost block may be a predecessor of the next one, which could then not be confirmed. The refusal is worked out afresh for each publish, so it ends when the hole is filled. If the hole stays, the error names the call that ends it.
