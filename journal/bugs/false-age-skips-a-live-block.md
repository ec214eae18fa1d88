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

## What is left

**Open** where the nodes that fetch the block are new, or were away for as long as the false age. `TestAFalseAgeThatNoNodeCanDisproveMakesNoJoinerSkipALiveBlock` is expected to fail.
They get the same bytes whether the holder published the block an hour ago or just now. A signed time would not help, since this holder is the producer.
Only a rule that takes every such block for new serves both runs. Each node that catches up from one holder would then begin the retention afresh, so a network of two would outgrow its disks. `TestATrueAgeIsKeptThoughOnlyOnePeerHasTheBlock` forbids that.

A second reader (a model) found two gaps. A new node could keep an only holder's age as downtime, as a restarted one does, and drop such blocks first if it needs room. Then no disk is outgrown, though that test would have to change. And a signed time would stop an only holder that is not the producer, such as its sentry.

## An attempt that failed

[An age that no second peer gives counted for a minute, and the rest as downtime](../alternatives/lone-age-as-downtime.patch), which a full disk may drop. That passed the open test, and a simulated network of two kept up on tight disks.
A tester (a model) then [stopped a chain with it](lone-age-fills-the-disks.md), so it is undone.
