# An outside signer's key starved beside a busy key

**Found by** a tester (a model), on real nodes, while it tried to break a fix. No release has it.

## How it showed

On links of 40 Mbit/s, its one block got 429 for a minute, while the node's own key published 75.

## Cause

The store is asked for room before an outside signer is called. Meanwhile the draft did not count as leaving, so the other key took the network, each time.

## Fix

The draft counts as leaving from the start of that check.

## Test

`TestAnOutsideSignersKeyGetsItsTurnBesideABusyKey`, which failed before. The tester's script passes: one block goes first.

## Cost

None known.
