# An only holder's false age makes joiners skip a live block

**Found by** an independent tester (a model), by reading.

## How it showed

A block's only holder tells the others that it is almost an hour old. A node that joins a moment later begins above it.

## Cause

A header has no time, so an age is its holders' word. It is checked with a second holder, and here there is none.

## Fix

An age of over a minute counts only as far back as the node's last run. The rest is kept as downtime, which expires nothing. A sentry's word still counts.

At first that held only if no second holder bore the age out. A tester (a model) showed that a new node which repeats the lie counts as the second. So the bound now holds however many peers agree.
It applies when the block is saved, so the pull still takes an old backlog for old.

## Test

`TestAnOnlyHoldersFalseAgeMakesNoJoinerSkipALiveBlock` and `TestANewNodeThatRepeatsAFalseAgeDoesNotBearItOut`.

## Cost

A node that restarts while it is behind keeps its backlog for longer: at most for a whole retention from its restart.
It drops that sooner if it needs the room. A disk for 102 minutes of blocks kept up (`TestATightDiskKeepsUpAfterARestartDuringCatchUp`).

## Nodes that cannot disprove the age

The bug remained where the nodes that fetch the block were new, or had been away for as long as the false age. They get the same bytes whether the holder published it an hour ago or just now.
We had argued that taking every such block for new would make a network of two outgrow its disks. A second reader (a model) pointed out that downtime lets a full disk drop it.

So an age that no second peer gives now counts for a minute, and the rest as downtime. `TestAFalseAgeThatNoNodeCanDisproveMakesNoJoinerSkipALiveBlock` shows it.
`TestATrueAgeIsKeptThoughOnlyOnePeerHasTheBlock` demanded the very trust that was the bug. It now adds the downtime to the age, and `TestATightDiskKeepsUpAfterCatchUpFromItsOnlyPeer` checks what it was there to protect.

A node that catches up from one holder keeps that backlog for up to a whole retention, unless it needs the room. In a simulated network of two, with a retention of 90 blocks, it still had 57 blocks where it had had 26.
With room for 110, the slowest confirmation took 3.3 s instead of 0.3 s. With room for 102 it took 9.4 s under both rules.

Two holders that tell the same lie still succeed, as the threat model has always said: they look like the honest peers of any joiner. Nodes of earlier releases and those behind sentries still take one holder's word.
