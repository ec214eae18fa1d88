# A backup of a running node could lack `members`

**Found by** the tester of the operator's tools (a model).

## How it showed

The manual's `cp -a` ran while the application set the members 60 times a second. 2 copies of 4,845 had no `members`, and a node that was restored from one refused to start.

## Cause

GNU `cp` skips a file that is replaced between its look at the name and its opening. The node replaces `members`, its peers, its answers and the store's journals and tables by a rename.

## Fix

The manual's backup uses GNU `tar`, which copies whichever whole file it opens. While members and consumers changed and blocks came, none of 6,552 copies lacked `members` or a journal. All 22 that were restored got ready, with their consumer.

## Test

`TestTheManualsBackupHasFilesThatAreReplacedMeanwhile`. With `cp` it failed 10 times of 10.

## Other options, and wrong guesses

Not writing lists that are unchanged would make it rarer, and only for one file. A second copy that is written in place goes stale under an earlier release, as [the consumers' fallback](going-back-loses-fallback-acks.md) did, and old members are worse than a refusal to start.

## Cost

Operators have to change their backup command. One that still uses `cp` keeps the risk.
