# One key on two nodes behind different sentries gave no note

**Found by** the tester of the operator's tools (a model).

## How it showed

Both were ready and both published, 8 blocks in turn, and no node had a note.

## Cause

`duplicate_key` came only from a peer that had sessions with both. No peer has, since each talks to its own sentries alone.

## Fix

A node that gets a live block of its own key from a peer has the note for ten minutes. The block must have been published over 2 s after the start, so that one of its own from just before a restart does not count. A key among `Config.Signers` is meant to move between nodes, and gives no note.

## Test

`TestANodeWhoseOwnKeySignsElsewhereSaysSo`.

## Other options, and wrong guesses

The chain's own flag for "signs elsewhere" is also set by catch-up after a lost disk, and is cleared as soon as the peers have been asked.

## Cost

Twins that never publish are still not noticed behind different sentries.
