# Two joiners whose only peer died never met

**Found by** the fixer of rare failures (a model).

## How it showed

Two nodes joined through one that died a second later. They never heard of each other.

## Cause

Nobody was named before its first dial-back check had ended, which takes 1.2 s.

## Fix

A network's only bootstrap node, if it has nobody else to name, answers a lookup with the peers that have just called it. Where there are several, one alone makes no joiner ready, and the next introduces them.

## Test

`TestJoinersWhoseOnlyPeerDiesAtOnceFindEachOther` failed before.

## Cost, and what is left

In a network with one reachable node, a start may call a newcomer behind NAT in vain, and wait its 5 s for it. If the peer dies before it has answered either lookup, no message has named one to the other, so nothing can help.

That wait [was a regression](only-seed-slows-starts.md), and is gone.
