# A reload that removed the last bootstrap address left the node unready

**Found by** the tester of the operator's tools (a model).

## How it showed

With `confirmations = 0`, a node waited for a dead bootstrap address. The operator removed it and reloaded, and the node went on waiting.

## Cause

Whether the node is its only bootstrap node was worked out once, at the start. Later lookups passed on only the addresses.

## Fix

That is now read from the list of names, which every lookup replaces whole (see `bootstrap-minority`).

## Test

`TestAReloadThatRemovesTheLastBootstrapNodeEndsTheWait`.

## Other options, and wrong guesses

None.

## Cost

None.
